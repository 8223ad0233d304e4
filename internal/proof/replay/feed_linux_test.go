package replay

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/apply"
	"example.com/rulebook/internal/replica/recent"
	"example.com/rulebook/internal/replica/wire"
)

// BenchmarkFeed applies the headline's commands until a replica's window has filled. It reports how many commands that
// took, what the window adds to each on the machine lane, and how fast one goroutine then turns them into lines of JSON.
// Two machines run the same batches in turn, one without a window, so that both meet the same noise.
//
//	go test ./internal/proof/replay -run '^$' -bench Feed -benchtime 1x -accounts 500000
func BenchmarkFeed(b *testing.B) {
	file := must(workload.Read("../../../workloads/rewrite-5m.json"))(b)
	if file.Duration = 3600; *accounts > 0 {
		file.Accounts = *accounts
	}
	state := warmState(b, file)
	for b.Loop() {
		var rigs [2]*rig
		for i := range rigs {
			rigs[i] = &rig{b: b, population: file.Population(), life: shortLife}
			rigs[i].machine = must(machine.Restore(bytes.NewReader(state), machine.Options{Loader: compiler, Workers: 4}))(b)
			defer rigs[i].machine.Close()
			rigs[i].now = rigs[i].machine.Time()
			rigs[i].upgrade("v3")
			rigs[i].sweep()
		}
		r, window := rigs[0], recent.New(replica.DefaultSizes().Feed)
		defer window.Close()
		first := r.machine.Index()
		window.Load(recent.Place{Batch: 1, Index: first}, recent.Place{})
		listeners := [2]machine.Listener{apply.NewResults(new(wire.Batch), nil, window, nil), nil}
		const calls = 960
		var with, added []time.Duration
		for c := range file.Commands() {
			if r.addCall(r.population.Args(c.Op)); len(r.batch) < calls {
				continue
			}
			var took [2]time.Duration
			for turn := range 2 {
				i, began := (turn+len(with))%2, time.Now()
				check(b, rigs[i].machine.ApplyAll([]machine.Batch{{Time: r.now, Commands: r.batch, Listener: listeners[i]}}))
				rigs[i].machine.Settle(rigs[i].machine.Index())
				took[i] = time.Since(began)
			}
			with, added = append(with, took[0]), append(added, took[0]-took[1])
			r.batch, r.text, r.now = r.batch[:0], r.text[:0], r.now+spacing(calls)
			if window.Publish(r.machine.Index()); window.Oldest() > first {
				break
			}
		}
		median := func(list []time.Duration) float64 {
			return float64(slices.Sorted(slices.Values(list))[len(list)/2]) / calls
		}
		held := float64(r.machine.Index() - window.Oldest())
		b.ReportMetric(held, "commands-held")
		b.ReportMetric(median(with), "ns/command")
		b.ReportMetric(median(added), "ns-added")

		var text []byte
		began := cpuTime()
		for c := (recent.Cursor{Window: window, After: window.Oldest()}); c.After < r.machine.Index(); {
			check(b, c.Read(r.machine.Index(), r.machine.Catalog(), func(w *feed.Write) bool {
				text, _ = w.AppendLine(text[:0], false)
				return true
			}))
		}
		b.ReportMetric(held/(cpuTime()-began).Seconds(), "read/s")
		b.ReportMetric(0, "ns/op")
	}
}
