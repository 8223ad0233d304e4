package cli

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/server/servertest"
)

// A keyed call's minute of grace counts from its start, so nothing that can stall may come before that.
func TestACallDoesNotWaitForAStatus(t *testing.T) {
	var stalling atomic.Bool
	called := make(chan struct{})
	release := sync.OnceFunc(func() { close(called) })
	defer release()
	address := doctored{
		Backend: servertest.Start(t, false, "a").Replicas[0].Node,
		status: func(*status.Status) {
			if stalling.Load() {
				<-called
			}
		},
		submit: func(command []byte) {
			if bytes.Contains(command, []byte("annabel")) {
				release()
			}
		},
	}.serve(t)
	flags := target{Addr: []string{address}, Timeout: 30 * time.Second}
	started, _, err := flags.connect(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	started.Close()

	stalling.Store(true)
	call := callCommand{Method: "add", Arguments: `{"account": "annabel", "amount": 1}`, Key: "k", Lifetime: time.Hour, target: flags}
	if err := call.Run(t.Context(), new(output)); err != nil {
		t.Error(err)
	}
}
