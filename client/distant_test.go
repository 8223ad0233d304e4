package client

import (
	"testing"
	"testing/synctest"
	"time"
)

// Only the named replica may remember the answer of a call of a sequence, and each new attempt begins a new handshake.
func TestACallOfASequenceWaitsForItsReplicasHandshake(t *testing.T) {
	for sequence, want := range map[uint64]time.Duration{0: silentAfter / 2, 1: 15 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			d, far, start := newDesk(t), &link{replica: Replica{Name: "far"}, close: func() {}}, time.Now()
			d.config.Timeout, d.links["far"] = time.Minute, far
			d.listed.Store(&[]Replica{far.replica})
			d.calls[0] = &call{command: Command{Sequence: sequence, Replica: "far", Once: true}}
			for d.launch(d.calls[0]); far.dropped == nil && time.Since(start) < time.Hour; d.inspect(far, time.Now()) {
				time.Sleep(watchEvery)
			}
			if took := time.Since(start) - blindPatience; took < want || took > want+watchEvery {
				t.Errorf("call %d of a sequence was given up %v after it was late, and not %v", sequence, took, want)
			}
		})
	}
}
