package sheet

import (
	"math"

	"example.com/rulebook/internal/schema"
)

// cells holds one row at a time, laid out as a guest would have it.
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
	c.clear()
	_, err := c.guest.Unpack(c.row, value)
	return err
}

func (c *cells) clear() {
	g := &c.guest
	clear(g.Memory[:g.Next])
	g.Next, g.End, g.Fuel = 0, uint32(len(g.Memory)), math.MaxInt64
}
