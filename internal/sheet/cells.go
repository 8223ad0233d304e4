package sheet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"example.com/rulebook/internal/schema"
)

var le = binary.LittleEndian

// cells takes one row at a time between its packed form and a text for each field. Meanwhile it lies as a guest would have it.
type cells struct {
	row   *schema.Type
	guest schema.Guest
}

func newCells(row *schema.Type) *cells {
	const slack = 64 // what unpacking takes beside the row and its bytes
	return &cells{row, schema.Guest{Memory: make([]byte, row.Size&^7+MaxRowBytes+slack)}}
}

// unpack leaves the row at the start of the memory.
func (c *cells) unpack(value []byte) error {
	if len(value) > MaxRowBytes {
		return errMalformed
	}
	g := &c.guest
	clear(g.Memory[:g.Next])
	g.Next, g.End, g.Fuel = 0, uint32(len(g.Memory)), math.MaxInt64
	_, err := g.Unpack(c.row, value)
	return err
}

// appendTexts needs a row of a sheet that is open.
func (c *cells) appendTexts(texts []string, value []byte) []string {
	_ = c.unpack(value) // open has tried that.
	for _, f := range c.row.Fields {
		texts = append(texts, c.text(f.Type.Kind, c.guest.Memory[f.Offset:][:f.Type.Size]))
	}
	return texts
}

func (c *cells) text(kind schema.Kind, field []byte) string {
	var word [8]byte
	unused := 64 - 8*copy(word[:], field)
	switch bits := le.Uint64(word[:]); {
	case kind == schema.String:
		return string(c.guest.Memory[bits:][:le.Uint64(field[8:])])
	case kind == schema.Bool:
		return strconv.FormatBool(bits != 0)
	case kind == schema.Float64:
		return strconv.FormatFloat(math.Float64frombits(bits), 'f', -1, 64)
	case signed(kind):
		return strconv.FormatInt(int64(bits)<<unused>>unused, 10)
	default:
		return strconv.FormatUint(bits, 10)
	}
}

func signed(kind schema.Kind) bool { return schema.Int8 <= kind && kind <= schema.Int64 }

var errLongRow = fmt.Errorf("it takes over %d bytes", MaxRowBytes)

// pack is the inverse of appendTexts, for a file with the given decimal mark.
func (c *cells) pack(dst []byte, texts []string, mark rune) ([]byte, error) {
	g, free := &c.guest, int(c.row.Size)
	for i, f := range c.row.Fields {
		field, text := g.Memory[f.Offset:][:f.Type.Size], texts[i]
		if f.Type.Kind == schema.String {
			if copy(g.Memory[free:], text) < len(text) {
				return nil, errLongRow
			}
			le.PutUint64(field, uint64(free))
			le.PutUint64(field[8:], uint64(len(text)))
			free += len(text)
			continue
		}
		bits, err := parseScalar(text, f.Type, mark)
		if err != nil {
			return nil, fmt.Errorf("%s is %.40q, which %w", f.Name, text, err)
		}
		copy(field, le.AppendUint64(make([]byte, 0, 8), bits))
	}
	g.Fuel = math.MaxInt64
	value, err := g.Pack(dst, c.row, 0)
	if len(value)-len(dst) > MaxRowBytes {
		return nil, errLongRow
	}
	return value, err
}

// parseScalar returns the bits of a bool or a number. Its error goes on from "which".
func parseScalar(text string, t *schema.Type, mark rune) (bits uint64, err error) {
	if t.Kind == schema.Bool {
		return parseBool(text)
	}
	n, ok := splitNumber(text)
	switch {
	case text == "":
		return 0, errors.New("is empty: write 0, if that is meant")
	case !ok && (strings.HasPrefix(text, "(") || strings.ContainsAny(text, "-−") || strings.HasSuffix(text, "R")): // as in 5 DR
		return 0, errors.New("is not a number: write only its digits, after a minus sign if it is negative")
	case !ok:
		return 0, errors.New("is not a number: write only its digits, with no unit or formula")
	case t.Kind == schema.Float64:
		return n.float(mark)
	}
	return n.integer(t)
}

func parseBool(text string) (uint64, error) {
	switch strings.ToLower(text) {
	case "true", "yes", "1":
		return 1, nil
	case "false", "no", "0":
		return 0, nil
	}
	return 0, errors.New("is neither true nor false: write one of those, or yes, no, 1 or 0")
}
