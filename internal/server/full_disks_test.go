package server_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/replica/govern"
	"example.com/rulebook/internal/server/servertest"
)

func TestCallersCannotTakeTheLastRoomOfFullDisks(t *testing.T) {
	t.Parallel()
	c, ordered := onFullDisks(t)
	c.want(t, `503 {"code":"disk_full"`, "POST /v1/call/get", `{"acount": "ann"}`)
	if ordered.Load() != 0 {
		t.Error("a misspelt call ordered a command")
	}

	began := time.Now()
	c.want(t, "200 ", "GET /v1/describe", "")
	for range 100 {
		_, err := c.do("GET /v1/describe", "")
		must(t, err)
	}
	if took := time.Since(began); ordered.Load() > 1+int64(took/time.Second) {
		t.Errorf("%d commands were ordered in %v", ordered.Load(), took)
	}
}

func TestACallerThatPollsKeepsNoReaderFromTheFeedOfFullDisks(t *testing.T) {
	t.Parallel()
	c, _ := onFullDisks(t)
	for range 2 {
		_, err := c.do("GET /v1/describe", "")
		must(t, err)
		c.want(t, "200 ", "GET /v1/feed?after=0&until=1", "")
	}
}

// onFullDisks returns a caller, and the count of the commands that were ordered.
func onFullDisks(t *testing.T) (curl, *atomic.Int64) {
	c := servertest.Start(t, true, "a")
	l, _ := startLaggard(t, c, true)
	c.Admit(t, "billing", cluster.Grant{Methods: []string{"get"}, Reads: []cluster.Topic{cluster.Feed}})
	l.advice.SetRoom(govern.Room{DisksFull: true})
	var ordered atomic.Int64
	go func() {
		for {
			select {
			case command := <-l.held:
				ordered.Add(1)
				l.run(command)
			case <-t.Context().Done():
				return
			}
		}
	}()
	return speaking(t, 2, l.address, c.Credentials(t, "billing").ClientTLS("")), &ordered
}
