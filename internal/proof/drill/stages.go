package drill

import (
	"maps"
	"math"
	"slices"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/figures"
	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/drill/watch"
)

// stageNames are the labels of rulebook_stage_seconds, in the order in which a call passes them.
var stageNames = []string{"admit", "gather", "order", "queue", "execute", "attest"}

// addStages gives each window the waits of the calls that the voters timed in it.
func addStages(windows []report.Window, readings [][]reading, voters []client.Replica) {
	for i := range min(len(windows), len(readings)-1) {
		for _, name := range stageNames {
			if stage, timed := stageBetween(name, readings[i], readings[i+1], voters); timed {
				windows[i].Stages = append(windows[i].Stages, stage)
			}
		}
	}
}

// stageBetween leaves out a voter that missed either reading, or whose counts began again.
func stageBetween(name string, from, to []reading, voters []client.Replica) (stage report.Stage, timed bool) {
	all := watch.Histogram{Within: map[float64]int{}}
	stage.Name = name
	for i, voter := range voters {
		before, after := from[i].metrics, to[i].metrics
		a, b := before.Stages[name], after.Stages[name]
		if before.Started != after.Started || b.Count <= a.Count {
			continue
		}
		if own := meanOf(b.Seconds-a.Seconds, b.Count-a.Count); own >= stage.SlowestMean {
			stage.Slowest, stage.SlowestMean = voter.Name, own
		}
		all.Count, all.Seconds = all.Count+b.Count-a.Count, all.Seconds+b.Seconds-a.Seconds
		for bound, count := range b.Within {
			all.Within[bound] += count - a.Within[bound]
		}
	}
	if all.Count == 0 {
		return stage, false
	}
	stage.Mean, stage.P99Within = meanOf(all.Seconds, all.Count), p99Within(all)
	return stage, true
}

func meanOf(seconds float64, count int) report.Millis {
	return report.Millis(math.Round(seconds / float64(count) * float64(time.Second)))
}

// p99Within returns the lowest bound of a bucket that holds 99% of the waits.
func p99Within(h watch.Histogram) report.Millis {
	for _, bound := range slices.Sorted(maps.Keys(h.Within)) {
		if 100*h.Within[bound] >= 99*h.Count && !math.IsInf(bound, 1) {
			return meanOf(bound, 1)
		}
	}
	return report.Millis(figures.Forever)
}
