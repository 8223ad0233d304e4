package schema

import (
	"crypto/sha256"
	"fmt"
	oldrand "math/rand"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"testing/quick"
)

// thin makes many parts of a value zero, short or small, as they are in real records.
func thin(random *rand.Rand, v reflect.Value) {
	switch kind := v.Kind(); {
	case kind == reflect.Struct:
		for _, field := range v.Fields() {
			thin(random, field)
		}
	case random.IntN(3) == 0:
		v.SetZero()
	case v.CanInt():
		v.SetInt(v.Int() >> random.IntN(v.Type().Bits()))
	case v.CanUint():
		v.SetUint(v.Uint() >> random.IntN(v.Type().Bits()))
	case kind == reflect.Slice:
		v.SetLen(v.Len() >> random.IntN(6))
		fallthrough
	case kind == reflect.Array:
		for i := range v.Len() {
			thin(random, v.Index(i))
		}
	}
}

// A guest can see every byte that the codec writes, and a receipt has its fuel and how it failed. So none of that may change.
func TestTheCodecIsThatOfRelease120(t *testing.T) {
	random, values, sum := rand.New(rand.NewPCG(5, 6)), oldrand.New(oldrand.NewSource(7)), sha256.New()
	endings := map[error]int{}
	note := func(g *Guest, out any, err error) {
		if fmt.Fprint(sum, err, g.Fuel < 0); err == nil {
			fmt.Fprint(sum, out, g.Fuel, g.Next, g.Packed)
			sum.Write(g.Memory)
		}
		endings[err]++
	}
	for range 1500 {
		goType := randomType(random, 0, false)
		d, err := Parse(describe(goType, goType))
		if err != nil {
			t.Fatal(err)
		}
		v, _ := quick.Value(goType, values)
		thin(random, v)
		wire, _ := d.Record.Marshal(nil, v.Interface())
		stored, _ := d.Record.Stored(wire)
		for round := range 8 {
			g := &Guest{Memory: make([]byte, 8<<10), Next: 8, End: 8 + 8*random.Uint32N(1024>>random.IntN(5)), Frugal: round%2 == 0}
			spoil := func(b []byte) []byte {
				if g.Fuel = random.Int64N(20_000 >> random.IntN(8)); len(b) > 0 && random.IntN(4) == 0 {
					b[random.IntN(len(b))] = byte(random.Uint32())
				}
				return b
			}
			read, from := g.Unpack, stored
			if round >= 6 {
				read, from = g.Decode, wire
			}
			spoil(g.Memory[:200])
			at, err := read(d.Record, spoil(slices.Clone(from)))
			if note(g, at, err); err != nil {
				continue
			}
			for _, write := range []func([]byte, *Type, uint64) ([]byte, error){g.Pack, g.Encode} {
				spoil(g.Memory[at:][:d.Record.Size])
				out, err := write(make([]byte, 1, 1+random.IntN(100)), d.Record, uint64(at))
				note(g, out, err)
			}
		}
	}
	for _, err := range []error{nil, ErrOutOfFuel, ErrArenaFull, ErrBadPointer, errNotPacked} {
		if endings[err] < 100 {
			t.Errorf("only %d ended in %v", endings[err], err)
		}
	}
	if got := fmt.Sprintf("%x", sum.Sum(nil)[:16]); got != "07273dbad10f042d516cd590140352c3" {
		t.Errorf("the codec has changed: its hash is %s", got)
	}
}
