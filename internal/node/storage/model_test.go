package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/rulebook/internal/replica/consensus"
)

const (
	testDir   = "/replica/data"
	tinyTable = 64 << 10
)

var testID = Identity{Cluster: "c1", Replica: "a1"}

// model is a log kept the plain way. Its methods never modify it.
type model struct {
	hard    consensus.HardState
	blank   bool
	base    consensus.Position
	entries []*raftpb.Entry
}

func (m model) last() uint64 { return m.base.Index + uint64(len(m.entries)) }

func (m model) after(writes ...consensus.Write) model {
	for _, w := range writes {
		if w.Reset != nil {
			m.base, m.entries = *w.Reset, nil
		}
		if len(w.Entries) > 0 {
			m.entries = slices.Concat(m.entries[:w.Entries[0].GetIndex()-m.base.Index-1], w.Entries)
		}
		if w.Hard != nil {
			m.hard = *w.Hard
		}
		m.blank = m.blank && !w.Proven
		if w.Trim != nil {
			m.base, m.entries = *w.Trim, m.entries[w.Trim.Index-m.base.Index:]
		}
	}
	return m
}

func (m model) saved() consensus.Saved {
	s := consensus.Saved{HardState: m.hard, Blank: m.blank, Base: m.base, Last: m.last()}
	for i, e := range m.entries {
		if i == 0 || e.GetTerm() != m.entries[i-1].GetTerm() {
			s.Terms = append(s.Terms, position(e))
		}
	}
	return s
}

// randomSave returns what a replica might save next.
func (m model) randomSave(r *rand.Rand) (writes []consensus.Write) {
	for range 1 + r.IntN(3) {
		w := m.randomWrite(r)
		writes, m = append(writes, w), m.after(w)
	}
	return writes
}

func (m model) randomWrite(r *rand.Rand) consensus.Write {
	hard, next := m.hard, m.last()+1
	hard.Commit++ // so that no two states are alike
	w := consensus.Write{Hard: &hard, Proven: r.IntN(10) == 0}
	switch dice := r.IntN(100); {
	case dice < 2:
		hard.Term++
		w.Reset = &consensus.Position{Term: hard.Term, Index: r.Uint64N(2 * next)}
		next = w.Reset.Index + 1
	case dice < 12:
		hard.Term, hard.Vote = hard.Term+1, r.Uint64N(8)
		next -= r.Uint64N(min(uint64(len(m.entries)), 10) + 1)
	case dice < 17 && len(m.entries) > 0:
		w.Trim = new(position(m.entries[r.IntN(len(m.entries))]))
	}
	for i := range r.Uint64N(4) {
		size := r.IntN(4 << 10)
		if r.IntN(100) == 0 {
			size = tinyTable // too large for Pebble's memory table
		}
		w.Entries = append(w.Entries, entry(hard.Term, next+i, size))
	}
	return w
}

func position(e *raftpb.Entry) consensus.Position {
	return consensus.Position{Term: e.GetTerm(), Index: e.GetIndex()}
}

func entry(term, index uint64, size int) *raftpb.Entry {
	return &raftpb.Entry{Term: &term, Index: &index, Data: noise(term<<32|index, size)}
}

func noise(seed uint64, size int) []byte {
	var key [32]byte
	copy(key[:], fmt.Sprint(seed))
	data := make([]byte, size)
	rand.NewChaCha8(key).Read(data)
	return data
}

// oneOf returns the model whose state the disk was opened in.
func oneOf(d *Disk, models ...model) (model, bool) {
	i := slices.IndexFunc(models, func(m model) bool { return reflect.DeepEqual(m.saved(), d.Saved()) })
	return models[max(i, 0)], i >= 0
}

// readBack fails the test on a wrong batch, and returns any error in reading.
func (m model) readBack(t testing.TB, d *Disk) error {
	t.Helper()
	if len(m.entries) == 0 {
		return nil
	}
	got, err := d.Entries(m.base.Index+1, m.last()+1, math.MaxUint64)
	if err == nil && !slices.EqualFunc(got, m.entries, func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) }) {
		t.Fatal("the log returned batches that were not saved")
	}
	return err
}

// mustHold checks that the disk was opened in one of the states, and holds all of it.
func mustHold(t testing.TB, d *Disk, models ...model) model {
	t.Helper()
	m, ok := oneOf(d, models...)
	if !ok {
		t.Fatalf("opened as %+v, want %+v or one of %d after it", d.Saved(), m.saved(), len(models)-1)
	}
	check(t, m.readBack(t, d))
	return m
}

func openTiny(t testing.TB, fs vfs.FS) *Disk {
	t.Helper()
	d, err := open(fs, testDir, testID, nil, tinyTable)
	check(t, err)
	d.SetPace(Pace{})
	return d
}

// appendTo saves n batches, one to a save, and returns the state after each.
func appendTo(t testing.TB, d *Disk, m model, n, size int) (history []model) {
	t.Helper()
	for range n {
		w := consensus.Write{Entries: []*raftpb.Entry{entry(1, m.last()+1, size)}, Proven: true}
		check(t, d.Save([]consensus.Write{w}))
		m = m.after(w)
		history = append(history, m)
	}
	return history
}

// state returns a snapshot's meta and a state, half of which compresses.
func state(index uint64, size int) (consensus.SnapshotMeta, []byte) {
	data := noise(index, size)
	for part := range slices.Chunk(data, 256) {
		clear(part[len(part)/2:])
	}
	return consensus.SnapshotMeta{Position: consensus.Position{Term: 1, Index: index}, Command: 10 * index, Version: 2}, data
}

func writeState(t testing.TB, d *Disk, index uint64, size int) (Snapshot, []byte) {
	t.Helper()
	meta, data := state(index, size)
	s, err := d.WriteSnapshot(t.Context(), meta, bytes.NewReader(data))
	check(t, err)
	return s, data
}

func readLatest(d *Disk) (Snapshot, []byte, error) {
	s, _ := d.LatestSnapshot()
	r, err := d.ReadSnapshot(s)
	if err != nil {
		return s, nil, err
	}
	defer r.Close()
	data, err := io.ReadAll(r)
	return s, data, err
}

func mustBeLatest(t testing.TB, d *Disk, want Snapshot, data []byte) {
	t.Helper()
	s, got, err := readLatest(d)
	if err != nil || s != want || !bytes.Equal(got, data) {
		t.Fatalf("latest snapshot: %+v with %d bytes, %v; want %+v with %d", s, len(got), err, want, len(data))
	}
}

// files returns the size of every file below dir.
func files(t testing.TB, fs vfs.FS, dir string) map[string]int64 {
	t.Helper()
	sizes := map[string]int64{}
	names, _ := fs.List(dir)
	for _, name := range names {
		path := fs.PathJoin(dir, name)
		if info, err := fs.Stat(path); err == nil && info.IsDir() {
			maps.Copy(sizes, files(t, fs, path))
		} else if err == nil {
			sizes[path] = info.Size()
		}
	}
	return sizes
}

// edit replaces a file's contents.
func edit(t testing.TB, fs vfs.FS, path string, change func([]byte) []byte) {
	t.Helper()
	f, err := fs.Open(path)
	check(t, err)
	data, err := io.ReadAll(f)
	check(t, errors.Join(err, f.Close()))
	f, err = fs.Create(path, vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = f.Write(change(data))
	check(t, errors.Join(err, f.Sync(), f.Close()))
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// scaled returns fewer rounds under -short.
func scaled(rounds int) int {
	if testing.Short() {
		return max(rounds/6, 1)
	}
	return rounds
}
