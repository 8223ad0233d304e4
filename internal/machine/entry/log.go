package entry

import (
	"encoding/binary"
	"iter"

	"example.com/rulebook/internal/schema"
)

// A Log is what one command stored that its receipt does not tell: the steps that it ran, with their events,
// and then the events of the call itself. It holds no pointers, so a copy of its bytes can be read later.
// It is empty for most commands, and never much over half a megabyte.
//
// A conversion is in it only if it emitted events. Reading a damaged one gives wrong values, and no panic.
type Log []byte

// A Kind is a kind of step.
type Kind uint8

// The kinds.
const (
	call Kind = iota // holds the call's own events
	TimerStep
	JobStep
	ConversionStep
)

// A Step is a timer, a job or a conversion that ran on one entry.
type Step struct {
	Kind     Kind
	Key      []byte
	Version  uint32 // whose code ran
	Position int    // of its timer, job or table, in that version's description
	Time     int64  // that it saw as now
	Reason   []byte // empty unless it failed, and so wrote nothing
	Events   Events
}

// Name returns a name such as timer:renew, job:goodwill or conversion:record, given the description of the step's version.
func (s *Step) Name(d *schema.Description) string {
	switch s.Kind {
	case TimerStep:
		return "timer:" + d.Timers[s.Position].Name
	case JobStep:
		return "job:" + d.Jobs[s.Position].Name
	}
	return "conversion:" + d.Tables[s.Position].Name
}

// Events are the encoded events of one call or step, in order.
type Events []byte

// An Event is one that was emitted.
type Event struct {
	Key      []byte
	Position int    // in the Events of the description of its call's or its step's version
	Value    []byte // in the wire form
}

// Add appends an event.
func (e *Events) Add(event Event) {
	*e = appendBytes(binary.AppendUvarint(appendBytes(*e, event.Key), uint64(event.Position)), event.Value)
}

// All yields the events, which share memory with e.
func (e Events) All() iter.Seq[Event] {
	return func(yield func(Event) bool) {
		for r := reader(e); len(r) > 0; {
			if !yield(Event{r.bytes(), int(r.number()), r.bytes()}) {
				return
			}
		}
	}
}

// Add appends a step.
func (l *Log) Add(s *Step) {
	b := appendBytes(binary.AppendUvarint(*l, uint64(s.Kind)), s.Key)
	b = binary.AppendUvarint(b, uint64(s.Version))
	b = binary.AppendUvarint(b, uint64(s.Position))
	b = binary.AppendUvarint(b, uint64(s.Time))
	*l = appendBytes(appendBytes(b, s.Reason), s.Events)
}

// AddEvents appends the events of the call itself, if it has any.
func (l *Log) AddEvents(e Events) {
	if len(e) > 0 {
		l.Add(&Step{Kind: call, Events: e})
	}
}

// Steps yields the steps in the order in which they ran. They share memory with l.
func (l Log) Steps() iter.Seq[Step] {
	return func(yield func(Step) bool) {
		for r := reader(l); len(r) > 0; {
			if s := r.step(); s.Kind != call && !yield(s) {
				return
			}
		}
	}
}

// Events returns those of the call itself. For each key, they come after its steps.
func (l Log) Events() Events {
	for r := reader(l); len(r) > 0; {
		if s := r.step(); s.Kind == call {
			return s.Events
		}
	}
	return nil
}

func appendBytes(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// A reader is what is left to read. It ends at a malformed number.
type reader []byte

func (r *reader) number() uint64 {
	v, n := binary.Uvarint(*r)
	if n <= 0 {
		n = len(*r)
	}
	*r = (*r)[n:]
	return v
}

func (r *reader) bytes() []byte {
	n := r.number()
	n = min(n, uint64(len(*r)))
	b := (*r)[:n:n]
	*r = (*r)[n:]
	return b
}

func (r *reader) step() Step {
	return Step{Kind(r.number()), r.bytes(), uint32(r.number()), int(r.number()), int64(r.number()), r.bytes(), r.bytes()}
}
