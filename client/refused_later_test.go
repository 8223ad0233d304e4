package client_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/client"
)

func TestARefusalAfterAnUnansweredTrySpeaksOnlyForItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for the last timers
		voter := new(poorRenewer)
		voter.fail = func(context.Context) error {
			if voter.renewals.Load() == 1 {
				return (&api.Refusal{Code: protocol.NoMajority, Retryable: true, Unknown: true}).Status(codes.Unavailable)
			}
			return (&api.Refusal{Code: protocol.NotReady, Message: "nothing was changed"}).Status(codes.FailedPrecondition)
		}
		_, err := connectOperator(t, voter).ChangeVoters(t.Context(), voters.Change{Step: voters.Admit})
		if !client.Unknown(err) || !strings.HasPrefix(err.Error(), "one try got no answer, and a later one was refused: nothing was changed") {
			t.Error(err)
		}
	})
}
