package machine

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
)

// aged returns a machine whose first module has long been out of use, and all its modules.
func aged(t *testing.T) (*Machine, [][]byte) {
	m := startBank(t)
	modules := [][]byte{m.Catalog().Module(1)}
	for _, name := range []string{"a", "b", "c"} {
		// A custom section makes another module of the same rules.
		module := append(bytes.Clone(modules[0]), 0, 2, 1, name[0])
		upgrade(t, m, module)
		modules = append(modules, module)
	}
	return m, modules
}

func TestOldModulesArePackedOnce(t *testing.T) {
	m, modules := aged(t)
	before, first := observe(m), m.upgrades.modules[0].code
	saved := save(t, m.Snapshot())
	packed := first.packed
	if first.plain != nil || slices.ContainsFunc(m.upgrades.modules[1:], func(m module) bool { return m.code.plain == nil }) {
		t.Error("exactly the active module and the two before should stay unpacked")
	}
	if plain := len(modules) * len(modules[0]); len(saved) > plain/2 {
		t.Errorf("the snapshot has %d bytes, for modules of %d", len(saved), plain)
	}
	if again := save(t, m.Snapshot()); first.packed != packed || !bytes.Equal(again, saved) {
		t.Error("the second snapshot packed again")
	}
	restored := restore(t, saved, m.options)
	defer restored.Close()
	for _, m := range []*Machine{m, restored} {
		if got := observe(m); got != before {
			t.Errorf("packing changed %+v to %+v", before, got)
		}
		for i, want := range modules {
			if !bytes.Equal(m.Catalog().Module(uint32(i+1)), want) {
				t.Errorf("version %d has another module", i+1)
			}
		}
	}
}

func TestDamageToAPackedModuleIsFound(t *testing.T) {
	m, _ := aged(t)
	save(t, m.Snapshot())
	m.upgrades.modules[0].code.packed.Lend(func(b []byte) { b[len(b)/2] ^= 1 })
	if m.Catalog().Module(1) != nil {
		t.Error("a damaged module was handed out")
	}
	s := m.Snapshot()
	defer s.Close()
	_, err := s.WriteTo(io.Discard)
	if _, ok := errors.AsType[*Damage](err); !ok {
		t.Errorf("WriteTo = %v", err)
	}
}
