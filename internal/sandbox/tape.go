package sandbox

import (
	"bytes"
	"errors"
)

// A tape stands between a call and its records, so that they see each request once, though the call may begin again.
// The second attempt must make the same requests as the first, as far as that got, and is given the same answers.
type tape struct {
	Records         // nil outside a method or a step
	entries Entries // the same, for a module of host level 2

	requests []taped
	bytes    []byte
	replay   []taped // those that are yet to be repeated
}

// errFormsDiffer is the host's trouble, and no result. To go on would give the call another key's row, or lose a write.
var errFormsDiffer = errors.New("a call that began again in the module's whole form made other requests than in its lean one")

// An ask is what a request wants of a key.
type ask struct {
	verb     verb
	position int // of its table, timer or event
}

type verb uint8

const (
	getsRow verb = iota
	putsRow
	deletesRow
	getsKept
	getsTimer
	setsTimer
	emits
)

// A taped request has its key in the tape's bytes, and after that the answer, if it is a read.
type taped struct {
	ask
	key, value, end int
	found           bool
}

// A reading is a row, or the bytes of a timer's time. It is small enough for registers, and every call passes one around.
type reading struct {
	value []byte
	found bool
}

func (t *tape) record(r Records) {
	t.Records, t.requests, t.bytes, t.replay = r, t.requests[:0], t.bytes[:0], t.replay[:0]
}

func (t *tape) rewind() { t.replay = t.requests }

// next takes a request. If the records have had it already, it says so, and returns their answer.
func (t *tape) next(a ask, key []byte) (_ reading, replayed bool, err error) {
	if len(t.replay) == 0 {
		at := len(t.bytes)
		t.bytes = append(t.bytes, key...)
		t.requests = append(t.requests, taped{ask: a, key: at, value: len(t.bytes), end: len(t.bytes)})
		return reading{}, false, nil
	}
	r := &t.replay[0]
	if r.ask != a || !bytes.Equal(t.bytes[r.key:r.value], key) {
		return reading{}, true, errFormsDiffer
	}
	t.replay = t.replay[1:]
	return reading{t.bytes[r.value:r.end], r.found}, true, nil
}

// note adds the records' answer to the latest request.
func (t *tape) note(answer reading) {
	r := &t.requests[len(t.requests)-1]
	t.bytes = append(t.bytes, answer.value...)
	r.end, r.found = len(t.bytes), answer.found
}

// replayed returns the answer to a read, if the records have given it already.
func (in *Instance) replayed(a ask, key []byte) (reading, bool) {
	answer, replayed, err := in.records.next(a, key)
	in.check(err)
	return answer, replayed
}

// written reports whether the records have had a write already.
func (in *Instance) written(a ask, key []byte) bool {
	_, replayed := in.replayed(a, key)
	return replayed
}
