package table

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"testing"

	"example.com/rulebook/internal/machine/pages"
)

func TestOverwritesUnderViewsCopyNoIndex(t *testing.T) {
	const n = 20_000
	table, now := New(seed, 0), model{}
	defer table.Close()
	put := func(i int, value byte) {
		r := Record{fmt.Appendf(nil, "%012d", i), append(make([]byte, 300), value), 1}
		table.Put(r)
		now[string(r.Key)] = r
	}
	for i := range n {
		put(i, 0)
	}
	before := table.directory.Clone()
	var views []*writing
	for round := range byte(3) {
		views = append(views, startWriting(table.View(nil), maps.Clone(now)))
		for i := range n / 100 {
			put(i, 2*round+1)
			put(i, 2*round+2)
		}
	}
	for i := range n {
		if hash := table.hash(fmt.Appendf(nil, "%012d", i)); table.directory.Find(hash) != before.Find(hash) {
			t.Fatalf("the index of record %d was copied", i)
		}
	}
	for round, w := range views {
		if r, _ := w.view.Get([]byte("000000000007")); r.Value[300] != byte(2*round) {
			t.Errorf("view %d has the value %d", round, r.Value[300])
		}
		w.advance(t, 1<<20)
		w.close()
	}
	now.check(t, table)
}

// A flipped bit in a patch, or in the way to it, is reported unless the view still gets what it should.
func TestADamagedPatchGivesNoWrongRecord(t *testing.T) {
	for bit := range 8 * (8 + patchBytes) {
		table := New(seed, 0)
		fill(table, 10, 100, 1)
		view := table.View(nil)
		want := table.Sum()
		fill(table, 2, 120, 1)
		p := table.partition(0)
		if at := pages.Addr(p.chain.Label) + pages.Addr(bit/8); bit < 8*patchBytes {
			table.pool.Peek(at)[0] ^= 1 << (bit % 8)
		} else {
			p.chain.Label ^= 1 << (bit - 8*patchBytes)
		}
		var out bytes.Buffer
		err := view.Write(&out)
		if got, _ := Stream(&out, seed, func([]Record) error { return nil }); !errors.As(err, new(*Damage)) && (err != nil || got != want) {
			t.Errorf("with bit %d flipped, the view has the sum %v and the error %v", bit, got, err)
		}
		view.Close()
		table.Close()
	}
}
