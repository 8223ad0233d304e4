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
	// Level is the cluster's format level, or 0 if the replica does not say.
	Level int
}

// Position is linearizable. Nothing has run in a sequence that these credentials have not begun.
func (c *Client) Position(ctx context.Context, sequence ID) (at Position, err error) {
	err = c.invoke(ctx, false, func(ctx context.Context, rpc api.RulebookClient) error {
		reply, err := rpc.Position(ctx, &api.PositionRequest{Id: sequence[:]})
		at = Position{reply.GetRan(), reply.GetDeclined(), reply.GetFailed() - reply.GetSkipped(), reply.GetSkipped(), api.Time(reply.GetKeptUntil()), int(reply.GetMaxArgumentBytes()), int(reply.GetLevel())}
		return err
	})
	return at, err
}

// Begun returns the places in a list of those sequences that have begun, or whose first eight bytes an unrelated name has claimed as a hash.
// It takes from 1 to api.MaxSequences.
func (c *Client) Begun(ctx context.Context, sequences []ID) (places []uint32, err error) {
	request := new(api.PositionRequest)
	for _, id := range sequences {
		request.Id, request.Others = id[:], append(request.Others, id[:]...)
	}
	err = c.invoke(ctx, false, func(ctx context.Context, rpc api.RulebookClient) error {
		reply, err := rpc.Position(ctx, request)
		places = reply.GetBegun()
		return err
	})
	return places, err
}

// Claim ties an id, which must be no sequence's, to a hash for at least thirty days. It is not ok if the id is tied to another.
// That takes as much room as a sequence.
func (c *Client) Claim(ctx context.Context, id ID, hash uint64) (ok bool, until time.Time, err error) {
	claim, err := c.Stake(ctx, id, hash)
	return claim.Ours, claim.Until, err
}

// Staked is what has come of a claim.
type Staked struct {
	Ours  bool // the id is tied to this hash, and not to another
	Until time.Time
	// Contested says that an unrelated name has tied some id to the same hash. It is never set for a hash below 2³², or by a replica of release 1.5.0.
	Contested bool
}

// Stake is Claim, with all that the replica says.
func (c *Client) Stake(ctx context.Context, id ID, hash uint64) (claim Staked, err error) {
	request := &api.PositionRequest{Id: id[:], Claim: max(hash, 2)}
	err = c.invoke(ctx, false, func(ctx context.Context, rpc api.RulebookClient) error {
		reply, err := rpc.Position(ctx, request)
		claim = Staked{err == nil && (reply.GetRan() == 0 || reply.GetRan() == request.Claim), api.Time(reply.GetKeptUntil()), reply.GetContested()}
		return err
	})
	return claim, err
}
