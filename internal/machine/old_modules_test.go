package machine

import (
	"fmt"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

// countingLoader counts the instances that a machine starts, since it loads the program for each.
type countingLoader struct {
	anyLoader
	loads int
}

func (l *countingLoader) Load(protocol.Hash, []byte) (*sandbox.Program, error) {
	l.loads++
	return l.program, nil
}

// Each edit of a sheet is a module, so a pause of the timers may span many. To start an instance costs as much as hundreds of timers.
func TestOverdueTimersStartEachOldModuleOnce(t *testing.T) {
	const modules, keys = 20, 5
	l := &countingLoader{anyLoader: loadAny(t, "a11")}
	m, err := New(Genesis{Voters: 1, Level: release.Highest, Module: []byte("first")}, Options{Loader: l})
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	s := &showing{t: t, m: m, lines: map[string][]string{}}
	for i := range keys {
		s.run(words{"open", plotKey(i), "tick=5"})
	}
	for i := range modules {
		s.now += 10 * second
		if err := m.Apply(s.now, encodeAll(upgradeCommands(m, fmt.Append(nil, i), nil)), nil); err != nil {
			t.Fatal(err)
		}
	}
	l.loads = 0
	s.run(everyWake()...)
	if ticks := len(s.lines[plotKey(keys-1)]); l.loads != modules || ticks != modules {
		t.Errorf("%d modules were started %d times, and a key had %d ticks", modules, l.loads, ticks)
	}
}
