package replay

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/schema"
)

// BenchmarkMachine also reads -accounts, -workers, -job, -grain, -rate and -profile.
var (
	batchCalls    = flag.Int("batch", 1000, "calls in a batch; -job says how many the machine gets at once")
	steadyCalls   = flag.Int("steady", 3_000_000, "calls before the rewrite, and as many again to warm up")
	sweptPerCall  = flag.Float64("swept", 1, "records swept for each call, in a step in the middle of every batch; 0 leaves out the rewrite")
	transferShare = flag.Float64("transfers", 0.03, "the share of calls on two accounts")
	hotShare      = flag.Float64("hot", 0.01, "the share of calls on one pooled account")
	newShare      = flag.Float64("new-keys", 0.005, "the share of calls that open an account")
	pingShare     = flag.Float64("pings", 0.005, "the share of pings")
	resendShare   = flag.Float64("resends", 0.001, "the share of writes that come twice")
	keyedShare    = flag.Float64("keyed", 0.1, "the share of writes with a life of five minutes, as over HTTP")
	longProbation = flag.Bool("probation", true, "keep the new version on probation throughout the rewrite")
	formatLevel   = flag.Int("level", release.Highest, "the format level")
	firstRules    = flag.String("from", "v1", "the version of Lanterna to begin with")
	nextRules     = flag.String("to", "v3", "the version that rewrites the records")
)

const (
	machineRate = 300_000 // calls for each second of logged time, whatever the real pace
	machineLife = 8 * time.Second
	reelCalls   = 100_000
)

// BenchmarkMachine measures the state machine alone, with the feed, the rehearsal's memory and the replies that a replica
// adds to it. It opens accounts, serves steady traffic on mostly cold keys, and then serves it through a whole rewrite.
// Each phase ends with the chain and the digest, which depend on the flags that shape the traffic and not on -workers or -job.
//
//	go test ./internal/proof/replay -run '^$' -bench Machine -benchtime 1x -accounts 30000000 -workers 16
func BenchmarkMachine(b *testing.B) {
	others := 99 / (1 - *transferShare)
	file := workload.File{
		Seed: 11, Accounts: cmp.Or(*accounts, 3_000_000), Clients: 1, Duration: 3600, Rate: []workload.Step{{PerSecond: machineRate}},
		Mix:  workload.Mix{Usage: 70, Charge: 19, Topup: 2, Buy: 1, Balance: 7, Transfer: others * *transferShare},
		Keys: workload.Keys{Zipf: 0.99, ZipfShare: 0.2, HotAccounts: 1, HotShare: *hotShare}, LowBalanceShare: 0.05, ResendShare: *resendShare,
	}
	calls := 2**steadyCalls + reelCalls
	if *sweptPerCall > 0 {
		calls += int(float64(file.Accounts) / *sweptPerCall)
	}
	defer debug.SetGCPercent(debug.SetGCPercent(300)) // as a replica does
	program(b, *nextRules)
	for b.Loop() {
		genesis := machine.Genesis{Seed: 1, Voters: voters, Level: *formatLevel, Time: launch, Module: module(b, *firstRules), Limits: settings.Limits{StateBytes: 24 << 30}}
		if *formatLevel > 3 {
			genesis.Limits.StateBytes = 256 << 30
		}
		r := &lane{b: b, now: launch, reels: recordReels(b, file, calls)}
		r.machine = must(machine.New(genesis, machine.Options{Loader: compiler, Workers: *peakWorkers, Grain: *grain}))(b)
		r.hearers = newHearers(r.machine)
		r.phase("open", func() int { return r.open(file.Population()) })
		for _, name := range []string{"warm", "steady"} {
			r.phase(name, func() int { return r.serve(nil, func(served int) bool { return served < *steadyCalls }) })
		}
		if *sweptPerCall > 0 {
			r.upgrade(*nextRules)
			r.phase("rewrite", r.rewrite)
		}
		r.hearers.window.Close()
		r.machine.Close()
	}
	b.ReportMetric(0, "ns/op")
}

// recordReels makes the traffic on all cores, outside the Go heap, where it would make collections rare.
func recordReels(b *testing.B, file workload.File, calls int) [][]byte {
	const mostBytes = 128 // a call, on average
	reels, rules := make([][]byte, calls/reelCalls+1), program(b, "v1").Description()
	memory := must(syscall.Mmap(-1, 0, len(reels)*reelCalls*mostBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON))(b)
	b.Cleanup(func() { syscall.Munmap(memory) })
	var recording sync.WaitGroup
	for first := range runtime.NumCPU() {
		recording.Go(func() {
			for i := first; i < len(reels); i += runtime.NumCPU() {
				reels[i] = recordReel(memory[i*reelCalls*mostBytes:][:0:reelCalls*mostBytes], file, rules, i)
			}
		})
	}
	recording.Wait()
	return reels
}

// recordReel appends reelCalls commands, each after its length. A resend comes up to 2,000 commands after its first copy.
func recordReel(reel []byte, file workload.File, rules *schema.Description, number int) []byte {
	people, random := file.Population(), rand.New(rand.NewPCG(1, uint64(number)))
	resends, written := map[int][]byte{}, 0
	write := func(cmd []byte) {
		for ; cmd != nil && written < reelCalls; cmd = resends[written] {
			reel = append(append(reel, byte(len(cmd))), cmd...)
			written++
		}
	}
	var encoded, args []byte
	file.Seed += 1 + int64(number)
	for c := range file.Commands() {
		if written == reelCalls {
			break
		}
		position := number*reelCalls + written
		if random.Float64() < *newShare {
			c.Op = workload.Op{Kind: workload.Provision, Account: uint32(file.Accounts + position), Amount: 1}
		}
		a := people.Args(c.Op)
		m := method(rules, a.Method())
		args, _ = m.Args.Marshal(args[:0], a) // The machine would refuse bad ones, which ends the benchmark.
		call := command.Command{By: "gateway"}
		if !m.ReadOnly {
			binary.LittleEndian.PutUint64(call.ID[:], random.Uint64())
			binary.LittleEndian.PutUint64(call.ID[8:], random.Uint64())
			call.Deadline = launch + int64(position)*int64(time.Second)/machineRate + int64(machineLife)
			if random.Float64() < *keyedShare {
				call.Life, call.Grace = int64(5*time.Minute), true
			}
		}
		if random.Float64() < *pingShare {
			encoded = (&command.Command{By: "gateway", Body: command.Ping{}}).Append(encoded[:0])
		} else {
			encoded = call.AppendCall(encoded[:0], command.Call{Method: m.Name, Args: args})
		}
		if c.Resend {
			resends[written+1+random.IntN(2000)] = slices.Clone(encoded)
		}
		write(encoded)
	}
	return reel
}

// A lane stands for a replica's machine lane.
type lane struct {
	b       *testing.B
	machine *machine.Machine
	hearers *hearers
	reels   [][]byte
	now     int64
	busy    time.Duration // in the phase so far
}

// phase prints what some work cost for each of the things that it counts.
func (r *lane) phase(name string, work func() int) {
	if *peakProfile != "" {
		check(r.b, pprof.StartCPUProfile(must(os.Create(*peakProfile+name))(r.b)))
		defer pprof.StopCPUProfile()
	}
	began, cpu := time.Now(), cpuTime()
	r.busy = 0
	n := float64(work())
	took, used := time.Since(began).Seconds(), (cpuTime() - cpu).Seconds()
	fmt.Printf("%-8s %5.0f k/s %5.2f cpu-µs %5.2f lane-µs %5.2f cores %5.1f s %5.2f GiB  chain %.8x digest %.16v\n",
		name, n/took/1e3, used*1e6/n, r.busy.Seconds()*1e6/n, used/took, took, anonymousGiB(r.b), r.machine.Chain(), r.machine.Digest())
}

// apply takes one turn, and settles as if a release took five batches.
func (r *lane) apply(job ...machine.Batch) {
	if n := len(r.hearers.ends) - 5; n > 0 {
		r.machine.Settle(r.hearers.ends[n-1])
		r.hearers.ends = slices.Delete(r.hearers.ends, 0, n)
	}
	began := time.Now()
	check(r.b, r.machine.ApplyAll(job))
	r.busy += time.Since(began)
	r.hearers.window.Publish(r.machine.Index())
	if refused := r.hearers.refusal(); refused != nil {
		r.b.Fatalf("%+v", *refused)
	}
}

func (r *lane) open(people workload.Population) int {
	const batch = 256
	var commands [][]byte
	for op := range people.Provision() {
		a := people.Args(op)
		m := method(r.machine.Catalog().Active().Description, a.Method())
		call := command.Call{Method: m.Name, Args: must(m.Args.Marshal(nil, a))(r.b)}
		commands = append(commands, new(command.Command).AppendCall(nil, call))
		if len(commands) == batch {
			r.apply(r.hearers.batch(r.now, commands))
			commands = commands[:0]
		}
	}
	r.apply(r.hearers.batch(r.now, commands))
	return int(r.machine.Usage().Records)
}

func (r *lane) upgrade(label string) {
	terms := protocol.UsualTerms
	if *longProbation {
		terms.Window = math.MaxInt32
	}
	for _, c := range upgradeOnTerms(module(r.b, label), command.Activate{Replaces: 1, Probation: terms}) {
		r.apply(r.hearers.batch(r.now, [][]byte{c.Append(nil)}))
	}
	if r.machine.Catalog().Migration == nil {
		r.b.Fatal("no rewrite began")
	}
}

// rewrite goes on to the end of the reel in which the migration ends, so that it stops at one place for any -job that divides a reel.
func (r *lane) rewrite() int {
	step := command.Command{Body: command.Sweep{Records: uint32(*sweptPerCall * float64(*batchCalls))}}
	return r.serve(step.Append(nil), func(served int) bool {
		return r.machine.Catalog().Migration != nil || served%reelCalls >= max(*peakJob, *batchCalls)
	})
}

// serve returns how many calls it served. Like a leader, it puts any sweep step among a batch's calls.
func (r *lane) serve(step []byte, more func(served int) bool) (served int) {
	job, began := make([]machine.Batch, max(*peakJob / *batchCalls, 1)), time.Now()
	for ; more(served); served += len(job) * *batchCalls {
		for i := range job {
			commands := r.take(job[i].Commands[:0], *batchCalls/2)
			if step != nil {
				commands = append(commands, step)
			}
			r.now += int64(*batchCalls) * int64(time.Second) / machineRate
			job[i] = r.hearers.batch(r.now, r.take(commands, *batchCalls-*batchCalls/2))
		}
		if *peakRate > 0 {
			time.Sleep(time.Duration(float64(served) / *peakRate * float64(time.Second)) - time.Since(began))
		}
		r.apply(job...)
	}
	return served
}

func (r *lane) take(commands [][]byte, n int) [][]byte {
	for range n {
		if len(r.reels[0]) == 0 {
			r.reels = r.reels[1:]
		}
		end := 1 + int(r.reels[0][0])
		commands, r.reels[0] = append(commands, r.reels[0][1:end:end]), r.reels[0][end:]
	}
	return commands
}
