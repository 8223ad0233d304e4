package rig

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func firstMinute(spells iter.Seq[Spell]) (list []Spell) {
	for s := range spells {
		if s.At >= time.Minute {
			break
		}
		list = append(list, s)
	}
	return list
}

func TestSpellsTakeTheirShareOfEveryMinute(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name              string
		spells            func(*rand.Rand) iter.Seq[Spell]
		share             float64
		shortest, longest time.Duration
	}{
		{"stutter", func(*rand.Rand) iter.Seq[Spell] { return Stutter() }, 0.15, 30 * ms, 30 * ms},
		{"noise", Noise, 0.03, 10 * ms, 80 * ms},
		{"starvation", Starvation, 0.75, 50 * ms, 400 * ms},
	} {
		var lengths []time.Duration
		for seed := range uint64(100) {
			var stopped, end time.Duration
			for _, s := range firstMinute(c.spells(rand.New(rand.NewPCG(seed, 0)))) {
				if s.At < end {
					t.Fatalf("%s, seed %d: %+v begins before the last spell ends, at %v", c.name, seed, s, end)
				}
				stopped, end, lengths = stopped+s.For, s.At+s.For, append(lengths, s.For)
			}
			if math.Abs(stopped.Seconds()-60*c.share) > c.longest.Seconds() {
				t.Errorf("%s, seed %d: stopped for %v in a minute", c.name, seed, stopped)
			}
		}
		shortest, longest := slices.Min(lengths), slices.Max(lengths)
		if shortest < c.shortest || shortest > c.shortest+ms || longest > c.longest || longest < c.longest-ms {
			t.Errorf("%s: spells last from %v to %v", c.name, shortest, longest)
		}
	}
}
