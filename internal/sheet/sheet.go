// Package sheet owns the tables of constants that lie in a module beside its code, and their CSV form.
//
// A sheet is a custom section, so a new one makes a new module, and that is an ordinary version. Its bytes follow from its
// rows alone, and come from strangers: [In] checks all of them, so that a look-up cannot fail.
package sheet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"math/bits"

	"example.com/rulebook/internal/schema"
)

// Limits on a sheet. They are part of host level 2.
const (
	MaxRows     = 1_000_000
	MaxKeyBytes = 255
	MaxRowBytes = 4 << 10
	MaxBytes    = 64 << 20 // of all a module's sheets, before they are compressed
)

// A Sheet never changes, and is safe for concurrent use.
//
// Its content is a series of pieces, each a varint length and that many bytes: the row type as text, the
// heading of the key's column, and then a key and a packed value for each row, in the order of the keys.
type Sheet struct {
	Row       *schema.Type
	KeyColumn string
	Missing   bool // the module only declares it, so it is empty without anyone having chosen that

	content, rows []byte
	section       []byte // that it came from, if any
	count         int

	// The index has open addressing. A slot holds the high half of a key's hash, and 1 more than its offset in rows.
	slots   []uint64
	seed    maphash.Seed // random, so that no choice of keys is slow; no result or fuel depends on it
	lengths []uint8      // of the keys, longest first
}

// defaultKeyColumn heads a sheet that has had no file.
const defaultKeyColumn = "key"

func begin(row *schema.Type, keyColumn string) []byte {
	return appendPiece(appendPiece(nil, row.String()), keyColumn)
}

func appendPiece[T string | []byte](b []byte, piece T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(piece))), piece...)
}

// cutPiece returns a nil piece if there is no whole one.
func cutPiece(b []byte) (piece, rest []byte) {
	size, n := binary.Uvarint(b)
	if n <= 0 || size > uint64(len(b)-n) {
		return nil, nil
	}
	return b[n:][:size], b[n:][size:]
}

var errMalformed = errors.New("its section is malformed")

// open checks a sheet's content, and indexes it. The sheet keeps the bytes.
func open(content []byte, row *schema.Type) (*Sheet, error) {
	typeText, rest := cutPiece(content)
	keyColumn, rows := cutPiece(rest)
	switch {
	case keyColumn == nil || len(keyColumn) > MaxKeyBytes:
		return nil, errMalformed
	case string(typeText) != row.String():
		return nil, fmt.Errorf("its rows are %.200q, and the rules need %v", typeText, row)
	}
	s := &Sheet{Row: row, KeyColumn: string(keyColumn), content: content, rows: rows, seed: maphash.MakeSeed()}
	if err := s.check(); err != nil {
		return nil, err
	}
	s.index()
	return s, nil
}

func (s *Sheet) check() error {
	var key, value, previous []byte
	var hasLength [MaxKeyBytes + 1]bool
	cells := newCells(s.Row)
	for rest := s.rows; len(rest) > 0; previous = key {
		key, rest = cutPiece(rest)
		value, rest = cutPiece(rest)
		if value == nil || len(key) > MaxKeyBytes || bytes.Compare(previous, key) >= 0 || cells.unpack(value) != nil {
			return errMalformed
		}
		hasLength[len(key)] = true
		s.count++
	}
	if s.count > MaxRows {
		return fmt.Errorf("it has %d rows, and the limit is %d", s.count, MaxRows)
	}
	for length := MaxKeyBytes; length > 0; length-- {
		if hasLength[length] {
			s.lengths = append(s.lengths, uint8(length))
		}
	}
	return nil
}

const offsetBits = 32

func (s *Sheet) index() {
	s.slots = make([]uint64, 1<<bits.Len(uint(s.count+s.count/2)))
	mask := uint64(len(s.slots) - 1)
	for rest := s.rows; len(rest) > 0; {
		offset := len(s.rows) - len(rest)
		var key []byte
		key, rest = cutPiece(rest)
		_, rest = cutPiece(rest)
		hash := maphash.Bytes(s.seed, key)
		i := hash & mask
		for s.slots[i] != 0 {
			i = (i + 1) & mask
		}
		s.slots[i] = hash>>offsetBits<<offsetBits | uint64(offset+1)
	}
}

// Len returns the number of rows. A nil sheet has none.
func (s *Sheet) Len() int {
	if s == nil {
		return 0
	}
	return s.count
}

// SameKey reports whether two sheets' key columns have one heading.
func (s *Sheet) SameKey(other *Sheet) bool { return fold(s.KeyColumn) == fold(other.KeyColumn) }

// KeyHasMoved reports whether next's file, which had these unused headings, has the key's column in another place than first.
func (s *Sheet) KeyHasMoved(next *Sheet, unused []string) bool {
	return findHeading(unused, s.KeyColumn) >= 0 || !s.SameKey(next) && findHeading(fieldNames(next.Row), s.KeyColumn) >= 0
}

// Get returns the packed row with this key.
func (s *Sheet) Get(key []byte) (value []byte, found bool) {
	hash, mask := maphash.Bytes(s.seed, key), uint64(len(s.slots)-1)
	for i := hash & mask; s.slots[i] != 0; i = (i + 1) & mask {
		if (s.slots[i]^hash)>>offsetBits != 0 {
			continue
		}
		if candidate, rest := cutPiece(s.rows[uint32(s.slots[i])-1:]); bytes.Equal(candidate, key) {
			value, _ = cutPiece(rest)
			return value, true
		}
	}
	return nil, false
}

// Longest is Get for the longest of the sheet's keys that key begins with. It also returns how many
// lengths it tried, which depends only on the rows and the key.
func (s *Sheet) Longest(key []byte) (value []byte, found bool, tried int) {
	for _, length := range s.lengths {
		if int(length) > len(key) {
			continue
		}
		tried++
		if value, found = s.Get(key[:length]); found {
			break
		}
	}
	return value, found, tried
}
