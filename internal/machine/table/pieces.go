package table

import (
	"io"
	"sync"

	"example.com/rulebook/internal/machine/pages"
)

// Prototype: a view as 256 pieces, one for each stripe, which are written and loaded side by side.
// The table must have at least 8 partition bits.

// Pieces is their number.
const Pieces = stripes

// A PieceWriter writes a view's pieces from any goroutines.
type PieceWriter struct {
	view *View
	mu   sync.Mutex
	done [stripes]bool
	sum  Sum
}

// Pieces is an alternative to Write.
func (v *View) Pieces() *PieceWriter { return &PieceWriter{view: v} }

// Write writes the nth piece from the view's start. The view lets go of a piece once all before it are written too.
func (pw *PieceWriter) Write(n int, w io.Writer) error {
	v := pw.view
	stripe := v.start + uint8(n)
	if _, err := w.Write([]byte{stripe, ^stripe}); err != nil {
		return err
	}
	var total Sum
	var section []byte
	for done := uint64(0); done < 1<<stripeShift; {
		p := pages.As[partition](v.pool, v.directory.Find(uint32(stripe)<<stripeShift+uint32(done)))
		var sum Sum
		if section, sum = appendSection(section[:0], v.pool, v.seed, p); sum != p.sum {
			return damageIn(section)
		}
		if _, err := w.Write(section); err != nil {
			return err
		}
		total, done = total.Plus(sum), done+p.Span().Size()
	}
	pw.mu.Lock()
	defer pw.mu.Unlock()
	pw.done[n], pw.sum = true, pw.sum.Plus(total)
	for v.passed.Load() < stripes && pw.done[v.passed.Load()] {
		v.passed.Add(1)
	}
	if v.passed.Load() == stripes && pw.sum != v.sum {
		return &Damage{}
	}
	return nil
}

// LoadPieces empties a new table, and returns a function that loads one piece. Any goroutines may call that.
func (t *Table) LoadPieces() func(io.Reader) error {
	t.dropPartitions()
	var mu sync.Mutex
	return func(r io.Reader) error {
		in, err := newSectionReader(r)
		if err != nil {
			return err
		}
		in.skip = lastHash + 1 - 1<<stripeShift
		in.place = func(s pages.Span) *partition {
			mu.Lock()
			defer mu.Unlock()
			return t.newPartition(s)
		}
		var f filler
		for in.read(); in.err == nil && len(in.sections) > 0; in.read() {
			for _, s := range in.sections {
				f.fill(t, s)
			}
		}
		if in.err != nil {
			return in.err
		} else if f.malformed {
			return errMalformed
		}
		mu.Lock()
		defer mu.Unlock()
		t.add(&f.tally)
		return nil
	}
}
