package replay

import (
	"bytes"
	"flag"
	"fmt"
	"iter"
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/proof/drill/workload"
)

var (
	catchingUp = flag.Bool("catching-up", false, "BenchmarkWorkers applies batches as a replica that is behind does")
	grain      = flag.Int("grain", 0, "BenchmarkWorkers' Options.Grain")
)

// keyLaws are the ways in which BenchmarkWorkers chooses accounts.
var keyLaws = []struct {
	name string
	keys workload.Keys
}{
	{"uniform", workload.Keys{}},
	{"standard", workload.Keys{Zipf: 0.99, ZipfShare: 0.5, HotAccounts: 1, HotShare: 0.02}},
	{"hot", workload.Keys{Zipf: 0.99, ZipfShare: 0.5, HotAccounts: 1, HotShare: 0.3}},
}

// BenchmarkWorkers compares numbers of workers, on batches that come a millisecond apart. With a sweep,
// one record is swept for each command. It reports the wall time inside the machine and the whole
// process's CPU time, for each command. Give it six cores:
//
//	taskset -c 1-6 go test ./internal/proof/replay -run '^$' -bench Workers -benchtime 1x
func BenchmarkWorkers(b *testing.B) {
	file := must(workload.Read("../../../workloads/rewrite-5m.json"))(b)
	file.Accounts, file.Duration = 3_000_000, 3600
	if *accounts > 0 {
		file.Accounts = *accounts
	}
	state := warmState(b, file)
	for _, workers := range []int{1, 2, 4, 6} {
		b.Run(fmt.Sprint("workers=", workers), func(b *testing.B) {
			r := &rig{b: b, population: file.Population(), life: shortLife}
			began := time.Now()
			r.machine = must(machine.Restore(bytes.NewReader(state), machine.Options{Loader: compiler, Workers: workers, Grain: *grain}))(b)
			defer r.machine.Close()
			b.Logf("restored %d MB in %v", len(state)>>20, time.Since(began))
			r.now = r.machine.Time()
			b.Run("plain", func(b *testing.B) { r.compare(b, *file, false) })
			r.upgrade("v3")
			b.Run("sweep", func(b *testing.B) { r.compare(b, *file, true) })
		})
	}
}

// shortLife lets receipts expire as fast as they come, without a minute's wait.
const shortLife = 10 * time.Second

func warmState(b *testing.B, file *workload.File) []byte {
	next, stop := iter.Pull(file.Commands())
	defer stop()
	r := &rig{b: b, population: file.Population(), next: next, now: launch, life: shortLife}
	r.machine = must(machine.New(machine.Genesis{Seed: 1, Voters: voters, Time: launch, Module: module(b, "v1")}, machine.Options{Loader: compiler}))(b)
	defer r.machine.Close()
	r.provision()
	r.serve(shortLife + time.Second)
	snapshot := r.machine.Snapshot()
	defer snapshot.Close()
	var state bytes.Buffer
	must(snapshot.WriteTo(&state))(b)
	return state.Bytes()
}

func (r *rig) compare(b *testing.B, file workload.File, sweep bool) {
	for _, law := range keyLaws {
		for _, size := range []int{60, 120, 250, 500} {
			b.Run(fmt.Sprintf("%s/batch=%d", law.name, size), func(b *testing.B) {
				file.Keys, file.Seed = law.keys, file.Seed+1
				for b.Loop() {
					r.measure(b, r.batches(&file, size, sweep), size)
				}
			})
		}
	}
}

// batches makes up the batches of one measurement. Like a leader, it puts a sweep step in every other.
func (r *rig) batches(file *workload.File, size int, sweep bool) (batches [][][]byte) {
	const commands = 60_000
	began := r.now
	defer func() { r.now = began }()
	for c := range file.Commands() {
		if r.addCall(r.population.Args(c.Op)); len(r.batch) < size {
			continue
		}
		if sweep && len(batches)%2 == 0 {
			r.add(&command.Command{Body: command.Sweep{Records: uint32(2 * size)}})
			r.batch = slices.Insert(r.batch[:size], size/3, r.batch[size])
		}
		batches, r.batch, r.text = append(batches, r.batch), nil, nil
		if r.now += spacing(size); len(batches)*size >= commands {
			break
		}
	}
	return batches
}

// spacing is the logged time between batches. It keeps the number of receipts as the warm state has it.
func spacing(size int) int64 { return int64(size) * int64(time.Second) / 60_000 }

// jobCommands is about what a replica that is behind hands its machine at once.
const jobCommands = 1000

func (r *rig) measure(b *testing.B, batches [][][]byte, size int) {
	r.busy = 0
	began, cpu := time.Now(), cpuTime()
	for i := 0; i < len(batches); {
		if !*catchingUp {
			time.Sleep(time.Duration(i)*time.Millisecond - time.Since(began))
		}
		var job []machine.Batch
		for ; i < len(batches) && (job == nil || *catchingUp && len(job)*size < jobCommands); i++ {
			job = append(job, machine.Batch{Time: r.now, Commands: batches[i]})
			r.now += spacing(size)
		}
		start := time.Now()
		check(b, r.machine.ApplyAll(job))
		r.machine.Settle(r.machine.Index())
		r.busy += time.Since(start)
	}
	commands := float64(len(batches) * size)
	b.ReportMetric(r.busy.Seconds()*1e6/commands, "wall-µs")
	b.ReportMetric((cpuTime()-cpu).Seconds()*1e6/commands, "cpu-µs")
	b.ReportMetric(0, "ns/op")
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
