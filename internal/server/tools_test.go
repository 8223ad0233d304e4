//go:build tools

package server_test

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/summerwind/h2spec"
	"github.com/summerwind/h2spec/config"
	"golang.org/x/net/http2"

	"example.com/rulebook/internal/server/servertest"
)

// h2spec cannot show a certificate, so it speaks in the clear to a relay that adds TLS.
func TestToolsH2specFindsNoFault(t *testing.T) {
	cluster := servertest.Start(t, true, "a")
	secure := cluster.Credentials(t, "operator").ClientTLS("")
	secure.NextProtos = []string{"h2"}
	relay, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer relay.Close()
	go func() {
		for near, err := relay.Accept(); err == nil; near, err = relay.Accept() {
			go func() {
				defer near.Close()
				if far, err := tls.Dial("tcp", cluster.Replicas[0].Client, secure); err == nil {
					go func() { io.Copy(near, far); near.(*net.TCPConn).CloseWrite() }()
					postWhatIsUnended(far, near)
					far.CloseWrite()
					io.Copy(io.Discard, near) // Closing with bytes unread would reset the connection.
					far.Close()
				}
			}()
		}
	}()
	passed, err := h2spec.Run(&config.Config{
		Host: "127.0.0.1", Port: relay.Addr().(*net.TCPAddr).Port, Path: "/", Timeout: 30 * time.Second, MaxHeaderLen: 4000, Strict: true,
	})
	if must(t, err); !passed {
		t.Error("some cases failed")
	}
}

// postWhatIsUnended copies a client's frames, but makes a POST of each GET that leaves its stream open. h2spec needs such a stream
// to stay open for its next frames. The server may answer a GET and close its stream at once (RFC 9113, section 8.1), and does.
func postWhatIsUnended(to io.Writer, from io.Reader) {
	const get, post = 0x82, 0x83 // in the static table
	_, err := io.CopyN(to, from, int64(len(http2.ClientPreface)))
	for err == nil {
		var header http2.FrameHeader
		if header, err = http2.ReadFrameHeader(io.TeeReader(from, to)); err != nil {
			return
		}
		payload := make([]byte, header.Length)
		if _, err = io.ReadFull(from, payload); err != nil {
			return
		}
		if header.Type == http2.FrameHeaders && !header.Flags.Has(http2.FlagHeadersEndStream) && len(payload) > 0 && payload[0] == get {
			payload[0] = post
		}
		_, err = to.Write(payload)
	}
}
