package node

import (
	"context"
	"errors"

	"example.com/rulebook/api/status"
)

// StuckTimers lists up to status.MaxStuckTimers. It looks in short slices, between which commands run.
func (n *Node) StuckTimers(ctx context.Context) ([]status.StuckTimer, error) {
	type slice struct {
		stuck []status.StuckTimer
		next  uint32
		ok    bool
	}
	all, found := []status.StuckTimer{}, make(chan slice, 1)
	take := func(stuck []status.StuckTimer, next uint32, ok bool) { found <- slice{stuck, next, ok} }
	for last := (slice{}); ; {
		from := last.next
		if n.ask(func() { n.replica.StuckTimers(from, take) }) != nil {
			return nil, errStopping
		}
		select {
		case last = <-found:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if !last.ok {
			return nil, errors.New("the replica is replacing its state")
		}
		if all = append(all, last.stuck...); last.next == 0 || len(all) >= status.MaxStuckTimers {
			return all[:min(len(all), status.MaxStuckTimers)], nil
		}
	}
}
