package server_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// Long requests need more room for a while. The chunked one is not plain, so net/http takes over with it and with all that has been read behind it.
func TestRequestsOnOneHTTP1ConnectionRunOnceAndInOrder(t *testing.T) {
	t.Parallel()
	conn, err := net.Dial("tcp", servertest.Start(t, false, "a").Replicas[0].Client)
	must(t, err)
	defer conn.Close()
	const head = "POST /v1/call/add HTTP/1.1\r\nHost: localhost\r\n"
	plain := fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", head, len(payment), payment)
	chunked := fmt.Sprintf("%sTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", head, len(payment), payment)
	long := func(spaces int) string {
		return fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s%*s", head, len(payment)+spaces, payment, spaces, "")
	}
	_, err = io.WriteString(conn, plain+long(2000)+long(2000)+plain+long(15_000)+plain+long(5000)+chunked+long(5000)+plain)
	must(t, err)
	in := bufio.NewReader(conn)
	for balance := 1; balance <= 10; balance++ {
		response, err := http.ReadResponse(in, nil)
		must(t, err)
		body, err := io.ReadAll(response.Body)
		must(t, err)
		described := response.Header.Get("Content-Type") == "application/json" && response.Header.Get("Date") != ""
		if response.StatusCode != http.StatusOK || !described || !strings.Contains(string(body), fmt.Sprintf(`"reply":{"balance":%d}`, balance)) {
			t.Errorf("request %d got %s, %v and %s", balance, response.Status, response.Header, body)
		}
	}
}

const plainCall = "POST /v1/call/get HTTP/1.1\r\nHost: localhost\r\nContent-Length: 18\r\n\r\n" + `{"account": "ann"}`

// exchange sends each part after a pause, and returns the next response without what differs from call to call.
func exchange(t *testing.T, conn net.Conn, in *bufio.Reader, pause time.Duration, parts ...string) string {
	for _, part := range parts {
		time.Sleep(pause)
		_, err := io.WriteString(conn, part)
		must(t, err)
	}
	response, err := http.ReadResponse(in, nil)
	must(t, err)
	body, err := io.ReadAll(response.Body)
	must(t, err)
	response.Header.Del("Date")
	return fmt.Sprint(response.Proto, response.Status, response.Close) + figures.ReplaceAllString(fmt.Sprint(response.Header, string(body)), "")
}

var figures = regexp.MustCompile(`[0-9.]+`)

// Each request follows a call that was plain, and one that has left the connection to net/http.
func TestARequestIsAnsweredAsNetHTTPWouldAnswerIt(t *testing.T) {
	t.Parallel()
	changed := func(old, new string) []string { return []string{strings.Replace(plainCall, old, new, 1)} }
	with := func(header string) []string { return changed("Host:", header+"\r\nHost:") }
	requests := [][]string{
		{plainCall}, {"\r\n" + plainCall}, {"\r", "\n" + plainCall}, {"\r\n", "\r\n" + plainCall},
		{plainCall[:9], plainCall[9:]}, {plainCall[:len(plainCall)-1], "}"}, {strings.ReplaceAll(plainCall, "\r", "")},
		changed("1.1", "1.0"), changed("localhost", "example.com"), changed("get", "none"), changed("get", "get?integers=strings"), changed("get", "./get"),
		changed("account", "unknown"), changed(`"ann"`, `"ann,`), changed("18", "0"),
		with("Origin: https://example.com"), with("Sec-Fetch-Site: cross-site"), with("Connection: close"), with("Expect: 100-continue"),
		with("Idempotency-Key:"), with("Idempotency-Key: a\r\nIdempotency-Key:"), with("Idempotency-Lifetime: 5"), with("Content-Length: 17"),
		with("Idempotency-Key: b\r\nIdempotency-Deadline: 2001-01-01T00:00:00Z"), with("Cookie: " + strings.Repeat("c", 3000)),
		with("Cookie: " + strings.Repeat("c", 14_000)), with("Cookie: " + strings.Repeat("c", 25_000)),
	}
	for _, secure := range []bool{false, true} {
		cluster := servertest.Start(t, secure, "a")
		after := func(first, parts []string) string {
			conn, err := net.Dial("tcp", cluster.Replicas[0].Client)
			must(t, err)
			defer conn.Close()
			if secure {
				conn = tls.Client(conn, cluster.Credentials(t, "caller").ClientTLS("a1"))
			}
			in := bufio.NewReader(conn)
			exchange(t, conn, in, 0, first...)
			return exchange(t, conn, in, time.Duration(len(parts)-1)*120*time.Millisecond, parts...)
		}
		for _, parts := range requests {
			if got, want := after([]string{plainCall}, parts), after(changed("get", "%67et"), parts); got != want {
				t.Errorf("%.200q got %s, and from net/http %s", parts, got, want)
			}
		}
	}
}

// Otherwise its caller would send the next call into a closed connection, and not know whether that ran.
func TestAStoppingReplicaSaysThatItClosesAnHTTP1Connection(t *testing.T) {
	t.Parallel()
	l, _ := startLaggard(t, servertest.Start(t, false, "a"), false)
	conn, err := net.Dial("tcp", l.address)
	must(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, plainCall)
	must(t, err)
	held := <-l.held
	l.server.BeginToStop()
	l.run(held)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(t, err)
	if response.StatusCode != http.StatusOK || !response.Close {
		t.Errorf("got %s, with the headers %v", response.Status, response.Header)
	}
}

func TestAnHTTP1RequestThatTricklesInIsCutOff(t *testing.T) {
	t.Parallel()
	replica := servertest.Start(t, false, "a").Replicas[0].Node
	synctest.Test(t, func(t *testing.T) {
		s, port := server.New(server.Config{Backend: alwaysServing{replica}}), bufconn.Listen(1<<16)
		go s.Serve(port)
		defer time.Sleep(time.Minute) // for the last timers
		defer s.Stop()
		conn, err := port.Dial()
		must(t, err)
		defer conn.Close()
		began := time.Now()
		for _, err = io.WriteString(conn, "POST /"); err == nil; _, err = io.WriteString(conn, "a") {
			time.Sleep(70 * time.Millisecond)
		}
		if took := time.Since(began); took < 10*time.Second || took > 11*time.Second {
			t.Errorf("it was cut off after %v", took)
		}
	})
}

// alwaysServing gives its status without the replica's loop, which is outside the test's bubble.
type alwaysServing struct{ server.Backend }

func (alwaysServing) Status() status.Status { return status.Status{State: status.Serving} }
