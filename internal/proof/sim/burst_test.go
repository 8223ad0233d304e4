package sim

import (
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
)

// Simulated replicas never lack processor time, so any extra wait comes from a queue or a limit between them.
func TestOrderingTakesATenfoldBurstAtOnce(t *testing.T) {
	t.Parallel()
	atRest(t, 0, func(w *world) {
		ping := command.Encode(command.Ping{})
		unanswered := 0
		offer := func(perMillisecond, milliseconds int, longest *time.Duration) {
			for range milliseconds {
				sentAt := w.now
				for i := range perMillisecond {
					b := w.machines[i%7+1].boot
					unanswered++
					b.on(0, func() {
						b.replica.Submit(ping, func(_ machine.Receipt, err error) {
							if *longest = max(*longest, w.now-sentAt); err == nil {
								unanswered--
							}
						})
					})
				}
				w.runFor(time.Millisecond)
			}
		}
		var usual, burst time.Duration
		offer(15, 300, &usual)
		offer(150, 200, &burst)
		w.runFor(time.Second)
		t.Logf("the longest wait was %v, and %v in the burst", usual, burst)
		if unanswered != 0 || burst > usual+5*time.Millisecond {
			t.Errorf("the burst made callers wait longer, and %d commands got no answer", unanswered)
		}
	})
}
