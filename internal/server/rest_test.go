package server_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// bottomless is a replica that takes every call, and answers none.
type bottomless struct {
	alwaysServing
	fates chan string
}

func (b bottomless) SubmitAll(order.Bundle) { b.fates <- "taken" }

// The first three connections reach their own limits, and the others find the replica full.
func TestAnHTTP2ConnectionRestsAfterARefusal(t *testing.T) {
	t.Parallel()
	replica := servertest.Start(t, false, "a").Replicas[0].Node
	synctest.Test(t, func(t *testing.T) {
		fates := make(chan string, 1)
		s, port := server.New(server.Config{Backend: bottomless{alwaysServing{replica}, fates}, Budget: 4 << 20}), bufconn.Listen(1<<16)
		go s.Serve(port)
		defer time.Sleep(time.Minute) // for the last timers
		defer s.Stop()
		for n := range 6 {
			conn, err := port.Dial()
			must(t, err)
			defer conn.Close()
			transport := &http.Transport{Protocols: new(http.Protocols)}
			transport.Protocols.SetUnencryptedHTTP2(true)
			transport.DialContext = func(context.Context, string, string) (net.Conn, error) { return conn, nil }
			call := func() {
				response, err := (&http.Client{Transport: transport}).Post("http://localhost/v1/call/add", "", strings.NewReader(`{"account": "ann"}`))
				if err == nil {
					defer response.Body.Close()
					body, _ := io.ReadAll(response.Body)
					fates <- string(body)
				}
			}
			for fate := "taken"; fate == "taken"; fate = <-fates {
				go call()
			}
			began := time.Now()
			go call()
			if fate := <-fates; !strings.Contains(fate, `"overloaded"`) || time.Since(began) != 100*time.Millisecond {
				t.Errorf("after a refusal, connection %d got %s in %v", n, fate, time.Since(began))
			}
		}
	})
}
