package node

import (
	"math"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica/order"
)

func bundleOf(body command.Body, count int, done func()) order.Bundle {
	b := order.Alone(command.Encode(body), nil)
	b.Count, b.Done = count, func([]machine.Receipt, error) { done() }
	return b
}

func TestEveryAnsweredCallIsAsLikelyToBeTimed(t *testing.T) {
	const calls = 640_000
	w := &world{began: time.Now()}
	for _, c := range []struct {
		body    command.Body
		bundled int
		err     error
		want    float64
	}{
		{command.Call{}, 1, nil, calls / oneCallIn},
		{command.Call{}, 1000, nil, calls / oneCallIn},
		{command.Call{}, 1000, errStopping, 0},
		{command.Ping{}, 1, nil, 0},
	} {
		timed, answered := 0, 0
		var timers stageTimers
		for stage := range timers {
			timers[stage] = prometheus.ObserverFunc(func(float64) { timed++ })
		}
		bundle := bundleOf(c.body, c.bundled, func() { answered += c.bundled })
		for range calls / c.bundled {
			b := bundle
			timers.sample(&b, w)
			b.Done(nil, c.err)
		}
		if timed /= len(timers); answered != calls || math.Abs(float64(timed)-c.want) > c.want/10 {
			t.Errorf("%+v: %d were answered, and %d timed", c, answered, timed)
		}
	}
}

func BenchmarkTimingTheStages(b *testing.B) {
	timers, w := newStageTimers(prometheus.NewRegistry()), &world{began: time.Now()}
	bundle := bundleOf(command.Call{}, 1, func() {})
	for b.Loop() {
		one := bundle
		timers.sample(&one, w)
		one.Done(nil, nil)
	}
}
