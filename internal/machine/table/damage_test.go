package table

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"

	"example.com/rulebook/internal/machine/pages"
)

// Whatever then uses the record, the table must go on, and a view must report the damage.
func TestAFlippedBitInALengthOrASlotIsReported(t *testing.T) {
	const lengthBits, addressBits = 32, 36
	for name, use := range map[string]func(*Table, Record){
		"read": func(table *Table, r Record) {
			table.Prefetch([]uint32{table.hash(r.Key)})
			table.Get(r.Key)
		},
		"written and undone": func(table *Table, r Record) {
			var undo Undo
			recorder := table.NewRecorder()
			recorder.Begin(table.Pending())
			_, _, number := recorder.Get(r.Key)
			recorder.Put(number, r.Value, r.Layout)
			table.Accept(recorder.End(), &undo)
			for part := range table.BeginCommit() {
				table.CommitPart(part)
			}
			table.EndCommit()
			table.Revert(&undo)
		},
		"split": func(table *Table, _ Record) { table.split(table.writable(0)) },
		"swept": func(table *Table, _ Record) { sweep(table, nil, 1000, 1) },
	} {
		for bit := range lengthBits + addressBits {
			table := New(seed, 0)
			victim := Record{[]byte("prey"), bytes.Repeat([]byte("v"), pages.Size+300), 1}
			for i := range 100 {
				table.Put(Record{fmt.Append(nil, i), bytes.Repeat([]byte{byte(7 * i)}, 200), 2})
			}
			table.Put(victim)
			p := table.partition(0)
			if pos, _ := table.find(p, table.hash(victim.Key), victim.Key, new([]byte)); bit < lengthBits {
				headOf(table.pool, p.Slots[pos]).header()[4+bit/8] ^= 1 << (bit % 8)
			} else {
				p.Slots[pos] ^= 1 << (bit - lengthBits)
			}
			use(table, victim)
			view := table.View(nil)
			if _, ok := errors.AsType[*Damage](view.Write(io.Discard)); !ok {
				t.Errorf("once the record was %s, the damage to bit %d went unnoticed", name, bit)
			}
			view.Close()
			table.Close()
		}
	}
}
