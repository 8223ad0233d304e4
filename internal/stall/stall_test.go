package stall

import (
	"slices"
	"testing"
	"time"
)

func TestShortStallsAddUpUnlessTheProcessRunsBetweenThem(t *testing.T) {
	short, running := []time.Duration{Long * 2 / 3}, slices.Repeat([]time.Duration{tick}, int(Long/tick))
	for name, c := range map[string]struct {
		gaps []time.Duration
		want bool
	}{
		"running":           {slices.Concat(running, running), false},
		"one long":          {slices.Concat([]time.Duration{Long}, running), true},
		"two short at once": {slices.Concat(short, running[:1], short), true},
		"two short apart":   {slices.Concat(short, running, short), false},
	} {
		now := time.Now()
		w := Watch{awakeAt: now}
		for _, gap := range c.gaps {
			now = now.Add(gap)
			w.awake(now)
		}
		if got := !w.endedAt.IsZero(); got != c.want {
			t.Errorf("%s: stalled is %v", name, got)
		}
	}
}
