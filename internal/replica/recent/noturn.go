package recent

import (
	"encoding/binary"

	"example.com/rulebook/internal/machine"
)

// A Segment (prototype) is consecutive writes, encoded by any goroutine. The first lacks its steps of index and time.
type Segment struct {
	bytes []byte
	first uint64
	last  context
	_     [48]byte
}

// Add adds a write. All have one time.
func (s *Segment) Add(r *machine.Receipt, w *machine.Written) {
	if len(s.bytes) == 0 {
		s.first, s.last = r.Index, context{index: r.Index, time: r.Time, caller: noCaller}
	}
	s.bytes = s.last.append(s.bytes, r, w)
}

var noCaller = []byte{0}

// Join appends a segment, and empties it.
func (w *Window) Join(s *Segment) {
	if len(s.bytes) > 0 && s.first > w.heard {
		w.open = binary.AppendUvarint(append(w.open, s.bytes[0]|newTime), s.first-w.last.index)
		w.open = append(binary.AppendUvarint(w.open, uint64(s.last.time-w.last.time)), s.bytes[2:]...)
		if w.last = (context{s.last.index, s.last.time, s.last.version, noCaller}); len(w.open) >= blockBytes {
			w.seal()
		}
	}
	s.bytes = s.bytes[:0]
}
