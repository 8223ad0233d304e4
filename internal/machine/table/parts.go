package table

import (
	"encoding/binary"
	"io"
	"iter"
)

// A Part is some of a view's records. Several goroutines may each read one at a time.
type Part struct {
	piece Piece
	skip  int // bytes that come before its partitions
}

// Parts is Pieces for a reader that wants the records.
func (v *View) Parts(size int) iter.Seq2[Part, error] {
	return func(yield func(Part, error) bool) {
		next := v.Pieces(size)
		for skip := len([...]byte{v.start, ^v.start}); ; skip = 0 {
			piece, err := next()
			if err == io.EOF || !yield(Part{piece, skip}, err) || err != nil {
				return
			}
		}
	}
}

// Done lets go of a part that has been read. It follows the rules of [Piece.Done].
func (p Part) Done() error { return p.piece.Done() }

// Read copies the part into *buf, and gives each record to visit, until that fails.
func (p Part) Read(buf *[]byte, visit func(Record) error) (err error) {
	if *buf, err = p.piece.Fill((*buf)[:0]); err != nil {
		return err
	}
	for rest := (*buf)[p.skip:]; len(rest) > 0; {
		end := sectionHeader + int(binary.LittleEndian.Uint32(rest[1:]))
		for b := body(rest[sectionHeader:end]); len(b) > 0; b = b[b.size():] {
			if err := visit(b[:b.size()].record()); err != nil {
				return err
			}
		}
		rest = rest[end:]
	}
	return nil
}
