package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
)

func TestASearchPassesOverLearnersOnceOneHasRefusedARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t)
		other, voter := &link{replica: Replica{Name: "other"}, close: func() {}}, Replica{Name: "voter"}
		d.links["other"], d.config.Pinned = other, true
		d.follow(d.link.replica, `{"members": [{"name": "`+d.link.replica.Name+`", "client": "h:1", "stage": "learner"}, {"name": "other", "client": "h:2", "stage": "learner"}]}`)
		s := &search{Context: t.Context(), end: func() {}, despair: func() {}, began: time.Now(), dialAt: time.Now().Add(dialAfter)}
		d.search = s
		d.try(t.Context(), d.link, func(context.Context, api.RulebookClient) error {
			return (&api.Refusal{Code: protocol.Joining, Retryable: true}).Status(codes.Unavailable)
		})
		d.heedPulse(other, &api.Pulse{InMajority: true})
		if d.current == other {
			t.Error("the client fled to another learner")
		}
		if toLearner, toVoter := d.untilAllowed(s, other.replica), d.untilAllowed(s, voter); toLearner != courtFor || toVoter != 0 {
			t.Errorf("it asks a learner after %v, and a voter after %v", toLearner, toVoter)
		}
	})
}
