package schema

import "bytes"

// MayBeRespelt reports whether wire bytes could differ from their canonical form. Every other spelling has a byte of zero:
// a zero value, a length of nothing, or the end of a varint that is too long.
func MayBeRespelt(wire []byte) bool { return bytes.IndexByte(wire, 0) >= 0 }

// Canonical appends the canonical form of a struct's wire bytes, which is what FromJSON and Marshal make of its value.
func (t *Type) Canonical(dst, wire []byte) ([]byte, error) {
	for i := 0; i < len(t.Fields) && len(wire) > 0; i++ {
		f := &t.Fields[i]
		count, rest, err := f.cutItems(wire, func(int, item) error { return nil })
		if err != nil {
			return nil, err
		} else if count == 0 {
			wire = rest
			continue
		}
		// The items are sound, and are cut again one by one. This runs in the log's way, where a list of them would cost far more.
		of, packed := f.Type.item(), f.Type.packed()
		if packed {
			wire, _ = f.tag.cut(wire)
			wire, _, _ = cutChunk(wire)
		}
		dst, err = f.appendItems(dst, count, func(dst []byte, _ int) ([]byte, error) {
			if !packed {
				wire, _ = f.tag.cut(wire)
			}
			var it item
			if of.Kind.scalar() {
				it.scalar, wire, _ = of.cutScalar(wire)
				return of.appendScalar(dst, it.scalar), nil
			}
			if it.chunk, wire, _ = cutChunk(wire); of.Kind == Struct {
				return of.Canonical(dst, it.chunk)
			}
			return append(dst, it.chunk...), nil
		})
		if wire = rest; err != nil {
			return nil, err
		}
	}
	return dst, t.leftOver(wire)
}
