package sandbox

// A tape stands between a call and its records, so that they see each request once, though the call may begin again.
// The second attempt makes the same requests as the first, as far as that got, and is given the same answers.
type tape struct {
	Records         // nil outside a method or a step
	entries Entries // the same, for a module of host level 2

	requests []taped
	values   []byte
	replay   []taped // those that are yet to be repeated
}

// A taped request is a read, with its answer and where that lies in the tape, or else a write.
type taped struct {
	from, to int
	found    bool
}

// A reading is a row, or the bytes of a timer's time. It is small enough for registers, and every call passes one around.
type reading struct {
	value []byte
	found bool
}

func (t *tape) record(r Records) {
	t.Records, t.requests, t.values, t.replay = r, t.requests[:0], t.values[:0], t.replay[:0]
}

func (t *tape) rewind() { t.replay = t.requests }

// replayed returns the answer to the next read, if the records have given it already.
func (t *tape) replayed() (_ reading, ok bool) {
	if len(t.replay) == 0 {
		return reading{}, false
	}
	r := t.replay[0]
	t.replay = t.replay[1:]
	return reading{t.values[r.from:r.to], r.found}, true
}

func (t *tape) note(r reading) {
	t.requests = append(t.requests, taped{len(t.values), len(t.values) + len(r.value), r.found})
	t.values = append(t.values, r.value...)
}

// written reports whether the records have had the next write already.
func (t *tape) written() bool {
	if len(t.replay) > 0 {
		t.replay = t.replay[1:]
		return true
	}
	t.requests = append(t.requests, taped{})
	return false
}
