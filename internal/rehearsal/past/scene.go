package past

import (
	"encoding/binary"
	"slices"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/table"
)

// A Scene is the state at one index, and the calls that led up to it. One goroutine uses it at a time.
type Scene struct {
	*machine.Pin
	Cue command.ID
	// Since is the index after which it knows every call. It is the end of a batch, and differs between replicas.
	Since uint64
	Gap
	batches []batch
}

// Close lets go of the records. It may be called again.
func (s *Scene) Close() { s.Records.Close() }

// A Call ran a method of the rules.
type Call struct {
	Index  uint64
	Time   int64
	Caller string
	Method string
	Args   []byte
}

// A Stretch is some calls, and the records as the first of them found them.
type Stretch struct {
	Calls []Call
	view  *table.View
	then  map[string]*table.Record // those that have changed since; nil if there was none
}

// After returns the stretch from an index to the scene. The index is the Since of this
// scene, or a later one from another replica's. The records last until the view is scanned.
func (s *Scene) After(index uint64) *Stretch {
	stretch := &Stretch{view: s.Records, then: map[string]*table.Record{}}
	batches := slices.DeleteFunc(slices.Clone(s.batches), func(b batch) bool { return b.last <= index })
	for _, b := range batches {
		stretch.Calls = b.appendCalls(stretch.Calls)
	}
	for _, b := range slices.Backward(batches) {
		table.Replaced(b.replaced, func(old table.Record, present bool) {
			if stretch.then[string(old.Key)] = &old; !present {
				stretch.then[string(old.Key)] = nil
			}
		})
	}
	return stretch
}

func (b *batch) appendCalls(calls []Call) []Call {
	for rest := b.calls; len(rest) > 0; {
		distance, n := binary.Uvarint(rest)
		length, m := binary.Uvarint(rest[n:])
		rest = rest[n+m:]
		var c command.Envelope
		c.Parse(rest[:length]) // The machine has parsed it before.
		calls, rest = append(calls, Call{b.last - distance, b.time, string(c.By), string(c.Method), c.Args}), rest[length:]
	}
	return calls
}

// Get returns a record as it was before the first call. The caller must not change it.
func (s *Stretch) Get(key []byte) (table.Record, bool) {
	switch r, changed := s.then[string(key)]; {
	case !changed:
		return s.view.Get(key)
	case r != nil:
		return *r, true
	}
	return table.Record{}, false
}
