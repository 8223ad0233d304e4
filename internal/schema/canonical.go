package schema

import "bytes"

// MayBeRespelt reports whether wire bytes could differ from their canonical form. Every other spelling has a byte of zero:
// a zero value, a length of nothing, or the end of a varint that is too long.
func MayBeRespelt(wire []byte) bool { return bytes.IndexByte(wire, 0) >= 0 }

// Canonical appends the canonical form of a struct's wire bytes, which is what FromJSON and Marshal make of its value.
func (t *Type) Canonical(dst, wire []byte) ([]byte, error) {
	for i := 0; i < len(t.Fields) && len(wire) > 0; i++ {
		f := &t.Fields[i]
		var items []item
		count, rest, err := f.cutItems(wire, func(_ int, it item) error {
			items = append(items, it)
			return nil
		})
		if err != nil {
			return nil, err
		}
		dst, err = f.appendItems(dst, count, func(dst []byte, i int) ([]byte, error) {
			switch of := f.Type.item(); {
			case of.Kind.scalar():
				return of.appendScalar(dst, items[i].scalar), nil
			case of.Kind == Struct:
				return of.Canonical(dst, items[i].chunk)
			}
			return append(dst, items[i].chunk...), nil
		})
		if wire = rest; err != nil {
			return nil, err
		}
	}
	return dst, t.leftOver(wire)
}
