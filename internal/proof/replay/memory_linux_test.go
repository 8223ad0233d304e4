package replay

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"iter"
	"runtime/debug"
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/release"
)

var savingCalls = flag.Float64("saving", 0.18, "calls for each account while one snapshot is written; the default is 30 s of 600,000 a second on 100 million")

// BenchmarkMemory measures what the state machine holds while snapshots are written back to back, first under
// steady traffic and then through a rewrite. It reads BenchmarkMachine's flags. Snapshots are paced by the calls, not by the clock.
//
//	go test ./internal/proof/replay -run '^$' -bench Memory -benchtime 1x -accounts 100000000 -workers 16 -swept 3
func BenchmarkMemory(b *testing.B) {
	file := workload.File{
		Seed: 21, Accounts: cmp.Or(*accounts, 3_000_000), Clients: 1, Duration: 3600, Rate: []workload.Step{{PerSecond: machineRate}},
		Mix:  workload.Mix{Usage: 68, Charge: 19, Topup: 2, Buy: 1, Transfer: 3, Balance: 7},
		Keys: workload.Keys{Zipf: 0.99, ZipfShare: 0.19, HotAccounts: 1, HotShare: 0.01}, LowBalanceShare: 0.05,
	}
	period := int(*savingCalls * float64(file.Accounts))
	defer debug.SetGCPercent(debug.SetGCPercent(300)) // as a replica does
	for b.Loop() {
		r := &lane{b: b, now: launch, reels: recordReels(b, file, 2*period+reelCalls+int(float64(file.Accounts) / *sweptPerCall))}
		debug.FreeOSMemory()
		traffic := anonymousGiB(b)
		report := func() {
			usage := r.machine.Usage()
			q := usage.Quotas(&r.machine.Catalog().Limits)
			fmt.Printf("         %.2f GiB without the traffic, for %.2f of records and %.2f of receipts; the guard allows a replica %.2f\n",
				anonymousGiB(b)-traffic, float64(usage.Bytes)/(1<<30), float64(usage.ReceiptBytes)/(1<<30), status.MemoryFor(q[0].Used, q[1].Used, q[2].Used)/(1<<30))
		}
		genesis := machine.Genesis{Seed: 1, Voters: voters, Level: release.Highest, Time: launch, Module: module(b, "v1")}
		genesis.Limits = settings.MostQuotasAt(genesis.Level).Limits()
		r.machine = must(machine.New(genesis, machine.Options{Loader: compiler, Workers: *peakWorkers}))(b)
		r.hearers = newHearers(r.machine)
		r.phase("open", func() int { return r.open(file.Population()) })
		report()
		r.phase("saving", func() int { return r.serveSaving(nil, period, func(served int) bool { return served < 2*period }) })
		report()
		r.upgrade("v3")
		step := command.Command{Body: command.Sweep{Records: uint32(*sweptPerCall * float64(*batchCalls))}}
		r.phase("rewrite", func() int {
			return r.serveSaving(step.Append(nil), period, func(int) bool { return r.machine.Catalog().Migration != nil })
		})
		report()
		r.hearers.window.Close()
		r.machine.Close()
	}
	b.ReportMetric(0, "ns/op")
}

// serveSaving is serve, while a snapshot is written in each period of so many calls.
func (r *lane) serveSaving(step []byte, period int, more func(served int) bool) int {
	next, stop := iter.Pull(r.snapshots)
	defer stop()
	written := 0.0
	return r.serve(step, func(served int) bool {
		for written < float64(served)/float64(period) {
			written, _ = next()
		}
		return more(served)
	})
}

// snapshots writes one after another, and yields how many it has written, with fractions.
func (r *lane) snapshots(yield func(float64) bool) {
	for w := (&savedShare{yield: yield}); !w.stopped; {
		s := r.machine.Snapshot()
		w.size = float64(s.Size())
		_, err := s.WriteTo(w)
		s.Close()
		if !w.stopped {
			check(r.b, err)
		}
	}
}

type savedShare struct {
	yield         func(float64) bool
	size, written float64
	stopped       bool
}

func (w *savedShare) Write(b []byte) (int, error) {
	w.written += float64(len(b)) / w.size
	if w.stopped = w.stopped || !w.yield(w.written); w.stopped {
		return 0, io.ErrClosedPipe
	}
	return len(b), nil
}
