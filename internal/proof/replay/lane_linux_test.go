package replay

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/proof/drill/workload"
)

// BenchmarkLane has the machine of an 8-core replica take a batch every 2 ms for a few seconds, in the middle of a
// rewrite, with and without a snapshot being written. It reports the share of the time that the machine's goroutine
// was busy, the cores that the process used, and the p99 of the wait from when a batch was due until it was applied.
//
//	taskset -c 1-8 go test ./internal/proof/replay -run '^$' -bench Lane -benchtime 1x -accounts 10000000
func BenchmarkLane(b *testing.B) {
	file := must(workload.Read("../../../workloads/rewrite-5m.json"))(b)
	if file.Duration = 3600; *accounts > 0 {
		file.Accounts = *accounts
	}
	state := warmState(b, file)
	for _, load := range []struct{ commands, records int }{{60, 125}, {60, 500}, {250, 0}, {250, 500}, {500, 0}, {500, 500}} {
		for _, snapshot := range []bool{false, true} {
			b.Run(fmt.Sprintf("commands=%dk/records=%dk/snapshot=%v", load.commands, load.records, snapshot), func(b *testing.B) {
				for b.Loop() {
					r := &rig{b: b, population: file.Population(), life: shortLife}
					r.machine = must(machine.Restore(bytes.NewReader(state), machine.Options{Loader: compiler, Workers: 4, Grain: *grain}))(b)
					if r.now = r.machine.Time(); load.records > 0 {
						r.upgrade("v3")
					}
					r.keepUp(r.steady(file, 2*load.commands, 2*load.records), snapshot)
					r.machine.Close()
				}
			})
		}
	}
}

const (
	laneGap     = 2 * time.Millisecond
	laneBatches = 2000
)

// steady makes up batches of some calls, with a sweep step among them.
func (r *rig) steady(file *workload.File, calls, records int) (batches []machine.Batch) {
	for c := range file.Commands() {
		if r.addCall(r.population.Args(c.Op)); len(r.batch) < calls {
			continue
		}
		if records > 0 {
			r.add(&command.Command{Body: command.Sweep{Records: uint32(records)}})
			r.batch = slices.Insert(r.batch[:calls], calls/2, r.batch[calls])
		}
		batches, r.batch, r.text = append(batches, machine.Batch{Time: r.now, Commands: r.batch}), nil, nil
		if r.now += spacing(calls); len(batches) == laneBatches {
			break
		}
	}
	return batches
}

// keepUp applies each batch when it is due, or with those before it if the machine is behind.
func (r *rig) keepUp(batches []machine.Batch, snapshot bool) {
	if snapshot {
		s, disk := r.machine.Snapshot(), &slowDisk{began: time.Now(), full: make(chan struct{})}
		defer s.Close()
		defer close(disk.full)
		go s.WriteTo(disk)
	}
	r.busy = 0
	var waits []time.Duration
	began, cpu := time.Now(), cpuTime()
	due := func(i int) time.Time { return began.Add(time.Duration(i) * laneGap) }
	for first := 0; first < len(batches); first = len(waits) {
		time.Sleep(time.Until(due(first)))
		start, end := time.Now(), first+1
		for end < len(batches) && due(end).Before(start) && (end-first)*len(batches[first].Commands) < jobCommands {
			end++
		}
		check(r.b, r.machine.ApplyAll(batches[first:end]))
		r.machine.Settle(r.machine.Index() - uint64(5*len(batches[first].Commands))) // as if a release took 10 ms
		r.busy += time.Since(start)
		for i := first; i < end; i++ {
			waits = append(waits, time.Since(due(i)))
		}
	}
	waits = waits[laneBatches/8:] // the first make the instances, which a replica has ready
	slices.Sort(waits)
	planned := (laneBatches * laneGap).Seconds()
	r.b.ReportMetric(100*r.busy.Seconds()/planned, "busy-%")
	r.b.ReportMetric((cpuTime()-cpu).Seconds()/planned, "cores")
	r.b.ReportMetric(waits[len(waits)*99/100].Seconds()*1e3, "p99-ms")
	r.b.ReportMetric(0, "ns/op")
}

// slowDisk takes 200 MB a second, until it is full.
type slowDisk struct {
	began time.Time
	bytes int
	full  chan struct{}
}

func (d *slowDisk) Write(b []byte) (int, error) {
	d.bytes += len(b)
	select {
	case <-d.full:
		return 0, io.ErrShortWrite
	case <-time.After(time.Duration(d.bytes)*time.Second/200e6 - time.Since(d.began)):
		return len(b), nil
	}
}
