package schema

import "encoding/binary"

// Encode appends the wire form of the struct of type t at an address that the guest chose.
// It may use dst's spare capacity as scratch. The fuel bounds the length of the result, even if the
// guest's slices overlap.
func (g *Guest) Encode(dst []byte, t *Type, at uint64) ([]byte, error) {
	memory, err := g.span(at, 1, t.Size)
	if err != nil {
		return nil, err
	}
	if err := g.pay(t.values * fuelPerValue); err != nil {
		return nil, err
	}
	return g.encodeStruct(dst, t, memory)
}

func (g *Guest) encodeStruct(dst []byte, t *Type, memory []byte) (_ []byte, err error) {
	for plan := t.plan; len(plan) > 0; plan = plan[1:] {
		if plan[0].kind.varint() {
			var done int
			if done, dst = encodeVarints(plan, memory, dst); done == len(plan) {
				break
			}
			plan = plan[done:]
		}
		switch s := &plan[0]; {
		case s.kind.scalar():
			if u := s.load(memory[s.offset:]); u != 0 {
				dst = s.Type.appendScalar(s.tag.append(dst), u)
			}
		case s.kind == String || s.kind == Bytes:
			var text []byte
			header := (*[16]byte)(memory[s.offset:])
			if text, err = g.Read(le.Uint64(header[:]), le.Uint64(header[8:])); len(text) > 0 {
				dst = append(binary.AppendUvarint(s.tag.append(dst), uint64(len(text))), text...)
			}
		case s.kind.list():
			dst, err = g.encodeList(dst, s, memory[s.offset:])
		default:
			before := len(dst)
			var empty bool
			if dst, empty, err = g.encodeChunk(dst, s.tag, s.Type, memory[s.offset:]); empty {
				dst = dst[:before]
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return dst, nil
}

// encodeVarints is the counterpart of decodeVarints. It also stops when dst runs out of room.
func encodeVarints(plan []step, memory, dst []byte) (done int, _ []byte) {
	for i := range plan {
		s := &plan[i]
		if !s.kind.varint() {
			return i, dst
		}
		u := s.load(memory[s.offset:])
		if u == 0 {
			continue
		}
		if u >= wordLimit || cap(dst)-len(dst) < window {
			return i, dst
		}
		w := (*[window]byte)(dst[len(dst):cap(dst)])
		word, size := makeWord(u)
		le.PutUint16(w[:], uint16(s.tag))
		le.PutUint64(w[s.tagSize&3:], word)
		dst = dst[:len(dst)+int(s.tagSize)+size]
	}
	return len(plan), dst
}

// encodeChunk appends a struct, a string or bytes, with its tag and length.
func (g *Guest) encodeChunk(dst []byte, tag tag, t *Type, memory []byte) (_ []byte, empty bool, err error) {
	dst = tag.openChunk(dst)
	start := len(dst)
	if t.Kind == Struct {
		dst, err = g.encodeStruct(dst, t, memory)
	} else {
		memory, err = g.Read(le.Uint64(memory), le.Uint64(memory[8:]))
		if err == nil {
			dst = append(dst, memory...)
		}
	}
	if err != nil {
		return nil, false, err
	}
	return closeChunk(dst, start), len(dst) == start, nil
}

func (g *Guest) encodeList(dst []byte, s *step, memory []byte) (_ []byte, err error) {
	elem := s.Type.Elem
	if s.kind == Array {
		memory = memory[:s.Type.Size]
	} else {
		count := le.Uint64(memory[8:])
		if memory, err = g.span(le.Uint64(memory), count, elem.Size); err != nil {
			return nil, err
		}
		if err := g.pay(int64(count) * elem.values * fuelPerValue); err != nil {
			return nil, err
		}
	}
	if elem.Kind.scalar() {
		return encodePacked(dst, s, memory), nil
	}
	keep := len(dst)
	for ; len(memory) > 0; memory = memory[elem.Size:] {
		var empty bool
		if dst, empty, err = g.encodeChunk(dst, s.tag, elem, memory); err != nil {
			return nil, err
		}
		if !empty || s.kind == Slice {
			keep = len(dst)
		}
	}
	return dst[:keep], nil
}

func encodePacked(dst []byte, s *step, memory []byte) []byte {
	elem, before := s.Type.Elem, len(dst)
	dst = s.tag.openChunk(dst)
	start, keep := len(dst), len(dst)
	for ; len(memory) > 0; memory = memory[elem.Size:] {
		u := elem.load(memory)
		if elem.Kind.varint() && u < wordLimit {
			word, size := makeWord(u)
			dst = le.AppendUint64(dst, word)[:len(dst)+size]
		} else {
			dst = elem.appendScalar(dst, u)
		}
		if u != 0 || s.kind == Slice {
			keep = len(dst)
		}
	}
	if keep == start {
		return dst[:before]
	}
	return closeChunk(dst[:keep], start)
}
