package client

import (
	"bytes"
	"context"
	"encoding/json"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc"

	"example.com/rulebook/api"
)

type describer struct {
	api.RulebookClient
	reply func() []byte
}

func (describer) Ping(context.Context, *api.PingRequest, ...grpc.CallOption) (*api.PingReply, error) {
	return &api.PingReply{Version: 1, Time: 1}, nil
}

func (d describer) Describe(context.Context, *api.DescribeRequest, ...grpc.CallOption) (*api.Description, error) {
	return &api.Description{Version: 1, Encoded: d.reply()}, nil
}

// In the late cases, the lost history's description arrives after the client has heard of the new one.
func TestAHistoryOvertakesADescription(t *testing.T) {
	for _, name := range []string{"calm", "late", "late, and asked for before any history was known"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := newDesk(t)
				d.preferred = []Replica{d.link.replica}
				if name == "calm" || name == "late" {
					d.hear(d.link, &api.Answers{History: "lost", Time: 1})
				}
				asked := 0
				d.link.rpc = describer{reply: func() []byte {
					if asked++; asked == 1 {
						d.hear(d.link, &api.Answers{History: "new", Time: 1})
						if name != "calm" {
							return enter("lost", "from", "to").Descriptions[1]
						}
					}
					return enter("new", "to", "from").Descriptions[1]
				}}
				for i := range 2 {
					d.Go(Command{Method: "pay", Args: json.RawMessage(`{"from": 1, "to": 2}`)}, func(_ Answer, err error) { t.Log(err) })
					synctest.Wait()
					d.hear(d.link, &api.Answers{Pong: &api.Answer{History: "new"}})
					var out api.Commands
					d.mu.Lock()
					if !d.blocked(d.link) {
						d.link.fill(&out)
					}
					d.mu.Unlock()
					if len(out.Commands) != 1 {
						t.Fatal(len(out.Commands), "left")
					}
					if left := out.Commands[0].Arguments; !bytes.Equal(left, encodings["new"]) {
						t.Errorf("call %d left as %x in history %q", i, left, d.history)
					}
				}
			})
		})
	}
}

// The change of history comes after the client has learned the rules, and before it has encoded the call by them.
func TestAHistoryOvertakesAnEncoding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t)
		d.preferred = []Replica{d.link.replica}
		d.hear(d.link, &api.Answers{History: "lost", Time: 1})
		replica := &upgraded{desk: d}
		d.link.rpc = replica
		d.Go(Command{Method: "pay", ID: NewID(), Args: json.RawMessage(`{"from": 1, "to": 2}`)}, func(_ Answer, err error) { t.Error(err) })
		synctest.Wait()
		d.mu.Lock()
		defer d.mu.Unlock()
		var out api.Commands
		if d.link.fill(&out); len(out.Commands) != 1 || !bytes.Equal(out.Commands[0].Arguments, encodings["new"]) {
			t.Errorf("%v left", out.Commands)
		}
	})
}

// upgraded is a replica at version 3, which alone has the method. The history changes as it first describes version 2.
type upgraded struct {
	api.RulebookClient
	desk    *desk
	changed bool
}

func (*upgraded) Ping(context.Context, *api.PingRequest, ...grpc.CallOption) (*api.PingReply, error) {
	return &api.PingReply{Version: 3, Time: 1}, nil
}

func (u *upgraded) Describe(_ context.Context, r *api.DescribeRequest, _ ...grpc.CallOption) (*api.Description, error) {
	if r.Version == 2 && !u.changed {
		u.changed = true
		u.desk.hear(u.desk.link, &api.Answers{History: "new", Time: 1})
	}
	encoded := enter("new", "to", "from").Descriptions[1]
	if r.Version != 3 || !u.changed {
		encoded = bytes.Replace(encoded, []byte("pay"), []byte("other"), 1)
	}
	return &api.Description{Version: r.Version, Encoded: encoded}, nil
}

// encodings has the arguments {"from": 1, "to": 2} in each history.
var encodings = map[string][]byte{"lost": {1 << 3, 2, 2 << 3, 4}, "new": {1 << 3, 4, 2 << 3, 2}}

// A late message from a lost history takes the client back there, until the next from the new one.
// A call may have been encoded in between, and start knows that only by the pointer.
func TestAChangeOfHistoryThereAndBackIsNoticed(t *testing.T) {
	d, late := newDesk(t), new(link)
	d.hear(late, enter("lost", "from", "to"))
	d.hear(d.link, enter("new", "to", "from"))
	before := d.descriptions.known.Load()
	d.hear(late, &api.Answers{History: "lost"})
	d.hear(d.link, &api.Answers{History: "new"})
	if d.descriptions.known.Load() == before {
		t.Error("the descriptions seem not to have changed")
	}
}
