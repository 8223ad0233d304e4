package client

import (
	"context"
	"encoding/json"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"example.com/rulebook/api"
	"example.com/rulebook/api/status"
)

// bereaved is a replica that lists its nine peers as serving, until it notices the silence of the first few.
type bereaved struct {
	api.RulebookClient
	noticesAt time.Time
	misses    int
}

func (b bereaved) Status(context.Context, *api.StatusRequest, ...grpc.CallOption) (*api.StatusReply, error) {
	own := Status{Name: "b1", State: status.Serving}
	for i, name := range []string{"a1", "a2", "a3", "a4", "b2", "b3", "b4", "b5", "b6"} {
		peer := status.Peer{Name: name}
		if time.Now().Before(b.noticesAt) || i >= b.misses {
			peer.State = status.Serving
		}
		own.Peers = append(own.Peers, peer)
	}
	text, err := json.Marshal(own)
	return &api.StatusReply{Json: string(text)}, err
}

// Site a is silent. Site b refuses connections at once.
func TestARehearsalAwaitsASilentReplicaOnlyWhileItIsSaidToServe(t *testing.T) {
	for name, test := range map[string]struct {
		notices, waits time.Duration
		misses         int
		left           int // as candidates, and as warnings
	}{
		"lost":                          {700 * time.Millisecond, time.Second, 4, 6},
		"out of reach only for clients": {time.Hour, 2 * reportWithin, 4, 10},
		"missed by one that is cut off": {700 * time.Millisecond, 2 * reportWithin, 5, 10},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, d := time.Now(), newDesk(t)
			d.link.rpc = bereaved{noticesAt: began.Add(test.notices), misses: test.misses}
			d.link.replica.Name, d.links["b1"] = "b1", d.link
			d.listed.Store(&[]Replica{d.link.replica})
			d.config.Dial = func(ctx context.Context, to Replica) (net.Conn, error) {
				if to.Name[0] == 'b' {
					return nil, net.ErrClosed
				}
				<-ctx.Done()
				return nil, ctx.Err()
			}
			candidates, _, err := d.candidates(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			g := &rehearsalGroup{upgrade: &upgrade{client: d.Client}, candidates: candidates}
			g.assemble(t.Context())
			if took := time.Since(began); took != test.waits || len(g.candidates) != test.left || len(g.dropped) != test.left || len(g.rehearsers) != 0 {
				t.Errorf("%s: after %v, the candidates are %v, and it went on without %q", name, took, g.candidates, g.dropped)
			}
		})
	}
}
