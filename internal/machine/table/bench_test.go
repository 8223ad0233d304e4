package table

import (
	"bufio"
	"encoding/binary"
	"flag"
	"io"
	"math/rand/v2"
	"testing"
	"time"
)

var benchRecords = flag.Int("records", 1_000_000, "the size of the table in benchmarks")

// pauses times single operations.
type pauses struct {
	longest time.Duration
	long    int // over a millisecond
}

func (p *pauses) time(f func()) {
	start := time.Now()
	f()
	took := time.Since(start)
	if p.longest = max(p.longest, took); took > time.Millisecond {
		p.long++
	}
}

func (p *pauses) report(b *testing.B, table *Table) {
	b.ReportMetric(float64(p.longest.Microseconds()), "longest-µs")
	b.ReportMetric(float64(p.long), "over-1ms")
	b.ReportMetric(float64(table.Memory())/float64(table.Bytes()), "memory/bytes")
}

// load changes random records of 240 to 360 bytes by a few bytes each.
type load struct {
	table *Table
	key   [12]byte
	value [1024]byte
}

func (l *load) update(n int) {
	binary.LittleEndian.PutUint64(l.key[:], uint64(n))
	size := 240 + n%121
	if r, ok := l.table.Get(l.key[:]); ok {
		size = min(max(copy(l.value[:], r.Value)+rand.IntN(17)-8, 200), 500)
	}
	l.table.Put(Record{l.key[:], l.value[:size], 1})
}

// BenchmarkTable runs its parts on one table, in order. Use -benchtime=1x.
func BenchmarkTable(b *testing.B) {
	n := *benchRecords
	l := &load{table: New(seed, 0)}
	defer l.table.Close()
	part := func(name string, f func(b *testing.B, p *pauses)) {
		b.Run(name, func(b *testing.B) {
			var p pauses
			for b.Loop() {
				f(b, &p)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*n), "ns/record")
			p.report(b, l.table)
		})
	}
	part("insert", func(_ *testing.B, p *pauses) {
		for i := range n {
			p.time(func() { l.update(i) })
		}
	})
	part("update", func(_ *testing.B, p *pauses) {
		for range n / 10 {
			p.time(func() {
				for range 10 {
					l.update(rand.IntN(n))
				}
			})
		}
	})
	// For each record that the sweep makes a tenth larger, a command changes one,
	// and snapshots, back to back, write out about three.
	part("migrate", func(_ *testing.B, p *pauses) {
		var w *writing
		for after := sweep(l.table, nil, 1, 30); after != nil; {
			if w == nil {
				p.time(func() { w = startWriting(l.table.View(after), nil) })
			}
			p.time(func() { after = sweep(l.table, after, 100, 30) })
			for range 100 {
				p.time(func() { l.update(rand.IntN(n)) })
			}
			w.out.Reset()
			if _, more := w.next(); !more {
				w.close()
				w = nil
			}
		}
		if w != nil {
			w.close()
		}
	})
	part("write", func(b *testing.B, p *pauses) {
		var view *View
		p.time(func() { view = l.table.View(nil) })
		defer view.Close()
		if err := view.Write(io.Discard); err != nil {
			b.Fatal(err)
		}
	})
	part("write and load", func(b *testing.B, _ *pauses) {
		r, w := io.Pipe()
		view, loaded := l.table.View(nil), New(seed, 0)
		defer view.Close()
		defer loaded.Close()
		go func() { w.CloseWithError(view.Write(w)) }()
		err := loaded.Load(bufio.NewReaderSize(r, 256<<10), sideBySide)
		if _, end := io.Copy(io.Discard, r); err != nil || end != nil {
			b.Fatal(err, end)
		}
	})
}

func BenchmarkTinyTable(b *testing.B) {
	for b.Loop() {
		table := New(seed, 0)
		table.Put(Record{[]byte("key"), []byte("value"), 1})
		table.Close()
	}
}

// BenchmarkFirstWritesUnderAView overwrites one record in 250, as two seconds of calls do to 30 million accounts. Use -benchtime=1x.
func BenchmarkFirstWritesUnderAView(b *testing.B) {
	n := *benchRecords
	l := &load{table: New(seed, 0)}
	defer l.table.Close()
	for i := range n {
		l.update(i)
	}
	view, before := l.table.View(nil), l.table.Memory()
	defer view.Close()
	for b.Loop() {
		for range n / 250 {
			l.update(rand.IntN(n))
		}
	}
	writes := float64(b.N * (n / 250))
	b.ReportMetric(float64(b.Elapsed())/writes, "ns/op")
	b.ReportMetric(float64(l.table.Memory()-before)/writes, "fresh-B/op")
}
