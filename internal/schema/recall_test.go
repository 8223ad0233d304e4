package schema

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// Two guests do the same to a few records with long lists, down to the padding. Only one of them recalls anything.
func TestRecallingListsChangesNothing(t *testing.T) {
	type element struct {
		Open        bool
		ID, Held, N int64
		Group       uint16
		Zone        int8
		Number      int32
	}
	type record struct {
		First, Second []element
		Totals        []uint64
		Name          string
	}
	typ, random := descriptionOf[record](t).Record, rand.New(rand.NewPCG(8, 9))
	plain, recalling := &Guest{Memory: make([]byte, 16<<10)}, &Guest{Memory: make([]byte, 16<<10), Recall: true}
	stored := make([][]byte, 5)
	var recalled, matched int
	for step := range 20_000 {
		key, scribble := random.IntN(1+random.IntN(len(stored))), random.IntN(4*len(plain.Memory))
		known := recalling.memos
		for i := range known {
			known[i].packed = slices.Clone(known[i].packed)
		}
		for _, g := range []*Guest{plain, recalling} {
			if clear(g.Memory); scribble < len(g.Memory) {
				g.Memory[scribble] = 0xff
			}
			g.Next, g.End, g.Fuel, g.matches = 0, uint32(len(g.Memory)), 1e6, nil
			if _, err := g.Unpack(typ, stored[key]); err != nil {
				t.Fatal(err)
			}
		}
		if !bytes.Equal(plain.Memory, recalling.Memory) || plain.Next != recalling.Next {
			t.Fatalf("step %d: they unpack %x differently", step, stored[key])
		}
		for i, m := range recalling.memos {
			if m.used > known[i].used && bytes.Equal(m.packed, known[i].packed) {
				recalled++
			}
		}
		for range random.IntN(4) {
			field := typ.Fields[random.IntN(3)]
			alter(random, plain.Memory, field.Offset, int(field.Type.Elem.Size))
		}
		copy(recalling.Memory, plain.Memory)
		want, _ := plain.Pack(nil, typ, 0)
		if got, err := recalling.Pack(nil, typ, 0); err != nil || !bytes.Equal(got, want) || plain.Fuel != recalling.Fuel || plain.Packed != recalling.Packed {
			t.Fatalf("step %d: packed %x (%v), want %x", step, got, err, want)
		}
		if matched += min(len(recalling.matches), 2) / 2; random.IntN(8) > 0 { // A call may be declined.
			stored[key] = want
		}
	}
	if min(recalled, matched) < 2000 {
		t.Errorf("only %d lists were recalled, and %d changed ones matched", recalled, matched)
	}
}

// alter changes, adds or removes one element of the slice whose header is at an address.
func alter(random *rand.Rand, memory []byte, header uint32, size int) {
	at, count := get64(memory, header), int(get64(memory, header+8))
	i := random.IntN(count + 1)
	list := memory[at:][:(count+1)*size]
	switch choice := random.IntN(8); {
	case i == count, choice < 3 && count < 40:
		copy(list[(i+1)*size:], list[i*size:])
		count++
		fallthrough
	case choice < 5:
		for range random.IntN(6) {
			list[i*size+random.IntN(size)] = byte(random.Uint32())
		}
	case choice < 6:
		at, count = at+uint64(size), count-1
	default:
		copy(list[i*size:], list[(i+1)*size:])
		count--
	}
	put64(memory, header, at)
	put64(memory, header+8, uint64(count))
}

// BenchmarkLongList changes one of 64 elements, in one busy record or in many.
func BenchmarkLongList(b *testing.B) {
	type record struct{ Reservations []reservation }
	typ, random := descriptionOf[record](b).Record, rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct {
		Records       int
		Write, Recall bool
	}{{1, true, false}, {1, true, true}, {100, true, false}, {100, true, true}, {100, false, false}, {100, false, true}} {
		stored := make([][]byte, c.Records)
		for i := range stored {
			var r record
			for range 64 {
				r.Reservations = append(r.Reservations, reservation{ID: random.Uint64N(1e9), Held: random.Int64N(1e6), Expires: 1_800_000_000})
			}
			wire, _ := typ.Marshal(nil, &r)
			stored[i], _ = typ.Stored(wire)
		}
		b.Run(fmt.Sprintf("%+v", c), func(b *testing.B) {
			g := &Guest{Memory: make([]byte, 16<<10), End: 16 << 10, Recall: c.Recall}
			for i := 0; b.Loop(); i++ {
				clear(g.Memory[:g.Next])
				g.Next, g.Fuel = 0, 1e6
				_, err := g.Unpack(typ, stored[i%c.Records])
				if err == nil && c.Write {
					g.Memory[int(get64(g.Memory, 0))+i%64*int(typ.Fields[0].Type.Elem.Size)]++
					stored[i%c.Records], err = g.Pack(stored[i%c.Records][:0], typ, 0)
				}
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
