package node

import (
	"context"
	"errors"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/replica/consensus"
)

const (
	// The disk and the memory are measured before they could have filled at fastestFill, within these bounds.
	fastestFill             = 1 << 30 // bytes a second
	shortestGap, longestGap = 50 * time.Millisecond, 2 * time.Second
	// roomEvery is the time between two looks at a disk that was full.
	roomEvery = time.Second
)

func untilFilled(free int64) time.Duration {
	return min(max(time.Duration(free/(fastestFill/1000))*time.Millisecond, shortestGap), longestGap)
}

// watchMemory keeps the replica told of what is in use, so that it can say so before the system kills it.
func (n *Node) watchMemory(ctx context.Context, measure func() status.MemoryUse) {
	for {
		use := measure()
		n.events.put(func() { n.replica.NoteMemory(use) })
		select {
		case <-ctx.Done():
			return
		case <-time.After(untilFilled((use.Limit - use.Used) / 4)):
		}
	}
}

// watchDisk keeps the replica told of its room. If the log fails for want of that, it has the node restarted once there is some.
// A restart trusts no write that failed: it reads the log afresh, saves its end in new files, and consults the witness.
func (n *Node) watchDisk(ctx context.Context, last status.Disk) {
	for wait := shortestGap; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		snapshot := n.disk.Snapshot().Index
		measured := n.disk.Space()
		space := confirmed(measured, last)
		if last, wait = measured, shortestGap; snapshot != n.disk.Snapshot().Index {
			continue
		}
		n.events.put(func() { n.replica.NoteSpace(space, snapshot) })
		switch {
		case !errors.Is(n.disk.Failure(), consensus.ErrFull):
			n.disk.KeepReserve(space)
			if space == measured {
				wait = untilFilled(space.Free)
			}
		case n.world.Elapsed() > roomEvery && n.disk.HasRoomAgain():
			n.log.Warn("the disk has room again, so the replica starts afresh from what that holds")
			n.restartAfter(func() error { return nil })()
			return
		default:
			wait = roomEvery
		}
	}
}

// confirmed leaves out of a measurement a great loss of room that the last did not show. A file that is being removed may be neither listed nor free yet.
func confirmed(space, last status.Disk) status.Disk {
	if lost := last.Room() - space.Room(); lost > last.Stretch()/8 {
		space.Free += lost
	}
	return space
}

// NeedsRestart reports whether the log has failed in a way that only a new start can mend.
func (n *Node) NeedsRestart() bool {
	failure := n.replica.LogFailure()
	return failure != nil && !errors.Is(failure, consensus.ErrFull)
}
