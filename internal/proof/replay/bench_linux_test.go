package replay

import (
	"encoding/binary"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/proof/drill/workload"
)

var accounts = flag.Int("accounts", 0, "for BenchmarkRewrite5m, instead of the workload's")

// BenchmarkRewrite5m puts the accounts and the traffic of rewrite-5m.json through one machine: a batch
// each millisecond, and an id on each write, whose receipt is kept for a minute. It times only the
// machine. Run it on one core:
//
//	taskset -c 1 go test ./internal/proof/replay -run '^$' -bench Rewrite5m
func BenchmarkRewrite5m(b *testing.B) {
	file := must(workload.Read("../../../workloads/rewrite-5m.json"))(b)
	if *accounts > 0 {
		file.Accounts = *accounts
	}
	for b.Loop() {
		next, stop := iter.Pull(file.Commands())
		r := &rig{b: b, population: file.Population(), next: next, now: launch, life: time.Minute}
		r.machine = must(machine.New(machine.Genesis{Seed: 1, Voters: voters, Time: launch, Module: module(b, "v1")}, machine.Options{Loader: compiler}))(b)

		r.report("provisioned", r.provision)
		b.ReportMetric(r.memoryRatio(), "memory/records")
		r.serve(65 * time.Second) // until receipts expire as fast as they come
		b.ReportMetric(r.memoryRatio(), "memory/records-with-receipts")
		r.report("v1-command", func() int { return r.serve(15 * time.Second) })
		r.upgrade("v3")
		r.report("v3-conversion", r.sweep)
		r.report("v3-command", func() int { return r.serve(15 * time.Second) })
		r.upgrade("v5")
		r.report("v5-conversion", r.sweep)
		b.ReportMetric(r.memoryRatio(), "memory/records-at-end")
		b.Logf("%+v; outcomes, from ok on: %v", r.machine.Usage(), r.outcomes)
		r.machine.Close()
		stop()
	}
	b.ReportMetric(0, "ns/op")
}

type rig struct {
	b          *testing.B
	machine    *machine.Machine
	population workload.Population
	next       func() (workload.Command, bool)
	now        int64
	life       time.Duration // of a receipt
	batch      [][]byte
	text, args []byte // of the batch, and of one call; reused, so that the rig's garbage stays small
	busy       time.Duration
	outcomes   [machine.Expired + 1]int
}

// report runs a phase, which returns how many things it did, and reports the machine's time for each.
func (r *rig) report(thing string, phase func() int) {
	r.busy = 0
	count := phase()
	r.b.ReportMetric(r.busy.Seconds()*1e6/float64(count), "µs/"+thing)
}

// memoryRatio is the whole process's resident memory over the bytes of the records, without their keys.
func (r *rig) memoryRatio() float64 {
	var size, resident int
	must(fmt.Sscan(string(must(os.ReadFile("/proc/self/statm"))(r.b)), &size, &resident))(r.b)
	usage := r.machine.Usage()
	keys := usage.Records * uint64(len(r.population.Name(0)))
	return float64(resident*os.Getpagesize()) / float64(usage.Bytes-keys)
}

func (r *rig) add(c *command.Command) {
	start := len(r.text)
	r.text = c.Append(r.text)
	r.batch = append(r.batch, r.text[start:])
}

func (r *rig) addCall(args model.Args) {
	m := method(r.machine.Catalog().Active().Description, args.Method())
	var err error
	if r.args, err = m.Args.Marshal(r.args[:0], args); err != nil {
		r.b.Fatal(err)
	}
	c := command.Command{Body: command.Call{Method: m.Name, Args: r.args}}
	if !m.ReadOnly {
		binary.LittleEndian.PutUint64(c.ID[:], rand.Uint64())
		binary.LittleEndian.PutUint64(c.ID[8:], rand.Uint64())
		c.Deadline = r.now + int64(r.life)
	}
	r.add(&c)
}

func (r *rig) flush() {
	start := time.Now()
	err := r.machine.Apply(r.now, r.batch, func(_ int, receipt *machine.Receipt) {
		if r.outcomes[receipt.Outcome]++; receipt.Outcome > machine.Declined {
			r.b.Fatalf("%+v", *receipt)
		}
	})
	r.machine.Settle(r.machine.Index())
	r.busy += time.Since(start)
	if err != nil {
		r.b.Fatal(err)
	}
	r.batch, r.text = r.batch[:0], r.text[:0]
}

func (r *rig) provision() int {
	for op := range r.population.Provision() {
		r.addCall(r.population.Args(op))
		r.flush()
	}
	return int(r.population.Accounts)
}

// serve applies the next stretch of the workload.
func (r *rig) serve(length time.Duration) (commands int) {
	for end := r.now + int64(length); r.now < end; commands++ {
		c, ok := r.next()
		if !ok {
			r.b.Fatal("the workload ended too soon")
		}
		r.addCall(r.population.Args(c.Op))
		if due := launch + int64(c.Due); due >= r.now+int64(time.Millisecond) {
			r.now = due
			r.flush()
		}
	}
	return commands
}

func (r *rig) upgrade(label string) {
	program(r.b, label)
	for _, c := range upgradeCommands(module(r.b, label), r.machine.Catalog().Active().Number) {
		r.add(&c)
		r.flush()
	}
}

func (r *rig) sweep() int {
	records := r.machine.Usage().Unconverted
	for r.machine.Catalog().Migration != nil {
		r.add(&command.Command{Body: command.Sweep{Records: 256}})
		r.flush()
	}
	return int(records)
}
