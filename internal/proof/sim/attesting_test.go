package sim

import (
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica"
)

func TestAttestationsGoAtOnceOnlyToThoseWhoWait(t *testing.T) {
	t.Parallel()
	const commands = 200
	atRest(t, 0, func(w *world) {
		w.runFor(time.Second)
		door := w.machines[w.lastLeader%7+1]
		heard := map[int]int{}
		w.censor = func(p *replica.Packet) bool {
			if kinds["attestations"](p) {
				heard[p.To]++
			}
			return true
		}
		var longest time.Duration
		var last uint64
		for range commands {
			sentAt := w.now
			door.boot.on(0, func() {
				door.boot.replica.Submit(command.Encode(command.Ping{}), func(r machine.Receipt, err error) {
					if longest, last = max(longest, w.now-sentAt), r.Index; err != nil {
						t.Error(err)
					}
				})
			})
			w.runFor(3 * time.Millisecond)
		}
		w.runFor(100 * time.Millisecond)

		// An answer that waited for a seal would take another 10 ms.
		if floor := max(2*w.distance(door.voter, w.lastLeader), 10*time.Millisecond); longest == 0 || longest > floor+6*time.Millisecond {
			t.Errorf("the longest wait was %v, where the distances take %v", longest, floor)
		}
		w.each(func(h *host) {
			if waits := h == door || h.voter == w.lastLeader; !waits && heard[h.voter] > heard[door.voter]/4 {
				t.Errorf("voter %d, which has no clients, got %d attestations, and the one that has got %d", h.voter, heard[h.voter], heard[door.voter])
			}
			if index := h.boot.replica.Index(); index < last {
				t.Errorf("voter %d has released only index %d of %d", h.voter, index, last)
			}
		})
	})
}

// No seal follows a leader's last batches, and a client that has moved may wait for its own write at any voter.
func TestBystandersNeedNoSealOrReportToRelease(t *testing.T) {
	t.Parallel()
	atRest(t, 0, func(w *world) {
		w.runFor(time.Second)
		leader, door := w.machines[w.lastLeader], w.machines[w.lastLeader%7+1]
		var last uint64
		for range 50 {
			door.boot.on(0, func() {
				door.boot.replica.Submit(command.Encode(command.Ping{}), func(r machine.Receipt, _ error) { last = max(last, r.Index) })
			})
			w.runFor(3 * time.Millisecond)
		}
		w.runFor(15 * time.Millisecond)
		w.censor = func(p *replica.Packet) bool { return p.Raft == nil && p.Note == nil }
		leader.crash()
		w.runFor(60 * time.Millisecond)
		w.censor = nil
		w.each(func(h *host) {
			if h != leader && (last == 0 || h.boot.replica.Index() < last) {
				t.Errorf("voter %d has released only index %d of %d", h.voter, h.boot.replica.Index(), last)
			}
		})
	})
}
