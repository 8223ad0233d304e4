package schema

import (
	"bytes"
	"testing"
)

func FuzzCanonical(f *testing.F) {
	typ := descriptionOf[everything](f).Record
	f.Add(sampleWire(f))
	for _, field := range typ.Fields {
		for _, value := range []string{"\x00", "\x80\x00", "\x01\x00", "\x02\x01\x00", "\x02\x0a\x00", "\x00\x00\x00\x00\x00\x00\x00\x00"} {
			f.Add(append(field.tag.append(nil), value...))
		}
	}
	f.Fuzz(func(t *testing.T, wire []byte) {
		got, err := typ.Canonical(nil, wire)
		want, valid := checkWire(t, typ, wire)
		if valid && (err != nil || !bytes.Equal(got, want) || !MayBeRespelt(wire) && !bytes.Equal(wire, want)) {
			t.Fatalf("of %x it made %x (%v), and the guest %x", wire, got, err, want)
		}
	})
}

// It runs for one command at a time and burns no fuel, so a caller must not be able to make it dear.
func TestTheCanonicalFormOfALongListTakesNoMemory(t *testing.T) {
	type lists struct {
		Numbers []int32
		Structs []struct{ A int32 }
	}
	typ := descriptionOf[lists](t).Record
	wire, err := typ.Marshal(nil, &lists{make([]int32, 30_000), make([]struct{ A int32 }, 15_000)})
	if err != nil {
		t.Fatal(err)
	}
	got := make([]byte, 0, 2*len(wire))
	allocations := testing.AllocsPerRun(3, func() { got, err = typ.Canonical(got[:0], wire) })
	if allocations > 0 || err != nil || !bytes.Equal(got, wire) {
		t.Errorf("it made %d bytes of %d, with %v allocations: %v", len(got), len(wire), allocations, err)
	}
}
