package server_test

import (
	"cmp"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// curl makes requests, over HTTP/1.1 unless it comes from speaking.
type curl struct {
	base   string
	client *http.Client
}

func newCurl(t *testing.T, address string, config *tls.Config) curl {
	transport := &http.Transport{TLSClientConfig: config}
	t.Cleanup(transport.CloseIdleConnections)
	if config == nil {
		return curl{"http://" + address, &http.Client{Transport: transport}}
	}
	return curl{"https://" + address, &http.Client{Transport: transport}}
}

// do makes a request such as "GET /", and returns the status and the body.
func (c curl) do(line, body string, header ...string) (string, error) {
	method, path, _ := strings.Cut(line, " ")
	request, err := http.NewRequest(method, c.base+path, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := c.client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", string(text)), err
}

// want checks that the answer holds the pieces of a pattern, which are set apart by "...".
func (c curl) want(t *testing.T, pattern, line, body string, header ...string) string {
	t.Helper()
	got, err := c.do(line, body, header...)
	must(t, err)
	rest := got
	for piece := range strings.SplitSeq(pattern, "...") {
		var found bool
		if _, rest, found = strings.Cut(rest, piece); !found {
			t.Errorf("%s got\n%.500s\nwant\n%s", line, got, pattern)
			break
		}
	}
	return got
}

func TestHTTP1(t *testing.T) { testHTTP(t, 1) }
func TestHTTP2(t *testing.T) { testHTTP(t, 2) }

func testHTTP(t *testing.T, version int) {
	t.Parallel()
	c := speaking(t, version, servertest.Start(t, false, "a").Replicas[0].Client, nil)
	for _, test := range []struct{ line, body, want string }{
		{"POST /v1/call/add", `{"account": "ann", "amount": "5"}`, `200 {"index":...,"version":1,"time":"2...Z","outcome":"ok","reply":{"balance":5}}`},
		{"POST /v1/call/add", `{"account": "ann", "amount": -9}`, `200 ..."outcome":"declined","reason":"overdrawn","reply":{"balance":5}}`},
		{"POST /v1/call/crash", ``, `200 ..."outcome":"failed","reason":"...","reply":{}}`},
		{"POST /v1/call/get", `{"account": "ann"}`, `200 ..."reply":{"balance":5}}`},
		{"POST /v1/call/nope", `{}`, `404 {"code":"unknown_method",...it has add, get..."retryable":false,"unknown":false}`},
		{"POST /v1/call/%ff", `{}`, `404 {"code":"unknown_method"`},
		{"POST /v1/call/add", `{"colour": 1}`, `400 {"code":"bad_arguments",...colour`},
		{"POST /v1/call/add", `{"account"`, `400 {"code":"bad_arguments"`},
		{"POST /v1/call/add", `{"account": "` + strings.Repeat("x", 100<<10) + `"}`, `413 {"code":"too_large"`},
		{"POST /v1/call/add", strings.Repeat(" ", 1<<20+1), `413 {"code":"too_large"`},
		{"GET /v1/call/add", ``, `404 {"code":"not_found"...POST /v1/call`},
		{"GET /v1/status", ``, `200 ..."role":"leader","state":"serving"..."pid":..."version":1..."digest":{"index":0..."migration":null`},
		{"GET /v1/versions", ``, `200 ..."versions":[{"version":1,"name":"bank","label":"v1"`},
		{"GET /v1/describe", ``, `200 {"version":1..."name":"add"...{account string, amount int64}`},
		{"GET /v1/describe?index=1", ``, `200 {"version":1`},
		{"GET /v1/describe?index=999999", ``, `404 {"code":"unknown_version"`},
		{"GET /v1/describe?version=2", ``, `404 {"code":"unknown_version"`},
		{"GET /v1/describe?version=x", ``, `400 {"code":"bad_request"`},
		{"GET /metrics", ``, `200 # HELP`},
		{"GET /", ``, `200 ...<title>Rulebook`},
		{"GET /console/main.js", ``, `200 `},
		{"GET /livez", ``, `200 `},
		{"GET /readyz", ``, `200 {"state":"serving"}`},
		{"GET /v1/survey", ``, `200 {"replicas":[{"name":..."seconds":[{"at":..."answered":`},
		{"GET /v1/survey?seconds=x", ``, `400 {"code":"bad_request"`},
	} {
		c.want(t, test.want, test.line, test.body)
	}
	c.want(t, `403 {"code":"forbidden"`, "POST /v1/call/add", `{}`, "Sec-Fetch-Site", "cross-site")
	c.want(t, `403 {"code":"forbidden"`, "POST /v1/call/add", `{}`, "Origin", "http://example.net")
	c.want(t, `403 {"code":"forbidden"`, "POST /v1/call/add", `{}`, "Host", "example.net")
	c.want(t, `400 {"code":"bad_request"`, "POST /v1/call/add", `{}`, "Idempotency-Lifetime", "5")
	c.want(t, `200 ..."reason":"?","reply"`, "POST /v1/call/garble", `{}`)
	c.want(t, `200 ..."kept_until"..."reply":{"balance":"6"}}`, "POST /v1/call/add?integers=strings", `{"account": "ann", "amount": 1}`, "Idempotency-Key", "k")
	c.want(t, `200 ..."kept_until"..."reply":{"balance":6}}`, "POST /v1/call/%61dd", `{"account": "ann", "amount": 1}`, "Idempotency-Key", "k")
	c.want(t, `409 {"code":"id_reused"`, "POST /v1/call/add", `{}`, "Idempotency-Key", "k")
}

func TestHTTPAcrossAnUpgrade(t *testing.T) {
	cluster := servertest.Start(t, false, "a", "b", "c")
	a, late := newCurl(t, cluster.Replicas[0].Client, nil), newCurl(t, cluster.Replicas[2].Client, nil)
	const pay = `{"account": "ann", "amount": 1}`
	first := a.want(t, `200 ..."version":1`, "POST /v1/call/old", pay, "Idempotency-Key", "k")

	cluster.Replicas[2].Peers.Shut()
	operator, err := client.New(client.Addresses(cluster.Replicas[0].Client))
	must(t, err)
	defer operator.Close()
	_, err = operator.Upgrade(t.Context(), servertest.Module(t, "v2"), client.UpgradeOptions{}, nil)
	must(t, err)

	// A replica that has missed the upgrade must not claim that the new method is unknown.
	late.want(t, `503 ..."retryable":true,"unknown":false`, "POST /v1/call/new", pay)
	late.want(t, `503 `, "GET /v1/versions", "")
	late.want(t, `200 `, "GET /livez", "")
	servertest.Eventually(t, "it misses both of the others, which fall silent a tick apart", func() bool {
		return strings.Contains(late.want(t, `503 `, "GET /readyz", ""), "reaches only 1 of 3")
	})
	cluster.Replicas[2].Peers.Open()
	var again string
	servertest.Eventually(t, "the replica is back", func() bool {
		again, err = late.do("POST /v1/call/old", pay, "Idempotency-Key", "k")
		return err != nil || !strings.HasPrefix(again, "503")
	})
	if again != first {
		t.Errorf("first %s, then %s (%v)", first, again, err)
	}
	late.want(t, `409 {"code":"id_reused"`, "POST /v1/call/old", `{"amount": 2}`, "Idempotency-Key", "k")
	late.want(t, `404 {"code":"unknown_method"`, "POST /v1/call/old", pay, "Idempotency-Key", "other")
	late.want(t, `200 ..."version":2..."reply":{"balance":2}`, "POST /v1/call/new", pay)
}

func TestHTTPWithCredentials(t *testing.T) {
	cluster := servertest.Start(t, true, "a")
	address := cluster.Replicas[0].Client
	as := func(name string) curl { return newCurl(t, address, cluster.Credentials(t, name).ClientTLS("")) }

	as("caller").want(t, `200 `, "POST /v1/call/get", `{"account": "ann"}`)
	as("a1").want(t, `200 `, "GET /v1/status", "")
	as("a1").want(t, `403 {"code":"forbidden"`, "POST /v1/call/get", "")
	plain := newCurl(t, address, nil).want(t, `400 ...needs TLS`, "GET /v1/status", "")
	if !json.Valid([]byte(plain[len("400 "):])) {
		t.Errorf("not JSON: %s", plain)
	}

	for _, certificates := range [][]tls.Certificate{nil, foreignOperator(t, cluster.File).ClientTLS("").Certificates} {
		config := cluster.Credentials(t, "caller").ClientTLS("")
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			if certificates == nil {
				return &tls.Certificate{}, nil
			}
			return &certificates[0], nil
		}
		if got, err := newCurl(t, address, config).do("GET /v1/status", ""); err == nil {
			t.Errorf("a stranger got %s", got)
		}
	}
}

// foreignOperator is from an authority that has copied everything public about a cluster.
func foreignOperator(t *testing.T, file cluster.File) *cluster.Credentials {
	authority, err := cluster.NewAuthority(file.ID)
	must(t, err)
	credentials, err := authority.Issue(file, "operator", cluster.Operator)
	must(t, err)
	return credentials
}

// everywhere is a loopback listener that claims to be on every interface.
type everywhere struct{ net.Listener }

func (everywhere) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero} }

func TestOnlyLoopbackNeedsNoCredentials(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	err = server.New(server.Config{}).Serve(everywhere{listener})
	if !strings.Contains(cmp.Or(err, io.EOF).Error(), "needs credentials") {
		t.Errorf("got %v", err)
	}
}

func TestAPageCannotBorrowLoopbackUnderItsOwnName(t *testing.T) {
	c := newCurl(t, servertest.Start(t, false, "a").Replicas[0].Client, nil)
	for _, host := range []string{"example.net:7100", "localhost.example.net", "127.0.0.1.example.net:7100"} {
		c.want(t, `403 {"code":"forbidden"`, "POST /v1/call/add", `{}`, "Host", host, "Origin", "http://"+host, "Sec-Fetch-Site", "same-origin")
		c.want(t, `403 {"code":"forbidden"`, "GET /v1/status", ``, "Host", host)
	}
	for _, host := range []string{"localhost:7100", "localhost", "127.0.0.1:7100", "[::1]:7100"} {
		c.want(t, `200`, "GET /v1/status", ``, "Host", host)
	}
}

func TestOnlyAMonitorOnLoopbackMindsItsName(t *testing.T) {
	s := servertest.Start(t, true, "a").Replicas[0].Server
	for address, want := range map[string]int{"127.0.0.1:7300": 403, "localhost:7300": 403, "[::1]:7300": 403, ":7300": 200, "10.0.1.1:7300": 200} {
		got := httptest.NewRecorder()
		if s.Monitor(address).Handler.ServeHTTP(got, httptest.NewRequest("GET", "http://example.net:7300/metrics", nil)); got.Code != want {
			t.Errorf("at %s it answers %d, want %d", address, got.Code, want)
		}
	}
}

func TestIdleStrangersMakeWayAtTheMonitor(t *testing.T) {
	monitor := servertest.Start(t, true, "a").Replicas[0].Server.Monitor("127.0.0.1:0")
	monitor.ReadTimeout = 0
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go monitor.Serve(listener)
	defer monitor.Close()
	var strangers []net.Conn
	for range 200 {
		c, err := net.Dial("tcp", listener.Addr().String())
		must(t, err)
		defer c.Close()
		strangers = append(strangers, c)
	}
	newCurl(t, listener.Addr().String(), nil).want(t, `200 {"live":true}`, "GET /livez", ``)
	strangers[0].SetDeadline(time.Now().Add(2 * time.Minute))
	if _, err := strangers[0].Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the oldest is still connected")
	}
}
