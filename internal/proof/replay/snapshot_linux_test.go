package replay

import (
	"bufio"
	"cmp"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/node/storage"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/consensus"
)

var keptReceipts = flag.Uint64("receipts", 0, "how many BenchmarkSnapshot's state keeps")

// BenchmarkSnapshot takes Lanterna's accounts to a disk and back, with no pace, and prints each step's
// wall time and processor time. With -folder it keeps the state there as a backup, and starts from that the next time.
//
//	go test ./internal/proof/replay -run '^$' -bench Snapshot -benchtime 1x -accounts 5000000 -receipts 5000000
func BenchmarkSnapshot(b *testing.B) {
	for b.Loop() {
		m, dir, id := stateToSave(b), b.TempDir(), storage.Identity{Cluster: "bench", Replica: "a1"}
		digest := m.Digest()
		fmt.Printf("%d records in %d MB, %d receipts in %d MB\n", m.Usage().Records, m.Usage().Bytes/1e6, m.Usage().Receipts, m.Usage().ReceiptBytes/1e6)
		var view *machine.Snapshot
		timed("begin", func() { view = m.Snapshot() })
		timed("encode", func() { check(b, storage.WriteSnapshotFile(io.Discard, metaOf(m), view)) })
		view.Close()
		view = m.Snapshot()
		timed("save", func() { check(b, storage.Create(vfs.Default, dir, id, metaOf(m), view)) })
		view.Close()
		m.Close()

		disk := must(storage.Open(vfs.Default, dir, id, slog.New(slog.DiscardHandler)))(b)
		saved, _ := disk.LatestSnapshot()
		fmt.Printf("a file of %d MB\n", saved.Size/1e6)
		state := must(disk.ReadSnapshot(saved))(b)
		timed("load", func() { m = must(machine.Restore(state, snapshotOptions()))(b) })
		if state.Close(); m.Digest() != digest {
			b.Fatalf("it loaded the digest %v, and saved %v", m.Digest(), digest)
		}
		m.Close()
		state = must(disk.ReadSnapshot(saved))(b)
		timed("check", func() {
			listing := must(machine.OpenListing(state))(b)
			defer listing.Close()
			check(b, listing.Read(func([]table.Record) error { return nil }))
		})
		state.Close()
		check(b, disk.Close())
	}
	b.ReportMetric(0, "ns/op")
}

func snapshotOptions() machine.Options {
	return machine.Options{Loader: compiler, Workers: *peakWorkers}
}

func timed(name string, step func()) {
	began, cpu := time.Now(), cpuTime()
	step()
	fmt.Printf("%-7s %7.3f s %7.2f cpu-s\n", name, time.Since(began).Seconds(), (cpuTime() - cpu).Seconds())
}

func metaOf(m *machine.Machine) consensus.SnapshotMeta {
	return consensus.SnapshotMeta{Position: consensus.Position{Term: 1, Index: 1}, Decided: 1, Command: m.Index(), Level: m.Catalog().Level, Version: 1}
}

func stateToSave(b *testing.B) *machine.Machine {
	file := must(workload.Read("../../../workloads/peak-30m.json"))(b)
	file.Accounts, file.Duration = cmp.Or(*accounts, 1_000_000), 3600
	if *peakFolder == "" {
		return openAndServe(b, file)
	}
	backup := must(os.Open(cached(b, fmt.Sprintf("%d-%d.backup", file.Accounts, *keptReceipts), func(w *bufio.Writer) {
		m := openAndServe(b, file)
		defer m.Close()
		view := m.Snapshot()
		defer view.Close()
		check(b, storage.WriteSnapshotFile(w, metaOf(m), view))
	})))(b)
	defer backup.Close()
	_, state, err := storage.ReadSnapshotFile(backup)
	check(b, err)
	return must(machine.Restore(state, snapshotOptions()))(b)
}

// openAndServe opens the accounts, and then serves until the state keeps enough receipts.
func openAndServe(b *testing.B, file *workload.File) *machine.Machine {
	r := &rig{b: b, population: file.Population(), now: launch, life: time.Second}
	genesis := machine.Genesis{Seed: 1, Voters: voters, Time: launch, Module: module(b, "v1"), Level: release.Highest}
	genesis.Limits.StateBytes = int64(file.Accounts) * 450
	r.machine = must(machine.New(genesis, snapshotOptions()))(b)
	for op := range r.population.Provision() {
		if r.addCall(r.population.Args(op)); len(r.batch) == 256 {
			r.flush()
			r.now += int64(time.Second)
		}
	}
	r.flush()
	r.life = time.Minute
	for c := range file.Commands() {
		if r.addCall(r.population.Args(c.Op)); len(r.batch) < 4000 {
			continue
		}
		r.flush()
		if r.now += int64(time.Millisecond); r.machine.Usage().Receipts >= *keptReceipts {
			break
		}
	}
	return r.machine
}
