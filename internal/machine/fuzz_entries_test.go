package machine

import (
	"slices"
	"strings"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/sandbox"
)

// namedLoader takes a module for the name of a variant of testdata/steps. Any other runs as the first variant.
type namedLoader map[string]*sandbox.Program

func (l namedLoader) Load(_ protocol.Hash, name []byte) (*sandbox.Program, error) {
	if program := l[string(name)]; program != nil {
		return program, nil
	}
	return l["a11"], nil
}

// FuzzCommandsOnEntries applies any three commands, twice over, to a state with tables, timers, a job and a schedule.
// One machine takes them in batches on several workers. Another is saved and restored after each, and they must agree.
func FuzzCommandsOnEntries(f *testing.F) {
	l := namedLoader{}
	for _, name := range []string{"a11", "a22", "b22x", "c22t"} {
		l[name] = loadAny(f, name).program
	}
	saved, alone := stepsSnapshot(f), Options{Loader: l, TraceSteps: 8}
	start := restore(f, saved, alone)
	defer start.Close()
	encode := func(line string) []byte { return commandsFor(f, start, strings.Fields(line))[0].Append(nil) }
	for i, c := range everyKind {
		f.Add(encode("pay a amount=1"), c.Append(nil), encode("sweep records=9"), uint8(i))
	}
	f.Add(encode("cancel"), encode("sweep records=9"), encode("drop record@1"), uint8(1))
	f.Add(encode("sweep records=9"), encode("job bonus id=2 amount=3"), encode("open b note=bad tick=1 once=2"), uint8(20))
	f.Add(encode("rollback"), encode("wake a"), encode("close a"), uint8(4))
	f.Fuzz(func(t *testing.T, a, b, c []byte, seconds uint8) {
		batch := slices.DeleteFunc([][]byte{a, b, c}, mayHalt)
		whole, restored := restore(t, saved, Options{Loader: l, TraceSteps: 8, Workers: 2, Grain: 1}), restore(t, saved, alone)
		defer func() {
			whole.Close()
			restored.Close()
		}()
		run := func(m *Machine, now int64, batch ...[]byte) {
			if err := m.Apply(now, batch, func(int, *Receipt) {}); err != nil {
				t.Fatal(err)
			}
			m.Settle(m.Index())
		}
		for round := 0; round < 2 && len(batch) > 0; round++ {
			now := whole.Time() + int64(seconds)*second
			run(whole, now, batch...)
			for _, command := range batch {
				run(restored, now, command)
				again := restore(t, save(t, restored.Snapshot()), alone)
				restored.Close()
				restored = again
			}
			if observe(restored) != observe(whole) {
				t.Fatalf("restored: %+v\nwhole: %+v", observe(restored), observe(whole))
			}
		}
	})
}

// mayHalt reports whether a command is malformed, or asks for a level that this binary lacks.
func mayHalt(encoded []byte) bool {
	var c command.Command
	return c.Parse(encoded) != nil || raisesTooHigh(c)
}
