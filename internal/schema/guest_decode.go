package schema

// Decode places wire bytes in the arena as a struct of type t, and returns its address.
func (g *Guest) Decode(t *Type, wire []byte) (uint32, error) {
	at, err := g.take(uint64(t.Size))
	if err != nil {
		return 0, err
	}
	if err := g.pay(t.values * fuelPerValue); err != nil {
		return 0, err
	}
	g.padded = append(append(g.padded[:0], wire...), make([]byte, window)...)
	return at, g.decodeStruct(t, g.Memory[at:], g.padded[:len(wire)])
}

// decodeStruct walks the fields in order, so a tag is only ever compared with the one that is due.
// Most fields are absent, short varints or short strings, which it reads a word at a time. That may look
// up to a window past the end of wire, so wire must have that much capacity to spare.
func (g *Guest) decodeStruct(t *Type, memory, wire []byte) error {
	at := 0
	for plan := t.plan; len(plan) > 0; plan = plan[1:] {
		if plan[0].kind.varint() {
			var done int
			if done, at = decodeVarints(plan, memory, wire, at); done == len(plan) {
				break
			}
			plan = plan[done:]
		}
		s, w := &plan[0], (*[window]byte)(wire[at:at+window])
		if at == len(wire) || !s.due(w) {
			if !s.hasSlices {
				continue
			}
		} else if size := int(w[s.tagSize&3]); s.kind == String && size < 0x80 {
			if start := at + int(s.tagSize) + 1; start+size <= len(wire) && g.placeString(memory[s.offset:], wire[start:start+size]) {
				at = start + size
				continue
			}
		}
		rest, err := g.decodeField(s, memory[s.offset:], wire[at:])
		if err != nil {
			return inField(s.Name, err)
		}
		at = len(wire) - len(rest)
	}
	if at < len(wire) {
		return t.leftOver(wire[at:])
	}
	return nil
}

// due reports whether the wire begins with the step's tag.
func (s *step) due(wire *[window]byte) bool { return tag(le.Uint16(wire[:]))&s.tagMask == s.tag }

// decodeVarints decodes the first steps of a plan, for as long as they are short varints. It makes
// no call, so all that it needs stays in registers.
func decodeVarints(plan []step, memory, wire []byte, at int) (done, next int) {
	for i := range plan {
		s, w := &plan[i], (*[window]byte)(wire[at:at+window])
		if !s.kind.varint() {
			return i, at
		}
		if at == len(wire) || !s.due(w) {
			continue
		}
		u, size := readWord(le.Uint64(w[s.tagSize&3:]))
		end := at + int(s.tagSize) + size
		if size > 8 || end > len(wire) || u > s.limit {
			return i, at
		}
		s.store(memory[s.offset:], u)
		at = end
	}
	return len(plan), at
}

// placeString is decodeChunk for a string, if there is room and fuel for it.
func (g *Guest) placeString(memory, text []byte) bool {
	size := uint32(len(text)+7) &^ 7
	fuel := g.Fuel - int64(size/arenaBytesPerFuel) - int64(uint(len(text))/bytesPerFuel)
	at := g.Next
	if size > g.End-at || fuel < 0 {
		return false
	}
	g.Next, g.Fuel = at+size, fuel
	le.PutUint64(memory[8:], uint64(len(text)))
	le.PutUint64(memory, address(at))
	copy(g.Memory[at:], text)
	return true
}

func (g *Guest) decodeField(s *step, memory, wire []byte) (rest []byte, err error) {
	if s.kind.list() {
		return g.decodeList(s, memory, wire)
	}
	rest, present := s.tag.cut(wire)
	switch {
	case present && s.kind.scalar():
		var u uint64
		if u, rest, err = s.Type.cutScalar(rest); err == nil {
			s.store(memory, u)
		}
	case present:
		var chunk []byte
		if chunk, rest, err = cutChunk(rest); err == nil {
			err = g.decodeChunk(s.Type, memory, chunk)
		}
	case s.Type.hasSlices:
		err = g.decodeChunk(s.Type, memory, wire[:0])
	}
	return rest, err
}

// decodeChunk decodes a struct, a string or bytes.
func (g *Guest) decodeChunk(t *Type, memory, chunk []byte) error {
	switch t.Kind {
	case Struct:
		return g.decodeStruct(t, memory, chunk)
	case String:
		at, err := g.write(chunk, 0)
		le.PutUint64(memory, address(at))
		le.PutUint64(memory[8:], uint64(len(chunk)))
		return err
	default:
		at, err := g.write(chunk, spareElements)
		putSlice(memory, at, len(chunk), len(chunk)+spareElements)
		return err
	}
}

func (g *Guest) decodeList(s *step, memory, wire []byte) (rest []byte, err error) {
	if s.Type.packed() {
		return g.decodePacked(s, memory, wire)
	}
	count := 0
	for next, more := s.tag.cut(wire); more; next, more = s.tag.cut(next) {
		if _, next, err = cutChunk(next); err != nil {
			return nil, err
		}
		count++
	}
	if memory, err = g.elements(s.Type, memory, count); err != nil {
		return nil, err
	}
	elem := s.Type.Elem
	for i := range max(count, int(s.Type.Len)) {
		chunk := wire[:0]
		if i < count {
			wire, _ = s.tag.cut(wire)
			chunk, wire, _ = cutChunk(wire) // checked while counting
		} else if !elem.hasSlices {
			break
		}
		if err := g.decodeChunk(elem, memory[i*int(elem.Size):], chunk); err != nil {
			return nil, inElement(i, err)
		}
	}
	return wire, nil
}

func (g *Guest) decodePacked(s *step, memory, wire []byte) (rest []byte, err error) {
	var chunk []byte
	rest, present := s.tag.cut(wire)
	if present {
		if chunk, rest, err = cutChunk(rest); err != nil {
			return nil, err
		}
	}
	elem, count := s.Type.Elem, 0
	if elem.Kind == Float64 {
		count = len(chunk) / 8
	} else {
		for _, b := range chunk {
			count += int(^b >> 7) // the last byte of a varint
		}
	}
	if memory, err = g.elements(s.Type, memory, count); err != nil {
		return nil, err
	}
	for i := 0; len(chunk) > 0; i++ {
		if elem.Kind.varint() {
			if u, size := readWord(le.Uint64(chunk[:8])); size <= min(8, len(chunk)) && u <= elem.limit {
				elem.store(memory[i*int(elem.Size):], u)
				chunk = chunk[size:]
				continue
			}
		}
		var u uint64
		if u, chunk, err = elem.cutScalar(chunk); err != nil {
			return nil, inElement(i, err)
		}
		elem.store(memory[i*int(elem.Size):], u)
	}
	return rest, nil
}

// elements returns where count elements go, for the list at the start of memory.
func (g *Guest) elements(list *Type, memory []byte, count int) ([]byte, error) {
	if list.Kind == Array {
		if count > int(list.Len) {
			return nil, errTooLong
		}
		return memory, nil
	}
	capacity := count + spare(list.Elem)
	at, err := g.take(uint64(capacity) * uint64(list.Elem.Size))
	if err != nil {
		return nil, err
	}
	putSlice(memory, at, count, capacity)
	return g.Memory[at:], g.pay(int64(count) * list.Elem.values * fuelPerValue)
}

// address widens one, which is below 2 GiB. Were its high bytes known to be zero, the compiler would store them one by one.
func address(at uint32) uint64 { return uint64(int32(at)) }

func putSlice(memory []byte, at uint32, length, capacity int) {
	le.PutUint64(memory, address(at))
	le.PutUint64(memory[8:], uint64(length))
	le.PutUint64(memory[16:], uint64(capacity))
}
