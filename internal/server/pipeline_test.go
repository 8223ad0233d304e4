package server_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// unhurried takes a second over each call, and then says that it got there.
type unhurried struct{ alwaysServing }

func (unhurried) SubmitAll(b order.Bundle) {
	time.AfterFunc(time.Second, func() { b.Done(nil, &replica.Unserved{Code: "submitted"}) })
}

func TestACallThatWaitedInAPipelineCannotBeDated(t *testing.T) {
	t.Parallel()
	node := servertest.Start(t, false, "a").Replicas[0].Node
	for _, test := range []struct {
		name           string
		depth, padding int
		idle           time.Duration
	}{
		{name: "one at a time", depth: 1},
		{name: "a few at a time, for long", depth: 3},
		{name: "a few at a time, after a rest", depth: 3, idle: time.Minute},
		{name: "many small ones", depth: 12},
		{name: "many that take several reads", depth: 12, padding: 3000},
	} {
		for parser, query := range map[string]string{"plain": "", "net/http": "?integers=numbers"} {
			t.Run(test.name+" by "+parser, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s, port := server.New(server.Config{Backend: unhurried{alwaysServing{node}}}), bufconn.Listen(1<<20)
					go s.Serve(port)
					defer time.Sleep(time.Minute) // for the last timers
					defer s.Stop()
					conn, err := port.Dial()
					must(t, err)
					defer conn.Close()
					request := fmt.Sprintf("POST /v1/call/add%s HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: k\r\nContent-Length: %d\r\n\r\n{}%s",
						query, 2+test.padding, strings.Repeat(" ", test.padding))
					responses, sent := bufio.NewReader(conn), 0
					const calls = 12
					for i := range calls {
						ahead := min(i+test.depth, calls) - sent
						if test.idle > 0 && sent > i {
							ahead = 0
						} else if i > 0 {
							time.Sleep(test.idle)
						}
						_, err := io.WriteString(conn, strings.Repeat(request, ahead))
						must(t, err)
						sent += ahead
						response, err := http.ReadResponse(responses, nil)
						must(t, err)
						body, err := io.ReadAll(response.Body)
						must(t, err)
						want := `"code":"submitted"`
						if test.depth == calls && i >= 10 {
							want = "age is unknown"
						}
						if !strings.Contains(string(body), want) {
							t.Errorf("call %d got %s, want %s", i, body, want)
						}
					}
				})
			})
		}
	}
}
