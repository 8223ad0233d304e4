package client

import (
	"context"
	"time"

	"example.com/rulebook/api"
)

// Position is how far a sequence of calls has got. See Command.Sequence.
type Position struct {
	Ran              uint64
	Declined, Failed uint64 // of those that ran
	// Skipped were refused as "skipped". Ran counts them too, since the sequence has gone on.
	Skipped uint64
	// KeptUntil is when the cluster forgets the sequence, unless more of it runs. It is at least thirty days after the latest call.
	KeptUntil time.Time
	// MaxArgumentBytes is the most that a call's encoded arguments may take, or 0 if the replica does not say.
	MaxArgumentBytes int
}

// Position is linearizable. Nothing has run in a sequence that these credentials have not begun.
func (c *Client) Position(ctx context.Context, sequence ID) (at Position, err error) {
	err = c.invoke(ctx, false, func(ctx context.Context, rpc api.RulebookClient) error {
		reply, err := rpc.Position(ctx, &api.PositionRequest{Id: sequence[:]})
		at = Position{reply.GetRan(), reply.GetDeclined(), reply.GetFailed() - reply.GetSkipped(), reply.GetSkipped(), api.Time(reply.GetKeptUntil()), int(reply.GetMaxArgumentBytes())}
		return err
	})
	return at, err
}
