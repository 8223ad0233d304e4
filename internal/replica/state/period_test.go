package state

import (
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/consensus"
)

// sizesOn returns the default ones for a machine of 8 cores or more.
func sizesOn(cores float64) Sizes {
	return Sizes{
		SnapshotEvery: 10 * time.Second, Restart: 110 * time.Second, LogMost: 4 << 30, Doubled: 256 << 20,
		LoadRate: cores / 8 * (500 << 20),
	}
}

// run lets a second pass, of which a replay would take some share, with one batch.
func (g *gauge) run(share float64) {
	g.total.replay += time.Duration(share * float64(time.Second))
	for range time.Second / consensus.TickInterval {
		g.tick(uint64((g.total.age + consensus.TickInterval) / time.Second))
	}
}

func TestThePeriodFollowsTheStateAndTheTraffic(t *testing.T) {
	for _, c := range []struct {
		name               string
		size, logPerSecond uint64
		cores, replay      float64
		voters             int
		sweeping           bool
		writing, want      time.Duration // in seconds
	}{
		{"tiny and busy", 1e6, 1e6, 8, 1, 1, false, 0, 10},
		{"5 million accounts, quiet", 1.7e9, 1e3, 16, 0.01, 7, false, 5, 271},
		{"5 million, quiet, in a sweep", 1.7e9, 1e3, 16, 0.01, 7, true, 5, 541},
		{"5 million", 1.7e9, 2e6, 16, 0.2, 7, false, 5, 65},
		{"5 million in a sweep, which cannot put off what a restart needs", 1.7e9, 2e6, 16, 0.2, 7, true, 5, 65},
		{"5 million on one voter", 1.7e9, 2e6, 16, 0.2, 1, false, 5, 41},
		{"5 million, saturated, where a quick restart is too dear", 1.7e9, 10e6, 16, 1, 7, false, 5, 41},
		{"5 million on one core", 1.7e9, 1e6, 170.0 / 500 * 8, 0.2, 7, false, 28, 202},
		{"30 million, quiet", 10e9, 1e3, 8, 0.01, 7, false, 30, 1590},
		{"30 million", 10e9, 2e6, 8, 0.2, 7, false, 30, 744},
		{"30 million, with large commands", 10e9, 20e6, 8, 0.2, 7, false, 30, 215},
		{"30 million, saturated", 10e9, 10e6, 8, 1, 7, false, 30, 107},
		{"100 million, quiet", 32e9, 1e3, 16, 0.01, 7, false, 35, 1800},
		{"100 million and busy", 32e9, 10e6, 16, 0.5, 7, false, 35, 217},
		{"100 million on a slow disk", 32e9, 10e6, 16, 1, 1, false, 150, 300},
	} {
		var g gauge
		sizes, l := sizesOn(c.cores), life{size: c.size, writing: c.writing * time.Second, voters: c.voters, sweeping: c.sweeping}
		for sizes.wear(l) < 1 {
			g.run(c.replay)
			l.backlog, l.log = g.own(), l.log+c.logPerSecond
		}
		if l.age != c.want*time.Second {
			t.Errorf("%s: a period of %v, want %v", c.name, l.age.Seconds(), float64(c.want))
		}
	}
}

func TestAReplayGainsOnlyByTheWorkersThatCallsLeftIdle(t *testing.T) {
	for _, c := range []struct {
		sharers float64
		workers int
		want    time.Duration // in ms
	}{{1, 1, 1000}, {1, 8, 300}, {2, 8, 500}, {8, 8, 1000}, {1, 16, 250}, {0, 0, 1000}} {
		var g gauge
		if g.executed(time.Second, c.sharers, c.workers); g.own().replay.Round(time.Millisecond) != c.want*time.Millisecond {
			t.Errorf("a second on %v workers of %d would be replayed in %v", c.sharers, c.workers, g.own().replay)
		}
	}
}

func TestASweepCountsThoughNoTurnWaitedForIt(t *testing.T) {
	var g gauge
	sizes := sizesOn(8)
	for _, unconverted := range []uint64{0, 1e6, 1e6, 4e5, 0, 0} {
		g.swept(machine.Usage{Records: 1e6, Bytes: 300e6, Unconverted: unconverted}, sizes)
	}
	if got, want := g.own().replay, sizes.loading(300e6); (got - want).Abs() > time.Millisecond {
		t.Errorf("it would be replayed in %v, want %v", got, want)
	}
}
