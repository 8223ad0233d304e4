package kafka

import (
	"context"
	"log/slog"
	"net"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/rulebook/internal/proof/known"
)

// onWrite calls itself for each line of a log.
type onWrite func()

func (f onWrite) Write(line []byte) (int, error) { f(); return len(line), nil }

// A proxy with no broker behind it accepts, and hangs up.
func TestTheExporterWaitsForBrokersBehindAProxy(t *testing.T) {
	if known.Bug(t, `it gave up: the brokers hung up`) {
		return
	}
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	go func() {
		for conn, err := proxy.Accept(); err == nil; conn, err = proxy.Accept() {
			conn.(*net.TCPConn).CloseWrite()
			defer conn.Close()
		}
	}()
	brokers, err := kgo.NewClient(kgo.SeedBrokers(proxy.Addr().String()))
	if err != nil {
		t.Fatal(err)
	}
	defer brokers.Close()

	ctx, triesAgain := context.WithCancel(t.Context())
	defer triesAgain()
	e := Exporter{Topic: "charges", Log: slog.New(slog.NewTextHandler(onWrite(triesAgain), nil)), kafka: brokers}
	if _, err := e.prepare(ctx); ctx.Err() == nil {
		t.Errorf("it gave up: %v", err)
	}
}
