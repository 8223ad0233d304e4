package server_test

import (
	"bufio"
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/replica/apply"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// frozen is a voter that stands still in the middle of a look-up. When it goes on, it serves and has heard a majority.
type frozen struct {
	server.Backend
	still  sync.RWMutex
	froze  chan struct{}
	thawed chan struct{}
}

func (f *frozen) wait() {
	f.still.RLock()
	defer f.still.RUnlock()
}

func (f *frozen) Status() status.Status { f.wait(); return f.Backend.Status() }
func (f *frozen) Index() uint64         { f.wait(); return f.Backend.Index() }

func (f *frozen) Peek(_ context.Context, key []byte) (apply.Stored, error) {
	f.still.Lock()
	defer f.still.Unlock()
	close(f.froze)
	<-f.thawed
	return f.Backend.Peek(context.Background(), key)
}

func TestAVoterThatThawsAfterItsLeaseGivesACallerNoRecords(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a")
	c.Admit(t, "billing", cluster.Grant{Methods: []string{cluster.AllMethods}, Reads: []cluster.Topic{cluster.Status, cluster.Feed}})
	voter := &frozen{Backend: c.Replicas[0].Node, froze: make(chan struct{}), thawed: make(chan struct{})}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	s := server.New(server.Config{Backend: voter, Credentials: c.Credentials(t, "a1"), Log: slog.New(slog.DiscardHandler)})
	go s.Serve(listener)
	t.Cleanup(s.Stop)
	thaw := sync.OnceFunc(func() { close(voter.thawed) })
	t.Cleanup(thaw)
	billing := newCurl(t, listener.Addr().String(), c.Credentials(t, "billing").ClientTLS(""))
	feed := "/v1/feed?after=0&history=" + voter.History()

	open, err := billing.client.Get(billing.base + feed)
	must(t, err)
	defer open.Body.Close()
	lookedUp := make(chan string, 1)
	go func() { got, _ := billing.do("GET /v1/record?key=ann", ""); lookedUp <- got }()
	select {
	case <-voter.froze:
	case got := <-lookedUp:
		t.Fatalf("the look-up got %s", got)
	}
	time.Sleep(server.RecordsLease) // the stall
	answer := newCurl(t, c.Replicas[0].Client, c.Credentials(t, "caller").ClientTLS("")).want(t, "200 ", "POST /v1/call/add", `{"account": "ann", "amount": 5}`)
	var written struct{ Index uint64 }
	must(t, json.Unmarshal([]byte(strings.TrimPrefix(answer, "200 ")), &written))
	thaw()

	fresh, err := billing.client.Get(billing.base + feed)
	must(t, err)
	if fresh.Body.Close(); fresh.StatusCode != 503 {
		t.Errorf("a new reader of the feed got %s", fresh.Status)
	}
	if got := <-lookedUp; !strings.HasPrefix(got, "503 ") {
		t.Errorf("the look-up that was under way got %s", got)
	}
	var last string
	for lines := bufio.NewScanner(open.Body); lines.Scan(); {
		if last = lines.Text(); strings.Contains(last, `"ann"`) {
			t.Fatalf("the open feed got %s", last)
		}
	}
	var mark struct{ Through uint64 }
	if err := json.Unmarshal([]byte(last), &mark); err != nil || mark.Through >= written.Index {
		t.Errorf("the open feed was not sent index %d, and ended with %s", written.Index, last)
	}
}
