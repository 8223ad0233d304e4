package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"example.com/rulebook/api"
)

// mendedHost is a cluster of one voter, which has said that it cannot run a staged module, and takes that back at some time.
type mendedHost struct {
	api.RulebookClient
	at time.Time
}

func (h mendedHost) Progress(context.Context, *api.ProgressRequest, ...grpc.CallOption) (*api.ProgressReply, error) {
	vote := &api.Vote{Ready: true}
	if time.Now().Before(h.at) {
		vote = &api.Vote{Incapable: true, Refusal: "it needs a newer host"}
	}
	return &api.ProgressReply{Staged: &api.Staged{Complete: true, Votes: []*api.Vote{vote}}}, nil
}

func TestMendedHostsGetTimeToVoteAgain(t *testing.T) {
	for after, want := range map[time.Duration]bool{14 * time.Second: true, 16 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			d := newDesk(t)
			d.link.rpc, d.voters = mendedHost{at: time.Now().Add(after)}, func() *Client { return d.Client }
			state, err := d.newUpgrade([]byte("a module"), UpgradeOptions{}, nil).awaitVotes(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			if refusal := votedDown(state.Staged.Votes); refusal == nil != want {
				t.Errorf("a host that votes again after %v: %v", after, refusal)
			}
		})
	}
}
