package main

import (
	"fmt"
	"math"
	"time"

	"example.com/rulebook/internal/proof/drill/report"
)

// A trial is how a system did at one rate.
type trial struct {
	rate          float64
	p50, p99, max report.Millis
	lag           report.Millis // the generator's p99, which the waits include
	missed        int           // commands that were refused, or never answered
}

func (t trial) String() string {
	return fmt.Sprintf("%s/s, p50 %v, p99 %v, max %v, lag %v, %d missed", report.Count(int(t.rate)), t.p50, t.p99, t.max, t.lag, t.missed)
}

// A rewrite is a change to every record. Its trial covers the commands due while it ran.
type rewrite struct {
	trial
	way  string
	took time.Duration
}

// rewriteAt is how long the load runs before a rewrite starts.
const rewriteAt = 3 * time.Second

// lowestRate is where a search gives up.
const lowestRate = 100

func (c *comparison) sustained(t trial) bool { return t.missed == 0 && time.Duration(t.p99) <= c.Limit }

func (c *comparison) highestListed(try func(rate float64) (trial, error)) (best trial, err error) {
	for _, rate := range c.Rates {
		t, err := try(rate)
		if err != nil {
			return best, err
		}
		if c.sustained(t) && t.rate > best.rate {
			best = t
		}
	}
	return best, nil
}

// highest returns the trial of the highest sustained rate, or a zero one if it found none.
// It doubles or halves a guess until the limit lies between two rates, and then closes in.
func (c *comparison) highest(guess float64, try func(rate float64) (trial, error)) (best trial, err error) {
	if len(c.Rates) > 0 {
		return c.highestListed(try)
	}
	tooHigh := math.Inf(1)
	for rate, refined := guess, 0; rate >= lowestRate; {
		t, err := try(rate)
		if err != nil {
			return best, err
		}
		if c.sustained(t) {
			best = t
		} else {
			tooHigh = rate
		}
		switch {
		case best.rate == 0:
			rate /= 2
		case math.IsInf(tooHigh, 1):
			rate *= 2
		case refined == c.Refine:
			return best, nil
		default:
			rate = math.Round(math.Sqrt(best.rate*tooHigh)/100) * 100
			refined++
		}
	}
	return best, nil
}
