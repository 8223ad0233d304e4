package machine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

// tokens runs modules of two bytes: a variant of testdata/spoiling, and a number. It asks check before each load.
type tokens struct {
	programs map[byte]*sandbox.Program
	check    func(protocol.Hash) error
}

func (l *tokens) Load(h protocol.Hash, token []byte) (*sandbox.Program, error) {
	if err := l.check(h); err != nil {
		return nil, err
	}
	return l.programs[token[0]], nil
}

// career is a random life of some rules. Those of variant m can charge plan 2, and those of u fail at it, and at what they store.
type career struct {
	t        *testing.T
	rng      *rand.Rand
	loader   *tokens
	upgrades byte
}

// eachCareer runs a search at every level that is served.
func eachCareer(t *testing.T, seeds uint64, search func(c *career, g Genesis)) {
	spoiling, variants := startPlans(t).wasm, map[byte]*sandbox.Program{}
	for _, letter := range []byte("mu") {
		module := bytes.Replace(spoiling, []byte("variant=_"), append([]byte("variant="), letter), 1)
		program, err := new(loader).Load(protocol.HashOf(module), module)
		if err != nil {
			t.Fatal(err)
		}
		variants[letter] = program
	}
	for level := int(release.ProbationOutlastsUpgrades); level <= release.Highest; level++ {
		for seed := range seeds {
			loader := &tokens{variants, func(protocol.Hash) error { return nil }}
			g := Genesis{Seed: seed, Voters: 1, Level: level, Module: []byte{'m', 0}, Trusted: []string{"shop0", "shop1"}}
			search(&career{t: t, rng: rand.New(rand.NewPCG(seed, 0)), loader: loader}, g)
		}
	}
}

func (c *career) start(g Genesis, workers int) *Machine {
	m, err := New(g, Options{Loader: c.loader, Workers: workers, Grain: 1, TraceSteps: 1})
	if err != nil {
		c.t.Fatal(err)
	}
	return m
}

// next returns a batch, which may be refused, and its time.
func (c *career) next(m *Machine) (commands []command.Command, time int64) {
	time, active := m.Time()+c.rng.Int64N(second), m.Catalog().Active()
	switch roll := c.rng.IntN(20); {
	case roll < 5 && c.upgrades < 2*lifecycle.MostUnproven:
		c.upgrades++
		token := []byte{"muu"[c.rng.IntN(3)], c.upgrades}
		if c.rng.IntN(5) == 0 {
			token = m.Catalog().Module(1 + c.rng.Uint32N(active.Number))
		}
		commands = upgradeCommands(m, token, nil)
		amend(&commands[len(commands)-1], func(activate *command.Activate) {
			activate.Probation, activate.Repair = protocol.Terms{Window: []uint32{0, 12, 40, 40}[c.rng.IntN(4)], Allowed: 2}, c.rng.IntN(8) == 0
			if c.rng.IntN(6) == 0 {
				activate.At = time + 2*second
			}
		})
	case roll < 7:
		commands = []command.Command{{Body: command.Rollback{Replaces: active.Number}}}
	case roll < 10:
		others := []command.Command{
			{Body: command.Resume{}}, {Body: command.Sweep{Records: 1}}, {Body: command.Wake{Key: []byte("0")}}, {Body: command.Job{JobID: fmt.Sprint(m.Index()), Name: "promote"}},
		}
		commands = append(commands, others[c.rng.IntN(len(others))])
	default:
		method := []string{"choose", "charge", "charge", "order"}[c.rng.IntN(4)]
		for range 1 + c.rng.IntN(12) {
			cmd := call(c.t, m, method, `{"key": "%d", "plan": %d, "parts": %d}`, c.rng.IntN(6), 1+c.rng.IntN(2), min(c.rng.IntN(6), 1))
			cmd.By = fmt.Sprint("shop", c.rng.IntN(4))
			commands = append(commands, cmd)
		}
	}
	return commands, time
}

// keepInUse lets go of all that a replica would, and returns the rest.
func keepInUse(m *Machine) (modules []protocol.Hash) {
	for _, module := range append(m.Catalog().Needed(m.Contents().Oldest, 0), m.Catalog().Complete()...) {
		modules = append(modules, module.Hash)
	}
	m.Unload(modules, func([]protocol.Hash) {})
	return modules
}

// The host here lets go of a module at once, and compiles only when it is sure to have the time: before it serves,
// before it votes, and while it holds back a rollback that follows two others.
func TestNoCommandRunsAModuleThatWasNotNeededInTime(t *testing.T) {
	var cascades int
	eachCareer(t, 200, func(c *career, g Genesis) {
		m := c.start(g, 1)
		defer m.Close()
		compiled, compiledAt := keepInUse(m), m.Catalog().Active().Number
		c.loader.check = func(h protocol.Hash) error {
			if !slices.Contains(compiled, h) {
				return fmt.Errorf("module %v is not compiled", h)
			}
			return nil
		}
		for range 60 {
			commands, time := c.next(m)
			before, first := m.Catalog().Active(), commands[0]
			isHeld := first.Kind() == command.KindRollback && before.Number >= compiledAt+lifecycle.RollbacksAhead
			if first.Kind() == command.KindStage || isHeld || c.rng.IntN(20) == 0 {
				stage, _ := first.Body.(command.Stage)
				compiled, compiledAt = append(keepInUse(m), stage.Module), before.Number
			}
			if err := m.Apply(time, encodeAll(commands), nil); err != nil {
				t.Fatalf("level %d, seed %d: %v\n%s", g.Level, g.Seed, err, describe(m.Catalog()))
			}
			m.Settle(m.Index())
			inUse := keepInUse(m)
			compiled = slices.DeleteFunc(compiled, func(h protocol.Hash) bool { return !slices.Contains(inUse, h) })
			if now := m.Catalog().Active(); now.Restores == 0 && now.Number > before.Number {
				compiledAt++ // An upgrade is no step back.
			} else if now.Number > before.Number && now.Why == protocol.ByProbation && before.Why == protocol.ByProbation {
				cascades++
			}
		}
	})
	if cascades < 5 {
		t.Errorf("only %d times did one probation fail after another", cascades)
	}
}

func TestATurnThatFindsNoMemoryRunsAgainWithTheSameResults(t *testing.T) {
	var retries int
	eachCareer(t, 40, func(c *career, g Genesis) {
		sound := c.start(g, 1)
		defer sound.Close()
		c.loader = &tokens{c.loader.programs, c.loader.check}
		short := c.start(g, 1+int(g.Seed%4))
		defer short.Close()
		refusals := rand.New(rand.NewPCG(g.Seed, 1)) // The machine loads one module at a time.
		c.loader.check = func(protocol.Hash) error { return []error{nil, nil, nil, syscall.ENOMEM}[refusals.IntN(4)] }
		for range 20 {
			var turn []Batch
			for range 3 {
				commands, time := c.next(sound)
				turn = append(turn, Batch{Time: time, Commands: encodeAll(commands)})
				if err := sound.ApplyAll(turn[len(turn)-1:]); err != nil {
					t.Fatal(err)
				}
			}
			index := short.Index()
			for err := short.ApplyAll(turn); err != nil; err = short.ApplyAll(turn) {
				if retries++; !sandbox.ShortOfMemory(err) {
					t.Fatal(err)
				}
				short.Rewind(index)
			}
			if keepInUse(short); observe(short) != observe(sound) {
				t.Fatalf("level %d, seed %d: got\n%+v\nwant\n%+v", g.Level, g.Seed, observe(short), observe(sound))
			}
		}
	})
	if retries < 400 {
		t.Errorf("only %d turns ran again", retries)
	}
}
