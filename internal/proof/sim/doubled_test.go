package sim

import (
	"testing"
	"time"
)

// slowWriter returns a follower that takes some time over a snapshot, writes none unasked, and has no memory to spare.
func (c club) slowWriter(takes time.Duration) *host {
	c.join(joining{First: 1, Last: 5000, In: 1e9})
	h := c.machines[c.lastLeader%3+1]
	h.stop()
	h.sizes.Doubled, h.sizes.SnapshotEvery = 1, year
	h.start()
	c.runFor(5 * time.Second)
	h.snapshotsIn = takes
	return h
}

func TestCommandsWaitForASnapshotThatTheyOvertakeUnlessItHangs(t *testing.T) {
	inClub(t, func(c club) {
		r := c.slowWriter(time.Minute).boot.replica
		r.Snapshot(r.Index(), func(error) {})
		c.runFor(100 * time.Millisecond)
		before, checked := r.Index(), false
		c.after(4900*time.Millisecond, func() { // The calls go to replicas at random, and so take no fixed time.
			if checked = true; r.Index()-before > (c.status().Index-before)/2 {
				t.Error("it has replaced most records, and its snapshot holds them all")
			}
		})
		c.join(joining{First: 1, Last: 5000, In: 2e9})
		c.await("the check", 5*time.Second, func() bool { return checked })
		c.await("it catches up", 10*time.Second, func() bool { return r.Index() == c.status().Index })
	})
}

func TestASnapshotThatABackupAwaitsIsNotGivenUpForASweep(t *testing.T) {
	inClub(t, func(c club) {
		h := c.slowWriter(3 * time.Second)
		index, done := h.boot.replica.Index(), false
		h.boot.replica.Snapshot(index, func(err error) { done = err == nil })
		c.runFor(100 * time.Millisecond)
		c.do(c.gift())
		if c.await("the snapshot", time.Minute, func() bool { return done }); h.disk.meta.Command != index {
			t.Errorf("it was begun at index %d, and begun again at %d", index, h.disk.meta.Command)
		}
		c.await("it catches up", 10*time.Second, func() bool { return h.boot.replica.Index() == c.status().Index })
	})
}
