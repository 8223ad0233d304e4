package members

import (
	"testing"
	"time"

	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/loop"
)

type stopwatch struct {
	loop.Host
	now time.Duration
}

func (s *stopwatch) Elapsed() time.Duration { return s.now }

func TestOnlyAPacketBringsASilentVoterBack(t *testing.T) {
	clock := new(stopwatch)
	l := loop.New(clock, nil, 0)
	r := NewRoster(l, cluster.File{Replicas: make([]cluster.Replica, 3)}, 1, 1)
	tick := func(after time.Duration) {
		clock.now += after
		l.Tick()
		r.Tick()
	}
	r.Take(consensus.Packet{From: 2}, &Report{RoundTrips: []time.Duration{0, 1, 0, 0}})
	r.Heard(2)
	for range SilenceTicks + 1 {
		tick(consensus.TickInterval)
	}
	if tick(time.Second); r.Reachable(2) {
		t.Error("a hold-up of our own brought it back")
	}
	if r.Heard(2); !r.Reachable(2) {
		t.Error("a packet did not bring it back")
	}
}

func TestAVoterDoesNotBlameOthersForItsOwnSilence(t *testing.T) {
	clock := new(stopwatch)
	l := loop.New(clock, nil, 0)
	r := NewRoster(l, cluster.File{Replicas: make([]cluster.Replica, 3)}, 1, 1)
	// tick takes a report from voter 2, which hears us or not, and one from voter 3, which never has.
	tick := func(after, roundTrip time.Duration) {
		clock.now += after
		r.Take(consensus.Packet{From: 2}, &Report{RoundTrips: []time.Duration{0, roundTrip}})
		r.Take(consensus.Packet{From: 3}, &Report{})
		r.Heard(2)
		r.Heard(3)
		l.Tick()
		r.Tick()
	}
	tick(consensus.TickInterval, 1)
	if tick(consensus.TickInterval, 0); r.Reachable(2) {
		t.Error("without a hold-up, a voter that does not hear us is in reach")
	}
	tick(consensus.TickInterval, 1)
	if tick(700*time.Millisecond, 0); !r.Reachable(2) || r.Reachable(3) {
		t.Errorf("after a hold-up, %v are out of reach", r.Silent())
	}
	for range SilenceTicks {
		tick(700*time.Millisecond, 0)
	}
	if r.Reachable(2) {
		t.Error("a voter that never hears us again stays in reach")
	}
}

func TestAVoterThatNobodyHearsHasNoMajority(t *testing.T) {
	clock, file := new(stopwatch), cluster.File{Replicas: make([]cluster.Replica, 3)}
	rosters := map[int]*Roster{}
	for voter := 1; voter <= 2; voter++ {
		rosters[voter] = NewRoster(loop.New(clock, nil, 0), file, voter, uint64(voter))
	}
	// report delivers one voter's report to another, a little later than the last.
	report := func(from, to int) {
		clock.now += 50 * time.Millisecond
		envelope := func(to int) consensus.Packet {
			return consensus.Packet{From: from, To: to, FromBoot: uint64(from), ToBoot: uint64(to)}
		}
		rosters[from].Publish(Report{}, envelope, func(p consensus.Packet, r *Report) {
			if p.To == to {
				rosters[to].Take(p, r)
			}
		})
	}
	report(1, 2)
	cut := clock.now
	report(2, 1)
	report(2, 1)
	if at := rosters[1].MajorityHeardAt(); at > cut {
		t.Errorf("nobody has heard it since %v, and it counts on a majority at %v", cut, at)
	}
	report(1, 2)
	report(2, 1)
	if rosters[1].MajorityHeardAt() <= cut {
		t.Error("a report each way did not bring the majority back")
	}
}
