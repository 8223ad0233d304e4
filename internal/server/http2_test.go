package server_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"example.com/rulebook/internal/server/servertest"
)

// speaking returns a client that knows only one version of HTTP.
func speaking(t *testing.T, version int, address string, config *tls.Config) curl {
	c := newCurl(t, address, config)
	var only http.Protocols
	only.SetHTTP1(version == 1)
	only.SetHTTP2(version == 2)
	only.SetUnencryptedHTTP2(version == 2)
	c.client.Transport.(*http.Transport).Protocols = &only
	return c
}

func TestJSONOverEitherVersionOfHTTP(t *testing.T) {
	t.Parallel()
	for _, secure := range []bool{false, true} {
		cluster := servertest.Start(t, secure, "a")
		for _, version := range []int{1, 2} {
			var config *tls.Config
			if secure {
				config = cluster.Credentials(t, "operator").ClientTLS("")
			}
			c := speaking(t, version, cluster.Replicas[0].Client, config)
			response, err := c.client.Get(c.base + "/livez")
			must(t, err)
			if response.Body.Close(); response.ProtoMajor != version {
				t.Fatalf("asked for HTTP/%d, and got %s", version, response.Proto)
			}
			var all sync.WaitGroup
			for i := range 50 {
				all.Go(func() {
					c.want(t, fmt.Sprintf(`200 ..."reply":{"balance":%d}`, i), "POST /v1/call/add", fmt.Sprintf(`{"account": "%d-%d", "amount": %d}`, version, i, i))
				})
			}
			all.Wait()
			c.want(t, `200 ..."outcome":"ok"`, "POST /v1/call/pad", `{"amount": 100000}`+strings.Repeat(" ", 900_000))
			c.want(t, `404 {"code":"unknown_method"`, "POST /v1/call/nope", ``)
			c.want(t, `400 ...byte order mark of UTF-8`, "POST /v1/call/add", "\uFEFF{}")
			c.want(t, `400 ...byte order mark of UTF-16`, "POST /v1/call/add", "\xff\xfe{\x00}\x00")
			c.want(t, `400 ...0xeb, which is not UTF-8`, "POST /v1/call/add", "{\"account\": \"zo\xeb\"}")
			for _, request := range []string{"GET /v1/describe?version=7%", "GET /v1/sheets/rates?version=7;x", "GET /v1/feed?key=a;b", "POST /v1/call/add?integers=strings;"} {
				c.want(t, `400 ...the query is malformed`, request, ``)
			}
			c.want(t, `200 ...<title>Rulebook`, "GET /", ``)
		}
	}
}

// openJSON begins a request that is not for gRPC.
func (r *rude) openJSON(method, path string, end bool) {
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for field := range slices.Chunk([]string{":method", method, ":scheme", "https", ":authority", "localhost", ":path", path}, 2) {
		encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	r.stream = (r.stream + 1) | 1
	r.WriteHeaders(http2.HeadersFrameParam{StreamID: r.stream, BlockFragment: headers.Bytes(), EndHeaders: true, EndStream: end})
}

// posts makes n calls over HTTP/2, and leaves no room for their answers.
func posts(n int, method, body string, end bool) func(io.Writer) {
	return func(w io.Writer) {
		r := newRude(w)
		for range n {
			r.openJSON("POST", "/v1/call/"+method, false)
			r.WriteData(r.stream, end, []byte(body))
		}
	}
}

// Node.js, for one, connects first and asks later. It acknowledges settings whenever it gets to them.
func TestAnHTTP2ConnectionMayIdleBeforeItsFirstRequest(t *testing.T) {
	t.Parallel()
	address := servertest.Start(t, false, "a").Replicas[0].Client
	for _, ackFirst := range []bool{true, false} {
		conn, err := net.Dial("tcp", address)
		must(t, err)
		defer conn.Close()
		r, frames := newRude(conn), http2.NewFramer(nil, conn)
		await := func(want http2.FrameType, flags http2.Flags) {
			for {
				frame, err := frames.ReadFrame()
				must(t, err)
				if header := frame.Header(); header.Type == want && header.Flags&http2.FlagSettingsAck == flags {
					return
				} else if header.Type == http2.FrameGoAway || header.Type == http2.FramePing || header.Type == http2.FrameSettings {
					t.Fatalf("waiting for %v, got %v", want, frame)
				}
			}
		}
		if await(http2.FrameSettings, 0); ackFirst {
			r.WriteSettingsAck()
		}
		await(http2.FrameSettings, http2.FlagSettingsAck)
		r.WritePing(false, [8]byte{1})
		await(http2.FramePing, http2.FlagPingAck)
		r.openJSON("GET", "/livez", true)
		if !ackFirst {
			r.WriteSettingsAck()
		}
		await(http2.FrameHeaders, 0)
		r.openJSON("GET", "/livez", true)
		await(http2.FrameHeaders, 0)
	}
}

func TestTheShortWayChecksCredentialsToo(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, true, "a")
	as := func(name string) curl {
		return speaking(t, 2, cluster.Replicas[0].Client, cluster.Credentials(t, name).ClientTLS(""))
	}
	as("a1").want(t, `403 {"code":"forbidden"`, "POST /v1/call/get", "{}")
	as("caller").want(t, `200 `, "POST /v1/call/get", "{}")
	_, err := clientAs(t, cluster, "operator").Revoke(t.Context(), "caller")
	must(t, err)
	as("caller").want(t, ` {"code":"revoked"`, "POST /v1/call/get", "{}")
}
