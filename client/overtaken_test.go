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

// In the late case, the lost history's description arrives after the client has heard of the new one.
func TestAHistoryOvertakesADescription(t *testing.T) {
	for _, name := range []string{"calm", "late"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := newDesk(t)
				d.preferred = []Replica{d.link.replica}
				d.hear(d.link, &api.Answers{History: "lost", Time: 1})
				asked := 0
				d.link.rpc = describer{reply: func() []byte {
					if asked++; asked == 1 {
						d.hear(d.link, &api.Answers{History: "new", Time: 1})
						if name == "late" {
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
					if left := out.Commands[0].Arguments; !bytes.Equal(left, []byte{1 << 3, 4, 2 << 3, 2}) {
						t.Errorf("call %d left as %x in history %q", i, left, d.history)
					}
				}
			})
		})
	}
}
