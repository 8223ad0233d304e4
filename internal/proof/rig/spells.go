package rig

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"

	"example.com/rulebook/internal/proof/rig/clock"
)

// A Spell is a time for which a process is stopped.
type Spell struct{ At, For time.Duration }

// Stutter stops a process for 30 ms in every 200.
func Stutter() iter.Seq[Spell] {
	return func(yield func(Spell) bool) {
		for s := (Spell{For: 30 * time.Millisecond}); yield(s); {
			s.At += 200 * time.Millisecond
		}
	}
}

// Noise stops it for 3% of the time, in spells of 10 to 80 ms.
func Noise(random *rand.Rand) iter.Seq[Spell] {
	return randomSpells(random, 3, 10*time.Millisecond, 80*time.Millisecond)
}

// Starvation stops it for three quarters of the time, in spells of 50 to 400 ms.
func Starvation(random *rand.Rand) iter.Seq[Spell] {
	return randomSpells(random, 75, 50*time.Millisecond, 400*time.Millisecond)
}

// randomSpells gives each spell a stretch of time of which it is the given percentage, and a random place in that stretch.
// So even a short fault has the right share, which independent gaps would give only on average.
func randomSpells(random *rand.Rand, percent int, shortest, longest time.Duration) iter.Seq[Spell] {
	upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most) + 1)) }
	return func(yield func(Spell) bool) {
		for from := time.Duration(0); ; {
			length := shortest + upTo(longest-shortest)
			stretch := length * 100 / time.Duration(percent)
			if !yield(Spell{At: from + upTo(stretch-length), For: length}) {
				return
			}
			from += stretch
		}
	}
}

// Suffer stops the replica for each spell, counted from now, until ctx ends. It leaves the replica running.
func (r *Replica) Suffer(ctx context.Context, spells iter.Seq[Spell]) {
	began := time.Now()
	for s := range spells {
		if clock.Wait(ctx, s.At-time.Since(began)) != nil {
			return
		}
		r.Pause()
		clock.Wait(ctx, s.For)
		r.Resume()
	}
}
