package sim

import (
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/replica"
)

// offer gives a voter a call of so many bytes, and awaits no answer.
func (s *shortage) offer(h *host, bytes int) {
	b, call := h.boot, s.large(bytes).Append(nil)
	b.on(0, func() { b.replica.Submit(call, func(machine.Receipt, error) {}) })
}

// The link narrows in two steps, since the others take a sudden drop for a failure, and take over at once.
func TestALeaderWhoseLinkAlmostClosesHandsOverInTwoSeconds(t *testing.T) {
	if known.Bug(t, `the leader keeps the lead for`) {
		return
	}
	for _, seed := range []uint64{0, 3, 6, 9} { // three voters
		inShortage(t, seed, replica.DefaultSizes(), func(s *shortage) {
			const bytes, gap = 3000, 2 * time.Millisecond
			s.every(gap, func() { s.offer(s.anyHost(), bytes) })
			s.runFor(time.Second)
			leader, began, needs := s.machines[s.lastLeader], s.now, float64(s.voters()-1)*bytes/gap.Seconds()
			leader.link.width = 0.3 * needs
			s.after(200*time.Millisecond, func() { leader.link.width = 0.01 * needs })
			if s.runUntil(10*time.Second, func() bool { return s.lastLeader != leader.voter }); s.now-began > 2*time.Second {
				t.Errorf("with seed %d, the leader keeps the lead for %v", seed, s.now-began)
			}
		})
	}
}

func TestASlowishDiskThatNoMajorityNeedsCostsLittleThroughput(t *testing.T) {
	if known.Bug(t, `beside one slowish disk`) {
		return
	}
	answered := func(sync time.Duration) (calls int) {
		inShortage(t, 0, replica.DefaultSizes(), func(s *shortage) {
			s.each(func(h *host) { h.executesIn = 10 * time.Millisecond })
			farthest := s.machines[3]
			farthest.diskSlowBy, farthest.diskSlowUntil = sync, year
			s.client("bulk", s.machines[s.lastLeader], 500, func() *request { return s.large(1) }, func() { calls++ })
			s.runFor(time.Second)
			calls = 0
			s.runFor(time.Second)
		})
		return calls
	}
	if usual, got := answered(time.Millisecond), answered(50*time.Millisecond); got < usual*9/10 {
		t.Errorf("three voters answer %d calls a second, and %d beside one slowish disk", usual, got)
	}
}

func TestAVoterWithASlowDiskSkipsALongLogForASmallSnapshot(t *testing.T) {
	if known.Bug(t, `it does not serve within`) {
		return
	}
	inShortage(t, 0, replica.DefaultSizes(), func(s *shortage) {
		const calls, bytes, savesIn = 1000, 10_000, time.Minute
		away := s.machines[s.lastLeader%3+1]
		away.stop()
		s.hangUp(away)
		for range calls {
			s.offer(s.machines[s.lastLeader], bytes)
			s.runFor(2 * time.Millisecond)
		}
		s.runFor(time.Second)
		s.each(func(h *host) {
			if h != away {
				h.boot.replica.Snapshot(h.boot.replica.Index(), func(error) {})
			}
		})
		s.runFor(time.Second)
		away.platter.width = calls * bytes / savesIn.Seconds()
		away.start()
		if !s.runUntil(savesIn/4, func() bool { return away.boot.replica.Status().State == status.Serving }) {
			t.Errorf("it does not serve within %v, though a snapshot has %d bytes", savesIn/4, len(s.machines[s.lastLeader].disk.state))
		}
	})
}
