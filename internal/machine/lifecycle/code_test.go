package lifecycle_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	_ "example.com/rulebook/internal/proof/cache"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

// sameRules loads one program for every module.
type sameRules struct{ *sandbox.Program }

func (l sameRules) Load(protocol.Hash, []byte) (*sandbox.Program, error) { return l.Program, nil }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// aged returns a machine whose first module has long been out of use, its options, and all its modules.
func aged(t *testing.T) (*machine.Machine, machine.Options, [][]byte) {
	modules := [][]byte{must(build.Module(t.Context(), "../testdata/spoiling"))}
	o := machine.Options{Loader: sameRules{must(sandbox.Load(modules[0], sandbox.Options{Interpreter: true}))}}
	m := must(machine.New(machine.Genesis{Voters: 1, Level: release.Highest, Module: modules[0]}, o))
	t.Cleanup(m.Close)
	order := func(body command.Body) {
		var got machine.Receipt
		err := m.Apply(0, [][]byte{command.Encode(body)}, func(_ int, r *machine.Receipt) { got = *r })
		if err != nil || got.Outcome != machine.OK {
			t.Fatalf("%v got %+v, %v", body.Kind(), got, err)
		}
	}
	for _, name := range []byte("abc") {
		// A custom section makes another module of the same rules.
		module := append(bytes.Clone(modules[0]), 0, 2, 1, name)
		hash := protocol.HashOf(module)
		for i, chunk := range slices.Collect(slices.Chunk(module, protocol.ChunkSize)) {
			order(command.Stage{Module: hash, Size: uint32(len(module)), Offset: uint32(i * protocol.ChunkSize), Chunk: chunk})
		}
		order(command.Ready{Module: hash, Voter: 1})
		order(command.Activate{Module: hash, Replaces: m.Catalog().Active().Number})
		modules = append(modules, module)
	}
	return m, o, modules
}

func save(m *machine.Machine) []byte {
	s := m.Snapshot()
	defer s.Close()
	var b bytes.Buffer
	must(s.WriteTo(&b))
	return b.Bytes()
}

func TestOldModulesArePackedOnce(t *testing.T) {
	m, o, modules := aged(t)
	observe := func(m *machine.Machine) [4]any { return [...]any{m.Digest(), m.Chain(), m.Checkpoint(), m.Usage()} }
	before, saved := observe(m), save(m)
	for version := uint32(1); version <= 4; version++ {
		if plain, _ := m.Catalog().Forms(version); (plain == nil) != (version == 1) {
			t.Errorf("exactly the active module and the two before should stay unpacked, and version %d differs", version)
		}
	}
	if plain := len(modules) * len(modules[0]); len(saved) > plain/2 {
		t.Errorf("the snapshot has %d bytes, for modules of %d", len(saved), plain)
	}
	_, packed := m.Catalog().Forms(1)
	again := save(m)
	if _, repacked := m.Catalog().Forms(1); repacked != packed || !bytes.Equal(again, saved) {
		t.Error("the second snapshot packed again")
	}

	restored := must(machine.Restore(bytes.NewReader(saved), o))
	defer restored.Close()
	for _, m := range []*machine.Machine{m, restored} {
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
	m, _, _ := aged(t)
	save(m)
	_, packed := m.Catalog().Forms(1)
	packed.Lend(func(b []byte) { b[len(b)/2] ^= 1 })
	if m.Catalog().Module(1) != nil {
		t.Error("a damaged module was handed out")
	}
	s := m.Snapshot()
	defer s.Close()
	_, err := s.WriteTo(io.Discard)
	if _, ok := errors.AsType[*machine.Damage](err); !ok {
		t.Errorf("WriteTo = %v", err)
	}
}
