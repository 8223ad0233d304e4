package table

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
)

// damageTail spoils the head of a record that has a tail. The damage must be reported, and must
// neither stop the table nor spread to other records when that one is read, written or swept.
func damageTail(t *testing.T, spoil func(*head)) {
	t.Helper()
	for name, use := range map[string]func(*Table, Record){
		"read":    func(table *Table, r Record) { table.Get(r.Key) },
		"written": func(table *Table, r Record) { table.Put(r) },
		"swept":   func(table *Table, _ Record) { sweep(table, nil, 1000, 1) },
	} {
		table, others := New(seed, 0), model{}
		victim := Record{[]byte("victim"), bytes.Repeat([]byte("v"), 300), 1}
		table.Put(Record{victim.Key, victim.Value[:240], 1})
		for i := range 100 {
			if i == 5 {
				table.Put(victim) // its tail lies between other records
			}
			r := Record{fmt.Append(nil, i), make([]byte, 200), 2}
			others[string(r.Key)] = r
			table.Put(r)
		}
		p := table.partition(0)
		pos, _ := table.find(p, table.hash(victim.Key), victim.Key, new([]byte))
		spoil(headOf(table.pool, p.Slots[pos]))

		use(table, victim)
		view := table.View(nil)
		if _, ok := errors.AsType[*Damage](view.Write(io.Discard)); !ok {
			t.Errorf("once the record was %s, the damage went unnoticed", name)
		}
		for _, want := range others {
			if got, _ := table.Get(want.Key); !same(got, want) {
				t.Errorf("once the record was %s, the damage spread to %q", name, want.Key)
			}
		}
		view.Close()
		table.Close()
	}
}

func TestAFlippedBitInTheWayToATailIsReported(t *testing.T) {
	for bit := range unit * 8 {
		if at := bit / 8; at < cellHeader || at >= cellHeader+bodyHeader {
			t.Run(fmt.Sprint(bit), func(t *testing.T) {
				damageTail(t, func(h *head) { h[at] ^= 1 << (bit % 8) })
			})
		}
	}
}

// An even number of flips escapes the parity.
func TestATailOutsideThePoolIsReported(t *testing.T) {
	damageTail(t, func(h *head) { h[unit-1] ^= 0b11 })
}
