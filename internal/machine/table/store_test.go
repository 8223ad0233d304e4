package table

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"example.com/rulebook/internal/machine/pages"
)

// Every length meets the end of a cell and of a tail, and with the padding, those meet the end of a page.
func TestARecordGrowsAndShrinksByteByByte(t *testing.T) {
	content := make([]byte, 1000)
	rand.NewChaCha8([32]byte{}).Read(content)
	for _, keyLength := range []int{1, 6, 7, 22, MaxKey} {
		for padding := pages.Size - 700; padding < pages.Size; padding += unit {
			table, key := New(seed, 0), bytes.Repeat([]byte("k"), keyLength)
			want := model{"padding": {[]byte("padding"), make([]byte, padding), 1}}
			table.Put(want["padding"])
			for i := range 400 {
				want[string(key)] = Record{key, content[i:][:min(i, 400-i)], 1}
				table.Put(want[string(key)])
				want.check(t, table)
			}
			table.Close()
		}
	}
}

// chains returns where each partition's chain starts, which changes when it is compacted.
func chains(table *Table) (starts []pages.Addr) {
	for next := uint64(0); next <= lastHash; {
		p := table.partition(uint32(next))
		starts, next = append(starts, p.chain.Start()), next+p.Span().Size()
	}
	return starts
}

// compacted returns the share of the partitions that a change compacts.
func compacted(table *Table, change func()) float64 {
	before, n := chains(table), 0
	change()
	for i, start := range chains(table) {
		if start != before[i] {
			n++
		}
	}
	return float64(n) / float64(len(before))
}

func TestRecordsThatGrowALittleLeaveNothingToCompact(t *testing.T) {
	table := New(seed, 6)
	defer table.Close()
	fill(table, 16_000, 300, 1)
	if share := compacted(table, func() { fill(table, 16_000, 340, 1) }); share > 0 {
		t.Errorf("%.2f of the partitions were compacted", share)
	}
}

func TestPartitionsAreNotCompactedAllAtOnce(t *testing.T) {
	table := New(seed, 6)
	defer table.Close()
	fill(table, 8000, 2000, 1)
	total := 0.0
	for size := 1980; size > 1740; size -= 20 {
		share := compacted(table, func() { fill(table, 8000, size, 1) })
		if total += share; share > 0.3 {
			t.Errorf("a hundredth more garbage had %.2f of the partitions compacted", share)
		}
	}
	if total < 1 {
		t.Errorf("an eighth is garbage, and only %.2f of the partitions were compacted", total)
	}
}

// Cells, tails, a view and what a sweep leaves for undo lie on both sides of each bit that an address has gained.
func TestRecordsLieBeyond64GiB(t *testing.T) {
	const n = 3000
	for boundary := pages.Addr(64 << 30); boundary < pages.MaxBytes; boundary *= 2 {
		table := newIn(pages.NewPoolAbove(boundary-256<<10), seed, 0)
		fill(table, n, 300, 1)
		fill(table, n, 330, 1)
		want := model{}
		for i := range n {
			key := fmt.Appendf(nil, "%012d", i)
			want[string(key)] = Record{key, make([]byte, 330-32+i%64), 1}
		}
		w := startWriting(table.View(nil), want)
		var undo Undo
		if _, err := table.BeginSweep(1, 2).Step(nil, growBy(9), passAll, &undo); err != nil || table.Count(2) != n {
			t.Fatalf("the step converted %d records, with %v", table.Count(2), err)
		}
		table.Revert(&undo)
		want.check(t, table)
		w.advance(t, 1<<20)
		w.close()
		table.Close()
	}
}
