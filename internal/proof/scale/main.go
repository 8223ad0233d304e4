// Scale is a throwaway prototype. It measures where one state machine ends (grow, cores, dirty, model),
// and runs one log on several executor processes (group, executor) beside today's machine (local).
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/pages"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

var (
	accounts  = flag.Int("accounts", 30e6, "")
	workers   = flag.Int("workers", 8, "goroutines of a machine, or executors of a group")
	moduleDir = flag.String("modules", "modules", "holds v1.wasm and v3.wasm")
	dir       = flag.String("dir", ".", "for data")
	thin      = flag.Bool("thin", false, "Options.Thin, and no memory for rehearsals")
	quota     = flag.Int64("quota-gib", 60, "of the records")
	firstMiB  = flag.Int("first-mib", 0, "the address at which the table's memory begins")
	profile   = flag.String("profile", "", "prefix of CPU profiles")
)

const launch = 1_800_000_000e9

func main() {
	flag.CommandLine.Parse(os.Args[2:])
	table.FirstAddress = pages.Addr(*firstMiB) << 20
	debug.SetGCPercent(300)
	modes[os.Args[1]]()
}

var modes = map[string]func(){}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T { check(err); return v }

type loader struct {
	sync.Mutex
	programs map[protocol.Hash]*sandbox.Program
}

var compiler = &loader{programs: map[protocol.Hash]*sandbox.Program{}}

func (l *loader) Load(h protocol.Hash, wasm []byte) (*sandbox.Program, error) {
	l.Lock()
	defer l.Unlock()
	if l.programs[h] == nil {
		l.programs[h] = must(sandbox.Load(wasm, sandbox.Options{}))
	}
	return l.programs[h], nil
}

func module(v string) []byte { return must(os.ReadFile(filepath.Join(*moduleDir, v+".wasm"))) }

func program(v string) *sandbox.Program {
	wasm := module(v)
	return must(compiler.Load(protocol.HashOf(wasm), wasm))
}

func newMachine(workers int) *machine.Machine {
	g := machine.Genesis{Seed: 1, Voters: 3, Level: release.Mended, Time: launch, Module: module("v1"),
		Limits: machine.Limits{StateBytes: *quota << 30, ReceiptBytes: machine.MostReceiptBytes, SweepFuel: 1e9}}
	return must(machine.New(g, machine.Options{Loader: compiler, Workers: workers, PartitionBits: 8, Thin: *thin}))
}

func upgradeCommands(v string, replaces uint32) (encoded [][]byte) {
	program(v)
	wasm := module(v)
	hash := protocol.HashOf(wasm)
	add := func(c machine.Command) { c.Module = hash; encoded = append(encoded, c.Append(nil)) }
	for at := 0; at < len(wasm); at += protocol.ChunkSize {
		add(machine.Command{Kind: machine.Stage, Size: uint32(len(wasm)), Offset: uint32(at), Chunk: wasm[at:min(at+protocol.ChunkSize, len(wasm))]})
	}
	add(machine.Command{Kind: machine.Ready, Voter: 1})
	add(machine.Command{Kind: machine.Ready, Voter: 3})
	add(machine.Command{Kind: machine.Activate, Replaces: replaces, By: "operator", Probation: protocol.UsualTerms})
	return encoded
}

// traffic is that of peak-30m.json, with a given share of transfers.
type traffic struct {
	transfers   float64
	hot         float64 // the share of calls that go to the hot accounts
	hotAccounts int
	payHot      float64 // the share of transfers that pay a hot account
}

var usual = traffic{transfers: 0.03, hot: 0.01, hotAccounts: 1}

func (t traffic) file(seed int64) workload.File {
	return workload.File{Seed: seed, Accounts: *accounts, Clients: 10, Duration: 3600, Rate: []workload.Step{{PerSecond: 1e6}},
		Mix:  workload.Mix{Usage: 70, Charge: 19, Topup: 2, Buy: 1, Balance: 7, Transfer: 99 * t.transfers / (1 - t.transfers)},
		Keys: workload.Keys{Zipf: 0.99, ZipfShare: 0.2, HotAccounts: t.hotAccounts, HotShare: t.hot}, LowBalanceShare: 0.05, ResendShare: 0.001}
}

// calls appends n calls, each after its length. Each write has an id and a deadline a minute off, and one in 1,000 is sent twice.
// All streams share their busy accounts.
func (t traffic) calls(dst []byte, stream int, start int64, n int) []byte {
	file := t.file(11)
	rules, people, random := program("v1").Description(), file.Population(), rand.New(rand.NewPCG(1, uint64(stream)))
	resends, written := map[int][]byte{}, 0
	var encoded, args []byte
	write := func(c []byte) { dst = append(append(dst, byte(len(c))), c...); written++ }
	var clients []int
	for i := range file.Clients {
		clients = append(clients, stream*file.Clients+i)
	}
	for c := range file.Commands(clients...) {
		if c.Kind == workload.Transfer && random.Float64() < t.payHot {
			c.To = random.Uint32N(uint32(t.hotAccounts)) * people.PooledEvery
		}
		a := people.Args(c.Op)
		m := rules.Find(a.Method())
		args = must(m.Args.Marshal(args[:0], a))
		call := machine.Command{Kind: machine.Call, By: "gateway", Method: m.Name, Args: args}
		if !m.ReadOnly {
			binary.LittleEndian.PutUint64(call.ID[:], random.Uint64())
			binary.LittleEndian.PutUint64(call.ID[8:], random.Uint64())
			call.Deadline = start + int64(c.Due+time.Minute)
		}
		if encoded = call.Append(encoded[:0]); c.Resend {
			resends[written+1+random.IntN(2000)] = slices.Clone(encoded)
		}
		for write(encoded); written < n && resends[written] != nil; {
			write(resends[written])
		}
		if written >= n {
			break
		}
	}
	return dst
}

func split(dst [][]byte, calls []byte) [][]byte {
	for len(calls) > 0 {
		end := 1 + int(calls[0])
		dst, calls = append(dst, calls[1:end:end]), calls[end:]
	}
	return dst
}

// provision opens the accounts, 1,024 to a batch, and returns how long each batch took.
func provision(m *machine.Machine) (took []time.Duration) {
	file := usual.file(11)
	people := file.Population()
	method := program("v1").Description().Find("provision")
	var batch [][]byte
	flush := func() {
		began := time.Now()
		check(m.Apply(launch, batch, func(_ int, r *machine.Receipt) {
			if r.Outcome != machine.OK {
				panic(fmt.Sprintf("%+v", *r))
			}
		}))
		m.Settle(m.Index())
		took, batch = append(took, time.Since(began)), batch[:0]
	}
	for op := range people.Provision() {
		c := machine.Command{Kind: machine.Call, Method: method.Name, Args: must(method.Args.Marshal(nil, people.Args(op)))}
		if batch = append(batch, c.Append(nil)); len(batch) == 32 {
			flush()
		}
	}
	flush()
	return took
}

func quantiles(d []time.Duration) string {
	slices.Sort(d)
	ms := func(i int) float64 { return d[i].Seconds() * 1e3 }
	return fmt.Sprintf("p50 %.2f p99 %.2f max %.1f ms", ms(len(d)/2), ms(len(d)*99/100), ms(len(d)-1))
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(0, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func residentGiB() (size float64) {
	_, rest, _ := strings.Cut(string(must(os.ReadFile("/proc/self/status"))), "RssAnon:")
	fmt.Sscan(rest, &size)
	return size / (1 << 20)
}

var started = time.Now()

func elapsed() time.Duration { return time.Since(started) }
