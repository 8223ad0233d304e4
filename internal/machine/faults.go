//go:build faults

package machine

import (
	"sync/atomic"

	"example.com/rulebook/internal/machine/table"
)

type faults struct{ miscompute atomic.Bool }

// Miscompute makes the next record that a call writes silently wrong. Any goroutine may call it.
func (m *Machine) Miscompute() { m.faults.miscompute.Store(true) }

func (f *faults) due() bool { return f.miscompute.Load() }

// tamper changes the last byte. The record still decodes if that is text or part of a number, and not if it is a length.
func (f *faults) tamper(value []byte) []byte {
	if len(value) > 0 && f.miscompute.CompareAndSwap(true, false) {
		value[len(value)-1] = value[len(value)-1]%127 + 1
	}
	return value
}

// FlipBit flips a bit of the record under key, or of the first record if key is
// empty, as failing memory might. It reports whether there was such a record.
func (m *Machine) FlipBit(key string) bool {
	if key == "" {
		view := m.table.View(nil)
		defer view.Close()
		view.Scan(table.Stripes, func(r table.Record) bool {
			key = string(r.Key)
			return false
		})
	}
	return m.table.FlipBit([]byte(key))
}
