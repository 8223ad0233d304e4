package rerate

import (
	"cmp"
	"errors"
	"math/big"
	"slices"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
)

// One command may run several of a key's timers. A wrong one can then open a gap that the next pays out, so they are followed one at a time.

// turns returns a pair as it stood before and after each of its timers.
// It returns nil unless there were several, which the replaced rules may have run, and which came at the same times in both courses.
func (g *gauge) turns(from, to pair, until lifecycle.Instant) []pair {
	c := g.course
	if from.would.Key == nil || from.actual.Key == nil || c.heard.AwaitsPass(from.would.Layout) || c.heard.AwaitsPass(from.actual.Layout) ||
		!c.replaced && !c.awaitsReplacedSteps(from.actual) {
		return nil
	}
	actual, times := g.stages(real, from.actual, to.actual, until, -1)
	if len(actual) < 2 {
		return nil
	}
	would, otherTimes := g.stages(other, from.would, to.would, until, -1)
	if last := len(actual) - 1; !slices.Equal(times, otherTimes) || !same(actual[last], to.actual) || !same(would[last], to.would) {
		return nil
	}
	turns := []pair{from}
	for i := range actual {
		turns = append(turns, pair{would[i], actual[i]})
	}
	return turns
}

// traceTurns notes what has left a key in all its turns.
func (g *gauge) traceTurns(st *state, turns []pair, until lifecycle.Instant, cause func() string) {
	var sum *big.Int
	for i, from := range turns[:len(turns)-1] {
		onReal := func() table.Record {
			if next, _ := g.stages(other, from.actual, table.Record{}, until, 1); next != nil {
				return next[0]
			}
			return from.actual
		}
		if lost := g.loss(st, from, turns[i+1], onReal, cause); lost != nil {
			sum = lost.Add(lost, cmp.Or(sum, new(big.Int)))
		}
	}
	if sum != nil {
		st.lose(sum, cause())
	}
}

var errEnoughStages = errors.New("no more steps are wanted")

// stages returns what each step leaves on the way from one entry to another, and its time. It stops after most of them, unless that is negative.
func (g *gauge) stages(course int, from, to table.Record, until lifecycle.Instant, most int) (left []table.Record, times []int64) {
	image := machine.Image{Key: from.Key, Before: from, After: to, Wrote: true}
	err := g.settlers[course].Steps(&image, until.Time, func(stage *machine.Stage) error {
		if left, times = append(left, g.holdRecord(from.Key, stage.Record)), append(times, stage.Step.Time); len(left) == most {
			return errEnoughStages
		}
		return nil
	})
	if err != errEnoughStages {
		g.err = cmp.Or(g.err, err)
	}
	return left, times
}
