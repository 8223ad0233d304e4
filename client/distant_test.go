package client

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/rulebook/api"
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

// The replica is 220 ms away, and its handshake takes two round trips. With the pulse and the call, that is more than a link may be late.
func TestTheWaitForAPulseDoesNotMakeANamedReplicaLate(t *testing.T) {
	const roundTrip = 220 * time.Millisecond
	for name, test := range map[string]struct {
		answered bool
		want     time.Duration
	}{
		"an answer":   {true, 4 * roundTrip},
		"pulses only": {false, 3*roundTrip + blindPatience + silentAfter/2},
	} {
		synctest.Test(t, func(t *testing.T) {
			d, far, start := newDesk(t), &link{replica: Replica{Name: "far"}, close: func() {}}, time.Now()
			d.links["far"], d.preferred = far, []Replica{d.link.replica}
			d.listed.Store(&[]Replica{far.replica})
			d.hear(d.link, enter("h", "from", "to"))
			ended := false
			call := func() {
				d.Go(Command{Method: "pay", Replica: "far", Once: true}, func(_ Answer, err error) {
					if ended = true; test.answered && err != nil {
						t.Errorf("%s: %v", name, err)
					}
				})
			}
			for call(); !ended && time.Since(start) < time.Hour; {
				time.Sleep(roundTrip / 4)
				switch since := time.Since(start); {
				case test.answered && since == 4*roundTrip:
					d.hear(far, &api.Answers{Answers: []*api.Answer{{Tag: 1}}})
				case since >= 3*roundTrip:
					if !test.answered {
						call() // Later calls wait for pulses too, which must not put off the end.
					}
					d.hear(far, &api.Answers{Pulse: new(api.Pulse), History: "h"})
					far.fill(new(api.Commands))
				}
				d.mu.Lock()
				d.inspect(far, time.Now())
				d.unlock()
			}
			if took := time.Since(start); took < test.want || took > test.want+roundTrip/4 {
				t.Errorf("%s: the call ended after %v, and not %v", name, took, test.want)
			}
		})
	}
}
