package node

import (
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica/order"
)

// oneCallIn so many is timed by stage. The others cost their bundle one random number.
const oneCallIn = 64

// stageBounds are closest among the round trips between sites, which two of the stages include.
var stageBounds = []float64{
	0.00025, 0.0005, 0.001, 0.002, 0.003, 0.004, 0.006, 0.008, 0.012, 0.016, 0.02, 0.024, 0.028, 0.032, 0.04, 0.05, 0.07, 0.1, 0.2, 0.5, 1,
}

// stageTimers tell where calls wait.
type stageTimers [order.Stages]prometheus.Observer

func newStageTimers(registry *prometheus.Registry) (timers stageTimers) {
	all := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "rulebook_stage_seconds", Help: "The parts of a call's wait here, for a random one in 64 of the calls.",
		Buckets: stageBounds,
	}, []string{"stage"})
	registry.MustRegister(all)
	for stage, name := range order.StageNames {
		timers[stage] = all.WithLabelValues(name)
	}
	return timers
}

// sample may give a bundle of calls a timeline. It samples calls and not bundles, since those are largest when waits are longest.
func (timers *stageTimers) sample(b *order.Bundle, w *world) {
	samples := (b.Count + rand.IntN(oneCallIn)) / oneCallIn
	if samples == 0 || command.KindOf(b.First()) != command.KindCall {
		return
	}
	timeline, done := &order.Timeline{Arrived: w.Elapsed()}, b.Done
	b.Timeline, b.Done = timeline, func(receipts []machine.Receipt, err error) {
		if err == nil {
			timers.observe(timeline.Waits(w.Elapsed()), samples)
		}
		done(receipts, err)
	}
}

func (timers *stageTimers) observe(waits [order.Stages]time.Duration, samples int) {
	for stage, wait := range waits {
		for range samples {
			timers[stage].Observe(wait.Seconds())
		}
	}
}
