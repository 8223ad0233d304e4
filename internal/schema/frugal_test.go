package schema

import (
	"bytes"
	"encoding/binary"
	"testing"

	"pgregory.net/rapid"
)

// A record can be unpacked, to the same value, in just the arena and the fuel that packing it foretold.
func TestPackingForetellsTheCostOfUnpacking(t *testing.T) {
	typ := descriptionOf[everything](t).Record
	rapid.Check(t, func(t *rapid.T) {
		v := rapid.Make[everything]().Draw(t, "value")
		wire, _ := typ.Marshal(nil, &v)
		var bench workbench
		stored, err := bench.recode(nil, typ, wire, (*Guest).Decode, (*Guest).Pack)
		if err != nil {
			t.Fatal(err)
		}
		cost := bench.guest.Packed
		const plenty = 1 << 30
		g := Guest{Memory: make([]byte, cost.Arena), End: uint32(cost.Arena), Fuel: plenty, Frugal: true}
		at, err := g.Unpack(typ, stored)
		if spent, firstTry := plenty-g.Fuel, cost.Arena/arenaBytesPerFuel; err != nil || g.Next != g.End || spent > cost.Fuel+firstTry {
			t.Fatalf("got %v, with %d bytes and %d fuel; it foretold %+v", err, g.Next, spent, cost)
		}
		if back, err := g.Encode(nil, typ, uint64(at)); err != nil || !bytes.Equal(back, wire) {
			t.Fatalf("%x came back as %x, %v", wire, back, err)
		}
	})
}

// A record that a guest can read can be exported too, however much spare capacity its lists would take.
func TestARecordWithManyEmptyListsHasAWireForm(t *testing.T) {
	type wrapped struct{ Items []struct{ Large [4000]int64 } }
	type record struct{ Lists []wrapped }
	const lists = 16_000
	stored := append(binary.AppendUvarint(nil, lists), make([]byte, lists)...)
	if wire, err := descriptionOf[record](t).Record.Wire(stored); err != nil || len(wire) != 2*lists {
		t.Errorf("got %d bytes, %v", len(wire), err)
	}
}
