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
					go func() { io.Copy(far, near); far.Close() }()
					io.Copy(near, far)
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
