package client

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
)

// newObserversDesk is a desk at an observer, with links to two voters.
func newObserversDesk(t *testing.T) (d *desk, first, second *link) {
	d = newDesk(t)
	d.link.replica = Replica{Name: "o1", Observer: true}
	first, second = &link{replica: Replica{Name: "a1"}, close: func() {}}, &link{replica: Replica{Name: "b1"}, close: func() {}}
	d.preferred = []Replica{d.link.replica, first.replica, second.replica}
	d.links = map[string]*link{"o1": d.link, "a1": first, "b1": second}
	return d, first, second
}

func (d *desk) refuseToRelay(tag uint64) {
	d.link.fill(new(api.Commands))
	d.hear(d.link, &api.Answers{Answers: []*api.Answer{{Tag: tag, Refusal: &api.Refusal{Code: protocol.NotRelayed, Retryable: true}}}})
}

// Where every answer takes some seconds, as on slow disks, a call that moved on from each late voter would never get one.
func TestAnUnlistedCallLeavesOnlyASilentVoter(t *testing.T) {
	for _, pulses := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			d, first, second := newObserversDesk(t)
			d.offer(1)
			d.refuseToRelay(1)
			for range 2 * time.Second / watchEvery {
				time.Sleep(watchEvery)
				d.mu.Lock()
				d.inspect(first, time.Now())
				d.unlock()
				if first.wantPulse && pulses {
					first.wantPulse = false
					d.hear(first, &api.Answers{Pulse: &api.Pulse{InMajority: true}})
				}
			}
			d.mu.Lock()
			defer d.mu.Unlock()
			if stayed := first.waiting == 1; stayed != pulses || first.waiting+second.waiting != 1 {
				t.Errorf("with pulses %v, %d calls wait at the first voter and %d at the second", pulses, first.waiting, second.waiting)
			}
		})
	}
}

// A call that observers may pass on would overtake one that they refuse, and so be out of sequence.
func TestASequenceStaysWithTheVoterOnceACallHasGoneThere(t *testing.T) {
	d, voter, _ := newObserversDesk(t)
	send := func(id ID, number uint64) *link {
		d.lastTag++
		k := &call{command: Command{ID: id, Sequence: number}, expires: time.Now().Add(time.Hour)}
		k.message.Tag, d.calls[d.lastTag] = d.lastTag, k
		d.launch(k)
		return k.link
	}
	send(ID{1}, 1)
	d.refuseToRelay(1)
	if send(ID{1}, 2) != voter {
		t.Error("the sequence's next call went to the observer")
	}
	if send(ID{2}, 1) != d.link || send(ID{}, 0) != d.link {
		t.Error("other calls left the observer too")
	}
}

func TestAnUnlistedCallThatReachesNoVoterSaysWhy(t *testing.T) {
	d, _, _ := newObserversDesk(t)
	d.offer(1)
	d.refuseToRelay(1)
	d.mu.Lock()
	d.expire(time.Now().Add(2 * time.Hour))
	if d.unlock(); len(d.failed) != 1 || !strings.Contains(d.failed[0].Error(), "observers may not pass on") {
		t.Errorf("got %v", d.failed)
	}
}
