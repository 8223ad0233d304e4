package table

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"

	"pgregory.net/rapid"
)

// A bustle is a trial whose views and conversions are on goroutines of their own.
type bustle struct {
	*trial
	others  sync.WaitGroup
	written []*writing
}

func (b *bustle) writeBeside(t *rapid.T) {
	w := &writing{want: maps.Clone(b.model), view: b.table.View([]byte(b.keys(t)[0]))}
	b.written = append(b.written, w)
	b.others.Go(func() {
		defer w.view.Close()
		w.err = w.view.Write(writerFunc(func(piece []byte) (int, error) {
			runtime.Gosched()
			return w.out.Write(piece)
		}))
	})
}

func (b *bustle) prepareBeside(t *rapid.T) {
	s := b.sweep
	s.Lend(b.cursor, rapid.SampledFrom([]int{2, 128}).Draw(t, "lent"))
	interrupted := func() bool {
		runtime.Gosched()
		return rand.IntN(50) == 0
	}
	for range 2 {
		b.others.Go(func() {
			for s.Prepare(convert, math.MaxInt64, interrupted) {
			}
		})
	}
}

// beside returns an action that may first set other goroutines to work.
func (b *bustle) beside(action func(*rapid.T)) func(*rapid.T) {
	return func(t *rapid.T) {
		switch rapid.IntRange(0, 5).Draw(t, "beside") {
		case 4:
			b.writeBeside(t)
		case 5:
			b.prepareBeside(t)
		}
		action(t)
	}
}

func TestAgainstAModelBesideOtherGoroutines(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := New(seed, rapid.SampledFrom([]int{0, 3, shardBits}).Draw(t, "partition bits"))
		defer table.Close()
		b := &bustle{trial: &trial{table: table, model: model{}, random: rand.NewChaCha8([32]byte{})}}
		defer b.others.Wait()
		b.sweep, b.recorder = table.BeginSweep(1, 2), table.NewRecorder()
		b.mark(t)
		t.Repeat(map[string]func(*rapid.T){
			"put": b.beside(b.put), "resize": b.beside(b.resize), "resize more": b.beside(b.resize), "delete": b.beside(b.delete),
			"step": b.beside(b.step), "revert": b.beside(b.revert), "settle": b.beside(b.settle), "mark": b.mark,
			"": func(t *rapid.T) { b.model.check(t, table) },
		})
		b.sweep.End()
		b.others.Wait()
		for _, w := range b.written {
			loaded := New(seed, 0)
			if err := errors.Join(w.err, loaded.Load(&w.out, sideBySide)); err != nil {
				t.Fatal(err)
			}
			w.want.check(t, loaded)
			loaded.Close()
		}
		b.countPages(t)
	})
}

// The models' tables are too small for a shard's writer to split a partition.
func TestShardsSplitSideBySideUnderAView(t *testing.T) {
	table := New(seed, shardBits)
	defer table.Close()
	tr := &trial{table: table, model: model{}, recorder: table.NewRecorder()}
	tr.mark(nil)
	split := 0
	for round := range 8 {
		w := startWriting(table.View([]byte{byte(round)}), maps.Clone(tr.model))
		w.next()
		if round%2 == 0 {
			w.advance(t, 1<<20) // so that records gain tails
		}
		for i := range 4000 * (round + 1) {
			r := Record{[]byte{byte(i), byte(i >> 8)}, bytes.Repeat([]byte{byte(i + round)}, 40+7*round), 1}
			tr.write(string(r.Key), func(number int) { tr.recorder.Put(number, r.Value, r.Layout) })
			tr.model[string(r.Key)] = r
		}
		var reader sync.WaitGroup
		reader.Go(func() {
			for more := true; more; _, more = w.next() {
			}
		})
		before := len(chains(table))
		sideBySide(table.BeginCommit(), table.CommitPart)
		split += len(chains(table)) - before
		table.EndCommit()
		tr.recorder.Reset()
		if reader.Wait(); round%2 == 1 {
			w.advance(t, 1)
		}
		w.close()
	}
	if tr.model.check(t, table); split < shards {
		t.Errorf("the shards split only %d partitions", split)
	}
	table.Revert(tr.undo())
	model{}.check(t, table)
}
