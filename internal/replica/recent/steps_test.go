package recent

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

// A carrier is a real machine whose rules have timers, a job and events, with its window.
type carrier struct {
	*machine.Machine
	testing.TB
	program *sandbox.Program
	window  *Window
}

func (c *carrier) Load(protocol.Hash, []byte) (*sandbox.Program, error) { return c.program, nil }
func (c *carrier) Prepare(run *machine.Run)                             { Prepare(run) }
func (c *carrier) Hear(run *machine.Run)                                { c.window.Hear(run) }

func (c *carrier) check(err error) {
	if c.Helper(); err != nil {
		c.Fatal(err)
	}
}

// newCarriers returns one for each number of workers.
func newCarriers(t testing.TB, workers ...int) (all []*carrier) {
	model := carrier{TB: t}
	module, err := build.Module(t.Context(), "../../../cmd/rulebook/testdata/plans/v1")
	model.check(err)
	model.program, err = sandbox.Load(module, sandbox.Options{})
	model.check(err)
	t.Cleanup(func() { model.program.Close() })
	for _, n := range workers {
		c := new(model)
		c.window = New(256 << 20)
		c.Machine, err = machine.New(machine.Genesis{Voters: 1, Level: int(release.Entries), Time: 1.8e18, Module: module}, machine.Options{Loader: c, Workers: n, Grain: 1})
		c.check(err)
		t.Cleanup(c.Close)
		t.Cleanup(c.window.Close)
		all = append(all, c)
	}
	return all
}

func (c *carrier) call(method, format string, args ...any) []byte {
	wire, err := c.Catalog().Active().Description.Find(method).Args.FromJSON(nil, fmt.Appendf(nil, format, args...))
	c.check(err)
	return (&command.Command{By: "shop", Body: command.Call{Method: method, Args: wire}}).Append(nil)
}

func wake(key string) []byte {
	return command.Encode(command.Wake{Key: []byte(key)})
}

func (c *carrier) apply(commands ...[]byte) {
	c.check(c.ApplyAll([]machine.Batch{{Time: c.Time() + 1e6, Commands: commands, Listener: c}}))
	c.window.Publish(c.Index())
}

func (c *carrier) read(after uint64, take func(line []byte)) {
	var line []byte
	var failure error
	for cursor := (Cursor{Window: c.window, After: after}); cursor.After < c.Index(); c.check(failure) {
		c.check(cursor.Read(c.Index(), c.Catalog(), func(w *feed.Write) bool {
			line, failure = w.AppendLine(line[:0], false)
			take(line)
			return failure == nil
		}))
	}
}

func (c *carrier) randomBatch(random *rand.Rand) (commands [][]byte) {
	for range 1 + random.IntN(100) {
		key := fmt.Sprint("k", random.IntN(60))
		job := command.Command{Body: command.Job{Name: "goodwill", JobID: key}}
		sweep := command.Command{Body: command.Sweep{Records: 20}}
		choices := [][]byte{
			c.call("open", `{"account": %q, "region": %q, "in": %d}`, key, []string{"north", "north", "atlantis"}[random.IntN(3)], random.IntN(3)),
			c.call("pay", `{"account": %q, "amount": 55}`, key), c.call("balance", `{"account": %q}`, key), wake(key),
		}
		if random.IntN(50) == 0 {
			choices = [][]byte{job.Append(nil), sweep.Append(nil)}
		}
		commands = append(commands, choices[random.IntN(len(choices))])
	}
	return commands
}

// One machine undoes a third of its batches. The other never sees those, and gives its feed as an archive's replay does.
func TestEventMeetsUndo(t *testing.T) {
	both, random := newCarriers(t, 3, 1), rand.New(rand.NewPCG(1, 2))
	live, replay := both[0], both[1]
	var want []string
	for range 200 {
		before, commands := live.Index(), live.randomBatch(random)
		if live.apply(commands...); random.IntN(3) == 0 {
			live.Rewind(before)
			live.window.Rewind(before, before)
			continue
		}
		replay.check(replay.Apply(live.Time(), commands, func(_ int, r *machine.Receipt) {
			if w := new(feed.Write); WriteOf(replay.Machine, r, w) {
				line, err := w.AppendLine(nil, false)
				replay.check(err)
				want = append(want, string(line))
			}
		}))
	}
	all := strings.Join(want, "")
	for _, kind := range []string{`Z","steps":[{"key"`, `},"steps":[{"key"`, `"step":"job:goodwill"`, `"outcome":"failed"`, `"name":"low"`, `"name":"renewed"`, `]},{"key"`} {
		if !strings.Contains(all, kind) {
			t.Errorf("no line has %s", kind)
		}
	}
	live.read(0, func(line []byte) {
		if len(want) == 0 || string(line) != want[0] {
			t.Fatalf("got %s, want %s", line, want[:min(len(want), 1)])
		}
		want = want[1:]
	})
	if len(want) > 0 {
		t.Errorf("%d lines are missing, such as %s", len(want), want[0])
	}
}

// BenchmarkMidnight turns one second of a midnight into lines of JSON: 50,000 renewals among 60,000 calls.
func BenchmarkMidnight(b *testing.B) {
	c := newCarriers(b, 1)[0]
	const batches = 1000
	for i := range batches {
		c.apply(c.call("open", `{"account": "44770%04d", "count": 50}`, i))
	}
	after, before := c.Index(), c.window.bytes
	for i := range batches {
		var commands [][]byte
		for j := range 50 {
			commands = append(commands, wake(fmt.Sprintf("44770%04d-%d", i, j)))
		}
		for j := range 60 {
			commands = append(commands, c.call("pay", `{"account": "44770%04d-%d", "amount": 1}`, i, j%50))
		}
		c.apply(commands...)
	}
	text := 0
	b.ReportAllocs()
	for b.Loop() {
		c.read(after, func(line []byte) { text += len(line) })
	}
	b.ReportMetric(float64(c.window.bytes-before), "window-bytes")
	b.ReportMetric(float64(text/b.N), "json-bytes")
}
