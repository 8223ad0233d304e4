package server_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/internal/server/servertest"
)

// This file and unusual_http2_test.go send requests that are legal but rare, to a replica and to Go's own server. Their clients must see the same.

const lookUp = `{"account": "ann"}`

// startStandard starts Go's server with handlers that answer as a replica's do, if a request has reached them whole.
func startStandard(t *testing.T) (address string) {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/call/get", func(w http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err != nil || len(body) > 0 && !json.Valid(body) {
			w.WriteHeader(http.StatusBadRequest)
		}
		io.WriteString(w, "{}\n")
	})
	for _, path := range []string{"/livez", "/v1/describe", "/v1/survey"} {
		mux.HandleFunc("GET "+path, func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "{}\n") })
	}
	mux.Handle("/", http.NotFoundHandler())
	standard := &http.Server{Handler: mux, Protocols: new(http.Protocols)}
	standard.Protocols.SetHTTP1(true)
	standard.Protocols.SetUnencryptedHTTP2(true)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go standard.Serve(listener)
	t.Cleanup(func() { standard.Close() })
	return listener.Addr().String()
}

// dialTCP returns a connection on which no wait lasts for ever.
func dialTCP(t *testing.T, address string) *net.TCPConn {
	conn, err := net.Dial("tcp", address)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	return conn.(*net.TCPConn)
}

// Among the parts of a request of HTTP/1, these stand for what its client does.
const awaitContinue, closeOwnSide = "(await 100)", "(close)"

// overHTTP1 sends the parts and then a plain call, unless it has closed its side. It tells of every response until the connection ends.
func overHTTP1(t *testing.T, address string, parts []string) (seen []string) {
	conn := dialTCP(t, address)
	in := bufio.NewReader(conn)
	read := func() bool {
		response, err := http.ReadResponse(in, nil)
		if err != nil {
			return false
		}
		body, err := io.ReadAll(response.Body)
		seen = append(seen, fmt.Sprintf("%s %d, with a body: %v, %v", response.Proto, response.StatusCode, len(body) > 0, err))
		return true
	}
	for _, part := range append(parts, strings.Replace(plainCall, "Host:", "Connection: close\r\nHost:", 1)) {
		switch part {
		case awaitContinue:
			read()
		case closeOwnSide:
			conn.CloseWrite()
		default:
			io.WriteString(conn, part) // It fails once either has closed.
		}
	}
	for read() {
	}
	return seen
}

func TestUnusualHTTP1RequestsFareAsAtGosServer(t *testing.T) {
	t.Parallel()
	replica, standard := servertest.Start(t, false, "a").Replicas[0].Client, startStandard(t)
	changed := func(old, new string) string { return strings.Replace(plainCall, old, new, 1) }
	with := func(header string) string { return changed("Host:", header+"\r\nHost:") }
	chunked := changed("Content-Length: 18\r\n\r\n"+lookUp, "Transfer-Encoding: chunked\r\nTrailer: Sum\r\n\r\n12;a=b\r\n"+lookUp+"\r\n0\r\nSum: 1\r\n\r\n")
	get := func(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n" }
	for name, parts := range map[string][]string{
		"plain":                      {plainCall},
		"pipelined":                  {plainCall + get("/livez") + plainCall},
		"an empty line after a body": {plainCall + "\r\n"},
		"a length with zeros":        {changed("18", "0018")},
		"no length":                  {changed("Content-Length: 18\r\n\r\n"+lookUp, "\r\n")},
		"chunks and a trailer":       {chunked},
		"a whole URL":                {changed("/v1", "http://localhost/v1")},
		"a host in capitals":         {changed("localhost", "LOCALHOST:80")},
		"odd spaces and letters":     {changed("Content-Length: 18", "CONTENT-length:\t18 \r\nEmpty:")},
		"a folded header":            {with("Note: a\r\n b")},
		"many headers":               {with(strings.Repeat("A: b\r\n", 100) + "A: b")},
		"an offer to upgrade":        {with("Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAMAAABk")},
		"expecting 100":              {strings.TrimSuffix(with("Expect: 100-Continue"), lookUp), awaitContinue, lookUp},
		"version 1.0, kept alive":    {strings.Replace(with("Connection: keep-alive"), "1.1", "1.0", 1)},
		"a check with no host":       {"GET /livez HTTP/1.0\r\n\r\n", closeOwnSide},
		"options of the server":      {"OPTIONS * HTTP/1.1\r\nHost: localhost\r\n\r\n"},
		"a GET with a body":          {changed("POST /v1/call/get", "GET /livez")},
		"half closed":                {plainCall, closeOwnSide},
		"half closed, pipelined":     {plainCall + plainCall + chunked + plainCall, closeOwnSide},
		"half closed, the last":      {with("Connection: close"), closeOwnSide},
		"half closed, version 1.0":   {changed("1.1", "1.0"), closeOwnSide},
		"half closed, in chunks":     {chunked, closeOwnSide},
		"half closed, long":          {with("Cookie: " + strings.Repeat("c", 3000)), closeOwnSide},
		"half closed, a description": {get("/v1/describe"), closeOwnSide},
		"half closed, a survey":      {get("/v1/survey"), closeOwnSide},
	} {
		for _, before := range []string{"", plainCall} {
			parts := append([]string{before}, parts...)
			if got, want := overHTTP1(t, replica, parts), overHTTP1(t, standard, parts); len(want) == 0 || fmt.Sprint(got) != fmt.Sprint(want) {
				t.Errorf("%s, after %d bytes, got %q, and from Go's server %q", name, len(before), got, want)
			}
		}
	}
}

func TestTheFeedReachesAHalfClosedReaderAndAsksProxiesNotToHoldIt(t *testing.T) {
	t.Parallel()
	address := servertest.Start(t, false, "a").Replicas[0].Client
	conn := dialTCP(t, address)
	io.WriteString(conn, "GET /v1/feed?after=0 HTTP/1.1\r\nHost: localhost\r\n\r\n")
	must(t, conn.CloseWrite())
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(t, err)
	if got := response.Header.Get("X-Accel-Buffering"); got != "no" {
		t.Errorf("X-Accel-Buffering is %q", got)
	}
	newCurl(t, address, nil).want(t, "200 ", "POST /v1/call/add", payment)
	for lines := bufio.NewScanner(response.Body); !strings.Contains(lines.Text(), `"method":"add"`); {
		if !lines.Scan() {
			t.Fatalf("the feed ended without the write: %v", lines.Err())
		}
	}
}
