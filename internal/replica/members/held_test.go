package members

import (
	"testing"
	"time"

	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/loop"
)

// During a roll, the other voters may run a release whose reports do not say how long they held an echo.
func TestAVoterThatNoOlderReleaseHearsHasNoMajority(t *testing.T) {
	clock, file := new(stopwatch), cluster.File{Replicas: make([]cluster.Replica, 3)}
	rosters := map[int]*Roster{}
	for voter := 1; voter <= 2; voter++ {
		rosters[voter] = NewRoster(loop.New(clock, nil, 0), file, voter, uint64(voter))
	}
	// send makes a voter's next report to the other, and returns its delivery.
	send := func(from int) (deliver func()) {
		clock.now += 50 * time.Millisecond
		envelope := func(to int) consensus.Packet {
			return consensus.Packet{From: from, To: to, FromBoot: uint64(from), ToBoot: uint64(to)}
		}
		rosters[from].Publish(Report{}, envelope, func(p consensus.Packet, r *Report) {
			if r.Held = 0; p.To == 3-from {
				deliver = func() { clock.now += clock.now / 100; rosters[p.To].Take(p, r) }
			}
		})
		return deliver
	}
	send(1)()
	onItsWay := send(1)
	cut := clock.now
	answer := func(when string) {
		for range 3 {
			send(2)()
			if at := rosters[1].MajorityHeardAt(); at > cut {
				t.Fatalf("%s: nothing that it sent since %v was heard, and it counts on a majority at %v", when, cut, at)
			}
		}
	}
	answer("after the cut")
	onItsWay()
	answer("after a late report")

	send(2)()
	send(1)()
	send(2)()
	if rosters[1].MajorityHeardAt() <= cut {
		t.Error("a report each way did not bring the majority back")
	}
}
