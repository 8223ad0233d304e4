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
