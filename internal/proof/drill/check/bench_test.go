package check

import (
	"flag"
	"runtime"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/proof/drill/history"
	"example.com/rulebook/internal/proof/drill/workload"
)

var benchWorkload = flag.String("workload", "national", "whose commands BenchmarkModel runs")

// BenchmarkModel takes a whole workload through the model on every core, with a rewrite, and reports the memory that it then holds.
// There is no cluster, so there are no answers to read or compare.
func BenchmarkModel(b *testing.B) {
	file, err := workload.Read("../../../../workloads/" + *benchWorkload + ".json")
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		run := &Run{People: file.Population(), Versions: []Version{{Rules: model.Version{Number: 1}}}}
		p := newReplayer(run, new(Violations))
		add := func(op workload.Op, at time.Duration) {
			p.add(step{op, history.Receipt{Fate: history.Failed, Version: 1, Time: epoch.Add(at).UnixNano()}, true})
		}
		for op := range run.People.Provision() {
			add(op, 0)
		}
		p.flush()
		commands := 0
		for c := range file.Commands() {
			if c.Due > file.Duration.Duration()/8 && p.ledger.Version().Number == 1 {
				p.take(turn{version: &Version{Rules: model.Version{Number: 3}, Time: epoch.Add(c.Due)}})
			}
			add(c.Op, c.Due)
			commands++
		}
		p.flush()
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(commands), "commands")
		b.ReportMetric(float64(memory.HeapAlloc)/float64(p.ledger.Len()), "B/account")
	}
}
