package node

import (
	"context"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica/apply"
)

// Peek returns a record as it is stored, at an index that a majority has attested. That index
// may be a little old. An error is ctx's, or a *replica.Unserved.
func (n *Node) Peek(ctx context.Context, key []byte) (apply.Stored, error) {
	return n.peek(ctx, &apply.Peek{Key: key})
}

// Begun is like Peek, and returns the places in a list of those of a caller's sequences that have begun.
func (n *Node) Begun(ctx context.Context, caller string, sequences []command.ID) ([]uint32, error) {
	stored, err := n.peek(ctx, &apply.Peek{By: caller, Sequences: sequences})
	return stored.Begun, err
}

// Contested is like Peek, and reports whether a name that is unrelated to a caller has claimed a hash.
func (n *Node) Contested(ctx context.Context, caller string, hash uint64) (bool, error) {
	stored, err := n.peek(ctx, &apply.Peek{By: caller, Claim: hash})
	return stored.Found, err
}

func (n *Node) peek(ctx context.Context, peek *apply.Peek) (apply.Stored, error) {
	shown, refused := make(chan apply.Stored, 1), make(chan error, 1)
	peek.Show = func(s apply.Stored) { shown <- s }
	if n.ask(func() { n.replica.Peek(peek) }) != nil {
		return apply.Stored{}, errStopping
	}
	defer n.events.put(func() { n.replica.ForgetPeek(peek) })
	// An idle cluster has no next batch.
	n.Submit(command.Encode(command.Ping{}), func(_ machine.Receipt, err error) {
		if err != nil {
			refused <- err
		}
	})
	select {
	case s := <-shown:
		return s, nil
	case err := <-refused:
		return apply.Stored{}, err
	case <-ctx.Done():
		return apply.Stored{}, ctx.Err()
	}
}
