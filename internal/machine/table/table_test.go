package table

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"example.com/rulebook/internal/machine/pages"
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
		sum, size = sum.Plus(Hash(appendBody(nil, r.Key, r.Value, r.Layout), seed)), size+uint64(len(r.Key)+len(r.Value))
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

func sideBySide(parts int, do func(part int)) {
	var wg sync.WaitGroup
	for part := range parts {
		wg.Go(func() { do(part) })
	}
	wg.Wait()
}

func commit(table *Table) {
	sideBySide(table.BeginCommit(), table.CommitPart)
	table.EndCommit()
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
		if err := errors.Join(w.err, loaded.Load(&w.out, sideBySide)); err != nil || w.out.Len() > 0 {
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
	recorder *Recorder
	sweep    *Sweep
	cursor   []byte
	above    pages.Addr // where its pool begins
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
	layout := uint32(rapid.IntRange(1, 2).Draw(t, "layout"))
	for _, key := range keys[:min(len(keys), 2<<20/(most+1))] {
		r := Record{[]byte(key), tr.value(most), layout}
		tr.write(key, func(number int) { tr.recorder.Put(number, r.Value, layout) })
		tr.model[key] = r
	}
	tr.commit(t)
}

// resize makes records a little longer or shorter, so that they gain, outgrow and leave their tails.
func (tr *trial) resize(t *rapid.T) {
	percent := rapid.IntRange(70, 160).Draw(t, "percent")
	for _, key := range tr.keys(t) {
		if r, ok := tr.model[key]; ok {
			r.Value = make([]byte, min((len(r.Value)+8)*percent/100, MaxValue))
			tr.random.Read(r.Value)
			tr.write(key, func(number int) { tr.recorder.Put(number, r.Value, r.Layout) })
			tr.model[key] = r
		}
	}
	tr.commit(t)
}

func (tr *trial) delete(t *rapid.T) {
	for _, key := range tr.keys(t) {
		tr.write(key, tr.recorder.Delete)
		delete(tr.model, key)
		tr.recorder.Begin(tr.table.Pending())
		if _, found, _ := tr.recorder.Get([]byte(key)); found {
			t.Fatalf("%q is still there", key)
		}
	}
	tr.commit(t)
}

func (tr *trial) undo() *Undo { return tr.marks[len(tr.marks)-1].undo }

// write is a call that writes one key.
func (tr *trial) write(key string, write func(number int)) {
	tr.recorder.Begin(tr.table.Pending())
	_, _, number := tr.recorder.Get([]byte(key))
	write(number)
	tr.table.Accept(tr.recorder.End(), tr.undo())
}

func (tr *trial) commit(*rapid.T) {
	commit(tr.table)
	tr.recorder.Reset()
}

var errStuck, errTrouble = errors.New("stuck"), errors.New("trouble")

// convert makes some records longer and some shorter, and leaves some stuck.
func convert(r Record) (Conversion, error) {
	c := Conversion{Fuel: int64(len(r.Value))}
	switch value := slices.Concat(r.Key, r.Value, r.Value); len(r.Value) % 7 {
	case 0:
		c.Stuck = errStuck
	case 1:
		c.Value = value[:len(value)/5]
	default:
		c.Value = value[:min(len(value), MaxValue)]
	}
	return c, nil
}

// step takes a few steps, from the cursor or from some key, which need not be in the table.
func (tr *trial) step(t *rapid.T) {
	switch rapid.IntRange(0, 5).Draw(t, "from") {
	case 0:
		tr.cursor = nil
	case 1:
		tr.cursor = []byte(tr.keys(t)[0])
	}
	want := tr.model.ordered()
	if tr.cursor != nil {
		with := maps.Clone(tr.model)
		with[string(tr.cursor)] = Record{Key: tr.cursor}
		want = with.ordered()
		want = want[slices.IndexFunc(want, func(r Record) bool { return bytes.Equal(r.Key, tr.cursor) })+1:]
	}
	for _, most := range rapid.SliceOfN(rapid.SampledFrom([]int{1, 100, 5000}), 1, 3).Draw(t, "most") {
		stretch, met := want[:min(most, len(want))], 0
		last, err := tr.sweep.Step(tr.cursor, convert, func(got Passed) bool {
			if met == len(stretch) || got != tr.pass(stretch[met]) {
				t.Fatalf("after %q, the step met %+v as record %d", tr.cursor, got, met)
			}
			tr.cursor, met = stretch[met].Key, met+1
			return met < most
		}, tr.undo())
		if err != nil || met != len(stretch) || !bytes.Equal(last, tr.cursor) {
			t.Fatalf("the step met %d records up to %q, with %v; want %d up to %q", met, last, err, len(stretch), tr.cursor)
		}
		want = want[met:]
	}
}

// pass does to the model what a step does to a record.
func (tr *trial) pass(r Record) Passed {
	if r.Layout != 1 {
		return Passed{}
	}
	c, _ := convert(r)
	if c.Stuck == nil {
		tr.model[string(r.Key)] = Record{r.Key, c.Value, 2}
	}
	return Passed{Bytes: len(r.Key) + len(r.Value), Fuel: c.Fuel, Stuck: c.Stuck}
}

// stumble takes a step that meets trouble, unless all is prepared, and so changes nothing.
func (tr *trial) stumble(t *rapid.T) {
	left := rapid.IntRange(0, 300).Draw(t, "conversions")
	troubled := func(r Record) (Conversion, error) {
		if left--; left < 0 {
			return Conversion{}, errTrouble
		}
		return convert(r)
	}
	tr.sweep.Prepare(troubled, math.MaxInt64, never)
	if _, err := tr.sweep.Step(nil, troubled, func(Passed) bool { return true }, tr.undo()); err == nil {
		for _, r := range tr.model {
			tr.pass(r)
		}
	}
}

func never() bool { return false }

func (tr *trial) prepare(t *rapid.T) {
	tr.sweep.Lend(tr.cursor, 128)
	for range rapid.SampledFrom([]int{0, 1, 200}).Draw(t, "partitions") {
		tr.sweep.Prepare(convert, rapid.SampledFrom([]int64{1000, math.MaxInt64}).Draw(t, "fuel"), func() bool { return tr.random.Uint64()%(4*PrefetchRun) == 0 })
	}
}

func (tr *trial) sweepAfresh(*rapid.T) {
	tr.sweep.End()
	tr.sweep = tr.table.BeginSweep(1, 2)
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

// settle forgets how to undo some changes, which frees the chains that a sweep has replaced.
func (tr *trial) settle(t *rapid.T) {
	tr.mark(t)
	i := rapid.IntRange(1, len(tr.marks)-1).Draw(t, "mark")
	for _, m := range tr.marks[:i] {
		m.undo.Reset()
	}
	tr.marks = tr.marks[i:]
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

// countPages lets go of all but the table. Every page must then be a partition's or free, and only one of the two.
func (tr *trial) countPages(t *rapid.T) {
	for _, m := range tr.marks {
		m.undo.Reset()
	}
	for _, w := range tr.writings {
		w.advance(t, 1<<20)
		w.close()
	}
	tr.writings = nil
	table, pool := tr.table, tr.table.pool
	table.reclaim()
	pool.Return(&table.stock)
	for i := range table.writers {
		pool.Return(&table.writers[i].stock)
	}
	counted := int(tr.above >> 12)
	for next := uint64(0); next <= lastHash; {
		p := table.partition(uint32(next))
		counted, next = counted+1+(int(p.used)+pages.Size-1)/pages.Size, next+p.Span().Size()
	}
	for memory := pool.Bytes(); ; counted++ {
		id := pool.Take()
		if pool.Bytes() > memory {
			if counted != int(id)-1 {
				t.Fatalf("%d pages are in use or free, of %d", counted, id-1)
			}
			break
		}
		clear(pages.As[[pages.Size]byte](pool, id)[:])
	}
	tr.model.check(t, table)
}

func TestAgainstAModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bits := rapid.SampledFrom([]int{0, 0, 3, shardBits, 9}).Draw(t, "partition bits")
		above := rapid.SampledFrom([]pages.Addr{0, 0, 0, 64<<30 - 64<<10, 512<<30 - 64<<10}).Draw(t, "first address")
		tr := &trial{table: newIn(pages.NewPoolAbove(above), seed, bits), above: above, model: model{}, random: rand.NewChaCha8([32]byte{})}
		tr.sweep = tr.table.BeginSweep(1, 2)
		tr.recorder = tr.table.NewRecorder()
		tr.mark(t)
		t.Repeat(map[string]func(*rapid.T){
			"put": tr.put, "put more": tr.put, "resize": tr.resize, "resize more": tr.resize, "delete": tr.delete,
			"step": tr.step, "step more": tr.step, "stumble": tr.stumble, "prepare": tr.prepare, "sweep afresh": tr.sweepAfresh,
			"mark": tr.mark, "revert": tr.revert, "settle": tr.settle, "view": tr.view, "view more": tr.view,
			"": func(t *rapid.T) { tr.model.check(t, tr.table) },
		})
		tr.sweep.End()
		if rapid.Bool().Draw(t, "count pages") {
			tr.countPages(t)
		}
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

func growBy(more int) Converter {
	return func(r Record) (Conversion, error) { return Conversion{Value: make([]byte, len(r.Value)+more)}, nil }
}

// sweep takes the next n records to layout 2, with more bytes. It returns the last key, or nil at the end.
func sweep(table *Table, after []byte, n, more int) []byte {
	if table.sweep == nil {
		table.BeginSweep(1, 2)
	}
	var undo Undo
	defer undo.Reset()
	last, _ := table.sweep.Step(after, growBy(more), func(Passed) bool { n--; return n > 0 }, &undo)
	if n > 0 {
		table.sweep.End()
		return nil
	}
	return last
}

func TestAStepHoldsOnlyPartitionsThatItChanges(t *testing.T) {
	table := New(seed, 10)
	defer table.Close()
	fill(table, 2000, 100, 2)
	fill(table, 3, 100, 1)
	s := table.BeginSweep(1, 2)
	if _, err := s.Step(nil, growBy(1), func(Passed) bool { return true }, new(Undo)); err != nil || len(s.rewrites)+len(s.spare) > 4 {
		t.Errorf("got %v, with %d rewrites and %d spare", err, len(s.rewrites), len(s.spare))
	}
}

// As with views, the race detector checks what a sweep lends.
func TestSweepsArePreparedBesideChanges(t *testing.T) {
	var sums [2]Sum
	for round := range sums { // the first prepares nothing
		table := New(seed, 4)
		for range 10 {
			fill(table, 1000, 100, 1)
			s := table.BeginSweep(1, 2)
			var wg sync.WaitGroup
			for after, n := []byte{}, 0; after != nil; n++ {
				s.Lend(after, 128)
				for range 2 * round {
					wg.Go(func() {
						for s.Prepare(growBy(20), math.MaxInt64, func() bool { return rand.IntN(3*PrefetchRun) == 0 }) {
						}
					})
				}
				fill(table, 10*n, 100+n, 2)
				table.Delete(fmt.Appendf(nil, "%012d", 999-n))
				after = sweep(table, after, 50, 20)
			}
			wg.Wait()
			view := table.View(nil)
			if err := view.Write(io.Discard); err != nil || table.Count(1) > 0 {
				t.Fatalf("got %v, with %d records left", err, table.Count(1))
			}
			view.Close()
		}
		sums[round] = table.Sum()
		table.Close()
	}
	if sums[0] != sums[1] {
		t.Error("preparing changed the result")
	}
}

// Records grow, by commands and by sweeps, while views are written a little faster than a sweep goes.
func TestMemoryStaysInProportion(t *testing.T) {
	table := New(seed, 0)
	defer table.Close()
	const n = 50_000
	for round := range 6 {
		fill(table, n, 300+round*10, 1)
		after := sweep(table, nil, 1, 5)
		for range round * n / 6 / 150 {
			after = sweep(table, after, 150, 5)
		}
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
