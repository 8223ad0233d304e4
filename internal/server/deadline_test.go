package server_test

import (
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
	"example.com/rulebook/internal/stall"
)

func TestAnHTTPCallerMayStateADeadline(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, false, "a")
	const add, pay = "POST /v1/call/add", `{"account": "ann", "amount": 1}`
	in := func(d time.Duration) string { return time.Now().Add(d).Format(time.RFC3339) }
	for version, key := range map[int]string{1: "one", 2: "two"} {
		c := speaking(t, version, cluster.Replicas[0].Client, nil)
		c.want(t, `409 {"code":"deadline_passed"`, add, pay, "Idempotency-Key", key, "Idempotency-Deadline", in(-time.Minute))
		first := c.want(t, "200 ", add, pay, "Idempotency-Key", key, "Idempotency-Deadline", in(time.Minute))
		c.want(t, first, add, pay, "Idempotency-Key", key, "Idempotency-Deadline", in(-time.Minute))
		for _, bad := range []string{"60", "1970-01-01T00:00:00Z", "9999-01-01T00:00:00Z"} {
			c.want(t, `400 ...Idempotency-Deadline is`, add, pay, "Idempotency-Key", "bad", "Idempotency-Deadline", bad)
		}
		c.want(t, `400 ...Idempotency-Key`, add, pay, "Idempotency-Deadline", in(time.Minute))
	}
}

func TestACallThatTheBacklogWouldMakeLateIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	l, _ := startLaggard(t, servertest.Start(t, false, "a"), false)
	l.advice.SetBacklog(2 * time.Minute)
	const add, pay = "POST /v1/call/add", `{"account": "ann", "amount": 1}`
	in := func(d time.Duration) string { return time.Now().Add(d).Format(time.RFC3339) }
	for version, key := range map[int]string{1: "one", 2: "two"} {
		c := speaking(t, version, l.address, nil)
		c.want(t, `503 {"code":"overloaded"..."retryable":true,"unknown":false}`, add, pay, "Idempotency-Key", key, "Idempotency-Deadline", in(2*time.Minute))
		go func() {
			l.run(<-l.held)
			l.run(<-l.held)
		}()
		first := c.want(t, "200 ", add, pay, "Idempotency-Key", key, "Idempotency-Deadline", in(4*time.Minute))
		c.want(t, first, add, pay, "Idempotency-Key", key, "Idempotency-Deadline", in(-time.Minute))
	}
}

// A call that has lain behind a stream's full window must not get a deadline as if it were new.
func TestAStreamThatWasHeldBackCannotDateItsCalls(t *testing.T) {
	t.Parallel()
	l, _ := startLaggard(t, servertest.Start(t, false, "a"), false)
	l.advice.Set(1, nil)
	stream, err := api.NewRulebookClient(dialPlain(t, l.address)).Stream(t.Context())
	must(t, err)
	message := new(api.Commands)
	for tag := range uint64(2) {
		id := client.NewID()
		message.Commands = append(message.Commands, &api.Command{Tag: tag, Method: "add", Json: `{"account": "ann"}`, Id: id[:]})
	}
	must(t, stream.Send(message))
	first := <-l.held
	for began, n := time.Now(), 0; n < 2 || time.Since(began) < stall.Long+time.Second; n++ {
		_, err := stream.Recv() // a pulse, which shows that the reader waits
		if must(t, err); n == 1 {
			began = time.Now()
		}
	}
	l.run(first)
	for len(l.held) == 0 {
		answers, err := stream.Recv()
		must(t, err)
		for _, a := range answers.Answers {
			if a.Tag == 1 && a.Refusal.GetRetryable() && !a.Refusal.Unknown {
				return
			}
		}
	}
	t.Error("the second call was submitted")
}

func dialPlain(t *testing.T, address string) *grpc.ClientConn {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}
