package state

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"
)

// A rota is some voters that write their snapshots in turn, from one that all share. A batch comes in each second.
type rota struct {
	sizes   Sizes
	size    uint64
	writing time.Duration
	voters  []rotaVoter
	now     time.Duration
	uneven  float64 // by how much some machines are busier than others

	written, atOnce int
	restart         time.Duration // the longest until a majority would have replayed
	oldest          time.Duration
	closest         time.Duration // the least between the beginnings of one voter's snapshots
}

type rotaVoter struct {
	gauge
	waiter
	stuck        bool // it never writes
	onDisk       uint64
	taken        reading
	took, endsAt time.Duration // the latter is 0 unless it writes
}

func newRota(voters int, size uint64, cores float64, writing time.Duration) *rota {
	return &rota{sizes: sizesOn(cores), size: size, writing: writing, closest: math.MaxInt64, voters: make([]rotaVoter, voters)}
}

func (r *rota) run(length time.Duration, replay float64) {
	for end := r.now + length; r.now < end; {
		r.now += time.Second
		reported := map[int]uint64{}
		for i, v := range r.voters {
			reported[i] = v.onDisk
		}
		var replays []time.Duration
		writers := 0
		for i := range r.voters {
			v := &r.voters[i]
			v.run(replay * (1 + float64(i%3)*r.uneven))
			if replays = append(replays, v.own().replay); !v.stuck {
				r.oldest = max(r.oldest, v.own().age)
				r.step(v, i, maps.Clone(reported))
			}
			if v.endsAt != 0 {
				writers++
			}
		}
		slices.Sort(replays)
		r.atOnce, r.restart = max(r.atOnce, writers), max(r.restart, r.sizes.loading(r.size)+replays[len(replays)/2])
	}
}

func (r *rota) step(v *rotaVoter, self int, others map[int]uint64) {
	delete(others, self)
	l := life{backlog: v.own(), size: r.size, writing: max(v.took, r.sizes.loading(r.size)), voters: len(r.voters)}
	p, newest := placeAmong(maps.All(others), self, v.onDisk), l
	newest.backlog = v.gauge.since(p.newest)
	switch {
	case v.endsAt == r.now:
		v.save(v.taken)
		v.onDisk, v.took, v.endsAt = v.taken.batch, r.writing, 0
		r.written++
	case v.endsAt == 0 && v.hasTurn(p, r.sizes.wear(l), r.sizes.wear(newest), l.writing, r.now):
		if v.took != 0 {
			r.closest = min(r.closest, r.now-v.taken.total.age)
		}
		v.taken, v.endsAt, v.waiter = reading{uint64(r.now / time.Second), v.total}, r.now+r.writing, waiter{}
	}
}

// Writing takes half as long again as loading, which is all that a voter knows before its first.
func TestAtMostTwoVotersWriteAtOnce(t *testing.T) {
	for _, voters := range []int{3, 5, 7, 9} {
		for _, busy := range []float64{0.05, 0.25, 0.9} {
			for burstAt := time.Duration(0); burstAt < time.Hour; burstAt += 11 * time.Minute {
				r := newRota(voters, 10e9, 8, 30*time.Second)
				r.uneven = 0.05
				r.run(burstAt, 0.01)
				r.run(20*time.Minute, busy)
				if r.run(20*time.Minute, 0.01); r.atOnce > mostWriters || r.written < voters {
					t.Errorf("of %d voters, %v busy from %v, %d wrote at once, and %d in all", voters, busy, burstAt, r.atOnce, r.written)
				}
			}
		}
	}
}

// Nothing foresees a burst that begins during a snapshot, and each voter sees its turn up to a spell late.
func TestARestartStaysShortWhereverABurstFalls(t *testing.T) {
	for _, voters := range []int{1, 3, 7, 9} {
		for burstAt := time.Duration(0); burstAt < 10*time.Minute; burstAt += 37 * time.Second {
			r := newRota(voters, 0.5e9, 16, 2*time.Second)
			r.run(burstAt, 0.1)
			r.run(20*time.Second, 0.4) // as in a rewrite
			unforeseen := (r.writing + time.Duration(voters/2+1)*spell) * 4 / 10
			if r.run(10*time.Minute, 0.1); r.restart > quickRestart+unforeseen {
				t.Errorf("with %d voters and a burst at %v, a restart would take %v", voters, burstAt, r.restart)
			}
		}
	}
}

// The state is that of 100 million accounts. Only a saturated cluster may restart more slowly than is promised.
func TestALargeStateKeepsItsTurnsAndItsRestartThroughABurst(t *testing.T) {
	const promised = 120 * time.Second
	for _, voters := range []int{3, 5, 7, 9} {
		for _, busy := range []float64{0.15, 0.3, 1} {
			for burstAt := time.Duration(0); burstAt < 640*time.Second; burstAt += 160 * time.Second {
				r := newRota(voters, 32e9, 16, 35*time.Second)
				r.run(burstAt, 0.01)
				r.run(20*time.Minute, busy)
				if r.run(15*time.Minute, 0.01); r.atOnce > 2 || r.closest < 2*r.writing || busy < 1 && r.restart > promised {
					t.Errorf("of %d voters, %v busy from %v, %d wrote at once, one began twice within %v, and a restart would take %v",
						voters, busy, burstAt, r.atOnce, r.closest, r.restart)
				}
			}
		}
	}
}

func TestTakingTurnsAddsFewSnapshots(t *testing.T) {
	r := newRota(7, 1.7e9, 16, 5*time.Second)
	r.run(time.Hour, 0.01)
	if least := 7 * int(time.Hour/r.sizes.period(r.size, leastRate)); r.written < least || r.written > least+7 || r.atOnce > 1 {
		t.Errorf("%d were written in an hour, %d at once; want about %d", r.written, r.atOnce, least)
	}
}

func TestVotersThatNeverWriteHoldUpNobodyForLong(t *testing.T) {
	for stuck := range 4 {
		r := newRota(7, 10e9, 8, 30*time.Second)
		for i := range stuck {
			r.voters[i].stuck = true
		}
		if r.run(3*time.Hour, 0.01); r.oldest > r.sizes.period(r.size, leastRate)+9*r.writing {
			t.Errorf("beside %d such voters, a snapshot got %v old", stuck, r.oldest)
		}
	}
}
