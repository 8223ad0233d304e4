package rehearsal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/rehearsal/past"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

const accounts = 3200

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// once remembers what each key came to.
func once[T any](memory *sync.Map, key any, f func() (T, error)) (T, error) {
	get, _ := memory.LoadOrStore(key, sync.OnceValues(f))
	return get.(func() (T, error))()
}

var modules, programs sync.Map

func lanterna(version string) []byte { return moduleIn("../../examples/lanterna/" + version) }

func moduleIn(folder string) []byte {
	return must(once(&modules, folder, func() ([]byte, error) { return build.Module(context.Background(), folder) }))
}

type loader struct{}

func (loader) Load(h protocol.Hash, wasm []byte) (*sandbox.Program, error) {
	return once(&programs, h, func() (*sandbox.Program, error) { return sandbox.Load(wasm, sandbox.Options{}) })
}

// A ledger is a machine and its memory, driven as a replica drives them.
type ledger struct {
	*machine.Machine
	memory   past.Memory
	rand     *rand.Rand
	receipts map[uint64]machine.Receipt // of commands that ran, by index
}

func emptyLedger(t *testing.T, genesis machine.Genesis, options machine.Options, memoryBytes int) *ledger {
	genesis.Seed, genesis.Voters, genesis.Time, options.Loader = 1, max(genesis.Voters, 1), 1.8e18, loader{}
	l := &ledger{
		Machine: must(machine.New(genesis, options)),
		memory:  past.Memory{Size: memoryBytes}, rand: rand.New(rand.NewPCG(1, 2)), receipts: map[uint64]machine.Receipt{},
	}
	t.Cleanup(l.Close)
	l.memory.Forget(l.Machine)
	return l
}

func newLedger(t *testing.T, version string, partitionBits, memoryBytes int) *ledger {
	l := emptyLedger(t, machine.Genesis{Module: lanterna(version)}, machine.Options{PartitionBits: partitionBits}, memoryBytes)
	for first := 0; first < accounts; first += 32 {
		l.apply(l.call("provision", `{"first": %d, "count": 32, "seed": 1, "pooled_every": 1000}`, 1e11+first))
	}
	return l
}

func (l *ledger) call(method, format string, args ...any) command.Command {
	d := l.Catalog().Active().Description
	i, _ := d.Method(method)
	return command.Command{Body: command.Call{Method: method, Args: must(d.Methods[i].Args.FromJSON(nil, fmt.Appendf(nil, format, args...)))}}
}

func (l *ledger) apply(commands ...command.Command) {
	var encoded [][]byte
	for _, c := range commands {
		encoded = append(encoded, c.Append(nil))
	}
	must(0, l.Apply(l.Time()+1e6, encoded, func(i int, r *machine.Receipt) {
		kept := *r
		kept.Reply = bytes.Clone(r.Reply)
		l.receipts[r.Index] = kept
	}))
	l.memory.Note(l.Machine, encoded)
}

func (l *ledger) stage(version string) protocol.Hash { return l.stageModule(lanterna(version)) }

func (l *ledger) stageModule(module []byte) protocol.Hash {
	hash := protocol.HashOf(module)
	for at := 0; at < len(module); at += protocol.ChunkSize {
		l.apply(command.Command{Body: command.Stage{Module: hash, Size: uint32(len(module)), Offset: uint32(at), Chunk: module[at:min(at+protocol.ChunkSize, len(module))]}})
	}
	l.apply(command.Command{Body: command.Ready{Module: hash, Voter: 1}})
	return hash
}

// trade applies batches of calls, with resends, refusals, sweep steps and rewinds among them.
func (l *ledger) trade(batches int) {
	account := func() int { return 1e11 + l.rand.IntN(1+l.rand.IntN(accounts+100)) }
	for range batches {
		topup := l.call("topup", `{"account": "%d", "amount": %d}`, account(), 1+l.rand.IntN(2e7))
		topup.ID, topup.Deadline = command.ID{1, byte(l.rand.Uint32()), byte(l.rand.Uint32()), byte(l.rand.Uint32())}, l.Time()+60e9
		before := l.Index()
		l.apply(topup, l.call("open", `{"account": "%d"}`, account()), topup,
			l.call("charge", `{"account": "%d", "service": "sms", "units": 1, "zone": "europe"}`, account()),
			command.Command{Body: command.Call{Method: "unknown"}}, command.Command{Body: command.Sweep{Records: 1}},
			l.call("transfer", `{"account": "%d", "to": "%d", "amount": 1000}`, account(), account()),
			l.call("account", `{"account": "%d"}`, account()))
		if l.rand.IntN(10) == 0 {
			l.Rewind(before)
			l.memory.Rewind(l.Machine)
		}
		l.Settle(l.Index())
	}
}

func (l *ledger) participant(t *testing.T) (s *Participant, since uint64) {
	s = NewParticipant(t.Context(), Host{Name: "test", Loader: loader{}, Cores: 8, Workers: 1, Aside: func(work func()) { work() }}, command.ID{1})
	s.expiry.Stop() // some tests go past Run, and compile for longer than a participant would wait for it
	t.Cleanup(s.Leave)
	s.Show(l.memory.Scene(l.Machine, s.Cue()))
	_, since, err := s.Await()
	return s, must(since, err)
}

// Under the active rules, a replay must give the very answers that clients got. So the state
// and the calls belong together, and a world answers as the machine does.
func TestReplayRepeatsHistory(t *testing.T) {
	for name, migrating := range map[string]bool{"at rest": false, "migrating": true} {
		t.Run(name, func(t *testing.T) {
			l := newLedger(t, "bad", 0, 1<<20)
			if migrating {
				l.apply(command.Command{Body: command.Activate{Module: l.stage("v3"), Replaces: 1}})
			}
			next := l.stage(map[bool]string{false: "v2", true: "v3"}[migrating])
			l.trade(1200)
			participant, since := l.participant(t)
			l.trade(600) // must disturb neither the records nor the calls

			c := must(newJob(participant, Request{Module: next, Replaces: l.Catalog().Active().Number, Since: since}))
			stretch := participant.scene.After(since)
			replayed := must(c.take(c.active, false, stretch, stretch.Calls, replayFuel))
			if len(replayed.answers) < 1000 || since == 0 || migrating != (c.catalog.Migration != nil) {
				t.Fatalf("it replayed %d calls, after index %d", len(replayed.answers), since)
			}
			for i, got := range replayed.answers {
				if want := l.receipts[stretch.Calls[i].Index]; got.outcome != want.Outcome || got.reason != want.Reason || !bytes.Equal(got.reply, want.Reply) {
					t.Fatalf("%+v got %+v, and had got %+v", stretch.Calls[i], got, want)
				}
			}
		})
	}
}

func TestReplicasAgreeAndChangeNothing(t *testing.T) {
	for name, next := range map[string]string{"a rewrite": "v3", "a rewrite that must wait": "v5"} {
		t.Run(name, func(t *testing.T) {
			ledgers := []*ledger{newLedger(t, "v1", 0, 1<<18), newLedger(t, "v1", 9, 1<<20)}
			var request Request
			var participants []*Participant
			for _, l := range ledgers {
				if next == "v5" {
					l.apply(command.Command{Body: command.RaiseLevel{Level: release.Highest}})
					l.apply(command.Command{Body: command.Activate{Module: l.stage("v3"), Replaces: 1}})
				}
				request.Module, request.Replaces = l.stage(next), l.Catalog().Active().Number
				l.trade(300)
				participant, since := l.participant(t)
				participants, request.Since = append(participants, participant), max(request.Since, since)
			}
			records, digest := ledgers[1].Usage().Records, ledgers[1].Digest()
			var trading sync.WaitGroup
			trading.Go(func() { ledgers[0].trade(1000) })
			first := must(participants[0].Run(request))
			trading.Wait()
			request.Interpret = true
			judged := plan.Judge([]*plan.Plan{first, must(participants[1].Run(request))})

			r, checked := judged.Records, judged.Replicas[1].Interpreted
			// Prices differ between these versions, and the smaller memory holds few calls, none of which sets a timer. Nothing else may be found.
			unmeant := slices.DeleteFunc(judged.Warnings, func(w string) bool {
				return strings.Contains(w, " calls") || strings.HasPrefix(w, "no sampled key has the timer")
			})
			if len(judged.Blocks)+len(unmeant) > 0 || judged.Waits != (next == "v5") || r.Sampled != records || r.BytesAfter <= r.BytesBefore ||
				r.Totals[0].Before.Sign() <= 0 || judged.Commands.Replayed == 0 || judged.Commands.Writes.Compared != judged.Commands.Replayed ||
				checked.Commands == 0 || checked.Records == 0 {
				t.Errorf("got %+v", judged)
			}
			if ledgers[1].Digest() != digest {
				t.Error("the state changed")
			}
		})
	}
}

func TestAbandoned(t *testing.T) {
	l := newLedger(t, "v1", 0, 1<<20)
	request, why := Request{Module: l.stage("v3"), Replaces: 1}, errors.New("a fork")
	for _, remembered := range []bool{true, false} { // in the replay, and in the scan
		if !remembered {
			l.memory.Forget(l.Machine)
		}
		participant, since := l.participant(t)
		request.Since = since
		participant.Abandon(why)
		if _, err := participant.Run(request); err != why {
			t.Errorf("got %v", err)
		}
	}
}

// Version 2 adds a bonus to a large top-up. On a small one it answers as version 1 does, for other fuel.
func TestEnginesThatDisagreeBlock(t *testing.T) {
	for amount, answersDiffer := range map[int]int{20e6: 1, 1e6: 0} {
		l := newLedger(t, "v1", 0, 1<<20)
		request := Request{Module: l.stage("v2"), Replaces: 1}
		l.memory.Forget(l.Machine) // or the interpreter's fuel would all go on opening the accounts
		l.apply(l.call("topup", `{"account": "100000000001", "amount": %d}`, amount))
		l.Settle(l.Index())
		participant, since := l.participant(t)
		request.Since = since
		c := must(newJob(participant, request))
		c.interpreted = c.active // as an engine that runs the module wrongly
		judged := plan.Judge([]*plan.Plan{must(c.perform())})
		if differ, _ := judged.Commands.Differences(); differ != answersDiffer || judged.Commands.Old.Fuel == judged.Commands.New.Fuel {
			t.Fatalf("on a top-up of %d, the versions do not differ as this test needs: %+v", amount, judged.Commands)
		}
		if !slices.ContainsFunc(judged.Blocks, func(b plan.Block) bool { return b.Code == plan.Disagreement }) {
			t.Errorf("on a top-up of %d, got %+v", amount, judged)
		}
	}
}

// stalled is a host that compiles until its participant is abandoned.
type stalled struct{ *Participant }

func (l stalled) Load(protocol.Hash, []byte) (*sandbox.Program, error) {
	<-l.ctx.Done()
	return nil, l.ctx.Err()
}

// The other tests stop the participant's clock. This one has a clock of its own, which no busy machine can hurry.
func TestASeatLastsJustSoLong(t *testing.T) {
	l := newLedger(t, "v1", 0, 1<<20)
	request := Request{Module: l.stage("v2"), Replaces: 1, Since: l.Index()}
	for want, runs := range map[time.Duration]bool{30 * time.Second: false, 29*time.Second + 10*time.Minute: true} {
		synctest.Test(t, func(t *testing.T) {
			s := NewParticipant(t.Context(), Host{Aside: func(work func()) { work() }}, command.ID{1})
			s.host.Loader = stalled{s}
			defer s.Leave()
			began := time.Now()
			s.Show(l.memory.Scene(l.Machine, s.Cue()))
			s.Await()
			if time.Sleep(29 * time.Second); runs {
				s.Run(request)
			}
			if <-s.Context().Done(); time.Since(began) != want {
				t.Errorf("it lasted %v, and not %v", time.Since(began), want)
			}
		})
	}
}
