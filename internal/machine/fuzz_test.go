package machine

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/proof/fuzzing"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

// anyLoader runs the same program for every module, so that modules can be a few bytes long.
type anyLoader struct{ program *sandbox.Program }

func (l anyLoader) Load(protocol.Hash, []byte) (*sandbox.Program, error) { return l.program, nil }

func loadAny(t testing.TB, name string) anyLoader {
	wasm := stepsModule(t, name)
	program, err := new(loader).Load(protocol.HashOf(wasm), wasm)
	if err != nil {
		t.Fatal(err)
	}
	return anyLoader{program}
}

// FuzzCommand checks that whatever parses also round-trips, and is applied without a halt.
// The one command that must halt raises the cluster to a level that this binary lacks, and is not refused.
func FuzzCommand(f *testing.F) {
	for _, c := range everyKind {
		f.Add(c.Append(nil))
	}
	const deadlineBytes, hasGrace = 6, 1 << 31
	f.Add(binary.AppendUvarint((&command.Command{ID: command.ID{1}, Life: second, Body: command.Ping{}}).Append(nil)[:1+len(command.ID{})+deadlineBytes], hasGrace))
	options := Options{Loader: loadAny(f, "whole")}
	try := func(t *testing.T, encoded []byte, level int) {
		m, err := New(Genesis{Voters: 7, Level: level, Time: 1_800_000_000e9, Module: []byte("one")}, options)
		if err != nil {
			t.Fatal(err)
		}
		defer m.Close()
		var c, again command.Command
		invalid := c.Parse(encoded)
		refused := false
		halt := m.Apply(0, [][]byte{encoded}, func(_ int, r *Receipt) { refused = r.Outcome == Refused || r.Outcome == Expired })
		lacked := raisesTooHigh(c) && !refused
		if (halt == nil) != (invalid == nil && !lacked) {
			t.Fatalf("Parse = %v, but Apply = %v", invalid, halt)
		}
		if invalid == nil && (again.Parse(c.Append(nil)) != nil || !reflect.DeepEqual(c, again)) {
			t.Fatalf("%+v came back as %+v", c, again)
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for level := release.First; level <= release.Highest; level++ {
			try(t, encoded, level)
		}
	})
}

// smallSnapshot has something of everything, in a few kilobytes. Some of it is from before a raise to its level.
func smallSnapshot(t testing.TB, level uint32) ([]byte, Options) {
	l := loadAny(t, "whole")
	m, err := New(Genesis{Voters: 1, Module: []byte("one")}, Options{Loader: &l, PartitionBits: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	stuck := call(t, m, "set", `{"key": "p", "note": "panic"}`)
	stuck.ID[0] = 1
	apply(t, m, stuck, call(t, m, "spread", `{"key": "k", "amount": 5}`))
	apply(t, m, command.Command{Body: command.RaiseLevel{Level: level}}, command.Command{Body: command.SetRelays{Relays: []string{"*"}}})
	apply(t, m, command.Command{ID: command.ID{2}, Life: second, Grace: level >= release.Mended, Body: command.Ping{}})
	l = loadAny(t, "tenths")
	upgrade(t, m, []byte("two"))
	apply(t, m, command.Command{Body: command.Sweep{Records: 4}}, chunksOf([]byte("three"))[0], chunksOf(make([]byte, protocol.ChunkSize+1))[1])
	return save(t, m.Snapshot()), Options{Loader: l}
}

func TestRestoreRefusesWhatIsCutOrChanged(t *testing.T) {
	refuseDamage(t, release.First)
	refuseDamage(t, release.Highest)
}

func refuseDamage(t *testing.T, level uint32) {
	saved, options := smallSnapshot(t, level)
	sound := restore(t, saved, options)
	defer sound.Close()
	for i := range saved {
		if _, err := Restore(bytes.NewReader(saved[:i]), options); err == nil {
			t.Fatalf("a snapshot cut to %d of %d bytes was restored", i, len(saved))
		}
		changed := slices.Clone(saved)
		changed[i] ^= 1 << (i % 8)
		if _, err := Restore(bytes.NewReader(changed), options); err == nil {
			t.Fatalf("a snapshot with byte %d of %d changed was restored", i, len(saved))
		}
	}
	if _, err := Restore(bytes.NewReader(append(saved, 0)), options); err == nil {
		t.Fatal("a snapshot with a byte too many was restored")
	}
}

// stepsSnapshot has tables, kept rows, timers, a repair, a running job and a schedule.
func stepsSnapshot(t testing.TB) []byte {
	l := loadAny(t, "a11")
	m, err := New(Genesis{Voters: 1, Level: release.Highest, Module: []byte("a11")}, Options{Loader: &l})
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	for _, line := range []string{"open a tick=5", "link a amount=1", "upgrade a22 keep-old", "sweep", "job bonus id=1", "upgrade b22x repair", "upgrade c22t at=9"} {
		if w := strings.Fields(line); w[0] == "upgrade" {
			l = loadAny(t, w[1])
			apply(t, m, upgradeCommands(m, []byte(w[1]), w)...)
		} else {
			apply(t, m, commandsFor(t, m, w)...)
		}
	}
	return save(t, m.Snapshot())
}

// addSnapshots seeds a fuzzer with the parts of a snapshot at the first level, and of two at the highest.
func addSnapshots(f *testing.F) Options {
	first, _ := smallSnapshot(f, release.First)
	highest, options := smallSnapshot(f, release.Highest)
	for _, saved := range [][]byte{first, highest, stepsSnapshot(f)} {
		d := codec.Decoder{Rest: saved[bytes.IndexByte(saved, '\n')+1:]}
		for d.Bytes() != nil {
		}
		blobs := saved[:len(saved)-len(d.Rest)]
		header := d.Bytes()
		f.Add(blobs, header[:len(header)-table.SumBytes], d.Rest)
	}
	return options
}

// FuzzRestore checks that no input panics, and that whatever is restored can be
// saved again. It seals the header itself, or nothing would get past that hash.
// Its inputs are large, so run it with -fuzzminimizetime=1x.
func FuzzRestore(f *testing.F) {
	options := addSnapshots(f)
	f.Fuzz(func(t *testing.T, blobs, header, rest []byte) {
		fuzzing.LimitMemory(t, 64<<20)
		header = table.Hash(header, 0).Append(slices.Clone(header))
		input := slices.Concat(blobs, binary.AppendUvarint(nil, uint64(len(header))), header, rest)
		m, err := Restore(bytes.NewReader(input), options)
		if err != nil {
			return
		}
		defer m.Close()
		again := restore(t, save(t, m.Snapshot()), options)
		defer again.Close()
		if observe(again) != observe(m) {
			t.Fatalf("%+v came back as %+v", observe(m), observe(again))
		}
	})
}

// FuzzListing requires that an export, which streams a snapshot's records, accepts whatever a replica would load.
// Like FuzzRestore, it seals the header itself.
func FuzzListing(f *testing.F) {
	options := addSnapshots(f)
	f.Fuzz(func(t *testing.T, blobs, header, rest []byte) {
		header = table.Hash(header, 0).Append(slices.Clone(header))
		input := slices.Concat(blobs, binary.AppendUvarint(nil, uint64(len(header))), header, rest)
		listing, err := OpenListing(bytes.NewReader(input))
		if err == nil {
			defer listing.Close()
			err = listing.Read(func([]table.Record) error { return nil })
		}
		if m, failure := Restore(bytes.NewReader(input), options); failure == nil {
			defer m.Close()
			if err != nil || listing.Digest != m.Digest() {
				t.Fatalf("a snapshot that loads is listed as %+v, %v", listing, err)
			}
		}
	})
}
