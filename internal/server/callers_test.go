package server_test

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/govern"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// detained is a replica whose commands wait until the test lets them go on.
type detained struct {
	server.Backend
	waiting chan func()
}

func (d detained) Submit(command []byte, done func(machine.Receipt, error)) {
	d.waiting <- func() { d.Backend.Submit(command, done) }
}

func (d detained) SubmitAll(calls order.Bundle) { servertest.OneByOne(calls, d.Submit) }

// releaseTogether lets so many commands go on once they have all come, or their connection has closed.
func (d detained) releaseTogether(n int, closed <-chan struct{}) {
	for range n {
		select {
		case goOn := <-d.waiting:
			defer goOn()
		case <-closed:
			return
		}
	}
}

func (d detained) releaseAll(ctx context.Context) {
	for ctx.Err() == nil {
		d.releaseTogether(1, ctx.Done())
	}
}

// Otherwise a caller with a short timeout could fill the replica's queue, which all callers share.
func TestACallCountsAgainstItsCallerEvenIfThatGivesUp(t *testing.T) {
	t.Parallel()
	cluster, advice := servertest.Start(t, true, "a"), new(govern.Advice)
	advice.Set(1, nil)
	backend := detained{cluster.Replicas[0].Node, make(chan func(), 1)}
	s := server.New(server.Config{Backend: backend, Advice: advice, Credentials: cluster.Credentials(t, "a1"), Log: slog.New(slog.DiscardHandler)})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go s.Serve(listener)
	defer s.Stop()
	c := speaking(t, 2, listener.Addr().String(), cluster.Credentials(t, "caller").ClientTLS(""))

	// call gives up as soon as its command is taken, and returns that. It returns nil if it is refused.
	call := func() (goOn func()) {
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.base+"/v1/call/add?integers=numbers", nil)
		must(t, err)
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			if response, err := c.client.Do(request); err == nil {
				response.Body.Close()
			}
		}()
		select {
		case goOn = <-backend.waiting:
		case <-ended:
		}
		return goOn
	}
	first := call()
	if first == nil {
		t.Fatal("the first call was refused")
	}
	for range 100 {
		if call() != nil {
			t.Fatal("a second call was taken while the first still waited")
		}
	}
	first()
	servertest.Eventually(t, "another call is taken", func() bool { return call() != nil })
}
