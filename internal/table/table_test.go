package table

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"example.com/rulebook/internal/pages"
)

const seed = 7

// model is what a table should hold.
type model map[string]Record

func (m model) ordered() []Record {
	t := Table{seed: seed}
	return slices.SortedFunc(maps.Values(m), func(a, b Record) int {
		return cmp.Or(cmp.Compare(t.hash(a.Key), t.hash(b.Key)), bytes.Compare(a.Key, b.Key))
	})
}

func same(a, b Record) bool {
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && a.Layout == b.Layout
}

func (m model) check(t rapid.TB, table *Table) {
	var sum Sum
	var size uint64
	layouts := map[uint32]uint64{1: 0, 2: 0}
	for _, r := range m {
		if got, ok := table.Get(r.Key); !ok || !same(got, r) {
			t.Fatalf("Get(%q) = %d bytes, %v; want %d bytes", r.Key, len(got.Value), ok, len(r.Value))
		}
		sum, size = sum.Plus(Hash(appendBody(nil, r), seed)), size+uint64(len(r.Key)+len(r.Value))
		layouts[r.Layout]++
	}
	if table.Sum() != sum || table.Len() != uint64(len(m)) || table.Bytes() != size {
		t.Fatalf("the table has %d records, %d bytes and sum %x; want %d, %d and %x", table.Len(), table.Bytes(), table.Sum(), len(m), size, sum)
	}
	for layout, count := range layouts {
		if table.Count(layout) != count {
			t.Fatalf("Count(%d) = %d, want %d", layout, table.Count(layout), count)
		}
	}
}

// twins are pairs of keys with equal hashes.
var twins = sync.OnceValue(func() (keys []string) {
	t, seen := Table{seed: seed}, map[uint32]string{}
	for i := 0; len(keys) < 6; i++ {
		key := "twin" + strconv.Itoa(i)
		hash := t.hash([]byte(key))
		if other, ok := seen[hash]; ok {
			keys = append(keys, other, key)
		}
		seen[hash] = key
	}
	return keys
})

// writing is a view that is written out one partition at a time.
type writing struct {
	want model
	view *View
	next func() (struct{}, bool)
	stop func()
	out  bytes.Buffer
	err  error
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

func startWriting(view *View, want model) *writing {
	w := &writing{want: want, view: view}
	w.next, w.stop = iter.Pull(func(yield func(struct{}) bool) {
		w.err = view.Write(writerFunc(func(b []byte) (int, error) {
			if !yield(struct{}{}) {
				return 0, io.ErrClosedPipe
			}
			return w.out.Write(b)
		}))
	})
	return w
}

// advance writes up to n partitions. If that is all, it checks what was written.
func (w *writing) advance(t rapid.TB, n int) (done bool) {
	for range n {
		if _, more := w.next(); more {
			continue
		}
		loaded := New(seed, 2)
		defer loaded.Close()
		if err := errors.Join(w.err, loaded.Load(&w.out)); err != nil || w.out.Len() > 0 {
			t.Fatalf("writing and loading a view: %v, with %d bytes left", err, w.out.Len())
		}
		w.want.check(t, loaded)
		return true
	}
	return false
}

func (w *writing) close() {
	w.stop()
	w.view.Close()
}

// trial changes a table and its model alike.
type trial struct {
	table    *Table
	model    model
	marks    []mark
	writings []*writing
	random   *rand.ChaCha8
}

type mark struct {
	undo  *Undo // of the changes until the next mark
	model model
}

func (tr *trial) keys(t *rapid.T) []string {
	if rapid.IntRange(0, 4).Draw(t, "odd") == 0 {
		return rapid.SliceOfN(rapid.SampledFrom(append(twins(), strings.Repeat("k", MaxKey))), 1, 7).Draw(t, "keys")
	}
	from, n := rapid.IntRange(0, 1500).Draw(t, "from"), rapid.SampledFrom([]int{1, 30, 600}).Draw(t, "n")
	var keys []string
	for i := range n {
		keys = append(keys, strconv.Itoa(from+i))
	}
	return keys
}

func (tr *trial) value(most int) []byte {
	value := make([]byte, most-int(tr.random.Uint64()%uint64(most+1))/3)
	tr.random.Read(value)
	return value
}

func (tr *trial) put(t *rapid.T) {
	keys, most := tr.keys(t), rapid.SampledFrom([]int{0, 20, 300, pages.Size, MaxValue}).Draw(t, "size")
	d := tr.table.NewDraft()
	for _, key := range keys[:min(len(keys), 2<<20/(most+1))] {
		r := Record{[]byte(key), tr.value(most), 1}
		d.Put(r)
		tr.model[key] = r
	}
	tr.store(t, d)
}

func (tr *trial) delete(t *rapid.T) {
	d := tr.table.NewDraft()
	for _, key := range tr.keys(t) {
		d.Delete([]byte(key))
		delete(tr.model, key)
		if _, ok := d.Get([]byte(key)); ok {
			t.Fatalf("%q is still there", key)
		}
	}
	tr.store(t, d)
}

func (tr *trial) store(t *rapid.T, d *Draft) {
	tr.marks[len(tr.marks)-1].undo.Note(d.Since(0))
	totals := func(of interface {
		Sum() Sum
		Len() uint64
		Bytes() uint64
		Count(uint32) uint64
	}) string {
		return fmt.Sprint(of.Sum(), of.Len(), of.Bytes(), of.Count(1), of.Count(2))
	}
	want := totals(d)
	if tr.table.Store(d); totals(tr.table) != want {
		t.Fatalf("the table's totals are %s, and the draft's were %s", totals(tr.table), want)
	}
}

// sweep scans from some key, which need not be in the table, and rewrites what it met.
func (tr *trial) sweep(t *rapid.T) {
	want, after := tr.model.ordered(), []byte(nil)
	if rapid.Bool().Draw(t, "resume") {
		after = []byte(tr.keys(t)[0])
		with := maps.Clone(tr.model)
		with[string(after)] = Record{Key: after}
		want = with.ordered()
		want = want[slices.IndexFunc(want, func(r Record) bool { return bytes.Equal(r.Key, after) })+1:]
	}
	most := rapid.SampledFrom([]int{1, 100, 5000}).Draw(t, "most")
	var rewritten []Record
	tr.table.Scan(after, func(r Record) bool {
		if i := len(rewritten); i == len(want) || !same(r, want[i]) {
			t.Fatalf("after %q, the scan met %q as record %d", after, r.Key, i)
		}
		rewritten = append(rewritten, Record{bytes.Clone(r.Key), tr.value(400), 2})
		return len(rewritten) < most
	})
	if len(rewritten) != min(most, len(want)) {
		t.Fatalf("the scan met %d records, want %d", len(rewritten), min(most, len(want)))
	}
	d := tr.table.NewDraft()
	for _, r := range rewritten {
		d.Put(r)
		tr.model[string(r.Key)] = r
	}
	tr.store(t, d)
}

func (tr *trial) mark(*rapid.T) {
	tr.marks = append(tr.marks, mark{new(Undo), maps.Clone(tr.model)})
}

func (tr *trial) revert(t *rapid.T) {
	i := rapid.IntRange(0, len(tr.marks)-1).Draw(t, "mark")
	for _, m := range slices.Backward(tr.marks[i:]) {
		tr.table.Revert(m.undo)
	}
	tr.model, tr.marks = maps.Clone(tr.marks[i].model), tr.marks[:i+1]
}

func (tr *trial) view(t *rapid.T) {
	i := rapid.IntRange(0, min(len(tr.writings), 2)).Draw(t, "view")
	if i == len(tr.writings) {
		tr.writings = append(tr.writings, startWriting(tr.table.View([]byte(tr.keys(t)[0])), maps.Clone(tr.model)))
	}
	n := rapid.SampledFrom([]int{1, 3, 200, -1}).Draw(t, "partitions")
	if w := tr.writings[i]; n < 0 || w.advance(t, n) {
		w.close()
		tr.writings = slices.Delete(tr.writings, i, i+1)
	}
}

func TestAgainstAModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bits := rapid.SampledFrom([]int{0, 0, 3, 9}).Draw(t, "partition bits")
		tr := &trial{table: New(seed, bits), model: model{}, random: rand.NewChaCha8([32]byte{})}
		tr.mark(t)
		t.Repeat(map[string]func(*rapid.T){
			"put": tr.put, "put more": tr.put, "delete": tr.delete, "sweep": tr.sweep,
			"mark": tr.mark, "revert": tr.revert, "view": tr.view, "view more": tr.view,
			"": func(t *rapid.T) { tr.model.check(t, tr.table) },
		})
		tr.table.Close() // views outlive their table
		for _, w := range tr.writings {
			w.advance(t, 1<<20)
			w.close()
		}
	})
}

// fill puts n records of about size bytes.
func fill(table *Table, n, size int, layout uint32) {
	value := make([]byte, size+32)
	for i := range n {
		table.Put(Record{fmt.Appendf(nil, "%012d", i), value[:size-32+i%64], layout})
	}
}

// The race detector checks that the table never changes what a view reads. It
// sees only the heap, so the table stays within the first pages of its pool.
func TestViewsAreWrittenBesideChanges(t *testing.T) {
	table := New(seed, 4)
	defer table.Close()
	for round := range 50 {
		view := table.View(nil)
		done := make(chan error)
		go func() { done <- view.Write(io.Discard) }()
		fill(table, 1000, 100+round%3*20, 1)
		if err := <-done; err != nil {
			t.Fatal(err)
		}
		view.Close()
	}
}

// sweep rewrites the next n records with more bytes, and returns the last key, or nil at the end.
func sweep(table *Table, after []byte, n, more int) []byte {
	var step []Record
	table.Scan(after, func(r Record) bool {
		step = append(step, Record{bytes.Clone(r.Key), make([]byte, len(r.Value)+more), r.Layout + 1})
		return len(step) < n
	})
	d := table.NewDraft()
	for _, r := range step {
		d.Put(r)
	}
	if table.Store(d); len(step) < n {
		return nil
	}
	return step[n-1].Key
}

// Records grow, by commands and by sweeps, while views are written a little faster than a sweep goes.
func TestMemoryStaysInProportion(t *testing.T) {
	table := New(seed, 0)
	defer table.Close()
	const n = 50_000
	for round := range 6 {
		fill(table, n, 300+round*10, 1)
		after := sweep(table, nil, 1+round*n/6, 5)
		w := startWriting(table.View(after), nil)
		for ; after != nil; w.next() {
			after = sweep(table, after, 150, 5)
		}
		w.close()
		if ratio := float64(table.Memory()) / float64(table.Bytes()); ratio > 1.6 {
			t.Fatalf("in round %d the table takes %.2f times its records' bytes", round, ratio)
		}
	}
}

func TestWriteFindsDamage(t *testing.T) {
	key := []byte("000000000123")
	for name, offset := range map[string]int{"layout": 0, "length": 7, "value": 30} {
		t.Run(name, func(t *testing.T) {
			table := New(seed, 0)
			defer table.Close()
			fill(table, 2000, 100, 1)
			p := table.partition(table.hash(key))
			pos, _ := table.find(p, table.hash(key), key, new([]byte))
			table.pool.Peek(table.pool.Skip(cellOf(p.Slots[pos]), cellHeader+offset))[0] ^= 0x40

			view := table.View(nil)
			defer view.Close()
			damage, ok := errors.AsType[*Damage](view.Write(io.Discard))
			if !ok || len(damage.Keys) < p.Len()-1 || len(damage.Keys) > p.Len() {
				t.Fatalf("got %v, want the %d keys of the partition", damage, p.Len())
			}
		})
	}
}

func TestDamageOutlastsOverwritesAndSplits(t *testing.T) {
	table := New(seed, 0)
	defer table.Close()
	fill(table, 1, 100, 1)
	r, _ := table.Get([]byte("000000000000"))
	r.Value[0] ^= 1
	fill(table, 2000, 200, 1)
	view := table.View(nil)
	defer view.Close()
	if _, ok := errors.AsType[*Damage](view.Write(io.Discard)); !ok {
		t.Error("the damage went unnoticed")
	}
}
