package feed

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"example.com/rulebook/internal/schema"
)

// Event is a notice that the rules emitted about one key. It was committed with their writes.
type Event struct {
	Key   []byte
	Name  string
	Value Value
}

// Step is one run of a timer or a job on one key, or a conversion that emitted events.
type Step struct {
	Key  []byte
	Name string // such as timer:renew, job:goodwill or conversion:record
	// Version ran it, and Time is what it saw. Both are those of when it was due, so they may be earlier than its command's.
	Version uint32
	Time    time.Time
	Outcome Outcome // if it failed, it wrote and emitted nothing
	Reason  string
	Events  []Event
}

// AllEvents yields a write's events, each with the step that emitted it, or with nil if the method did.
// Those of one key come in the order in which they were emitted.
func (w *Write) AllEvents() iter.Seq2[*Event, *Step] {
	return func(yield func(*Event, *Step) bool) {
		for i := range w.Steps {
			s := &w.Steps[i]
			for j := range s.Events {
				if !yield(&s.Events[j], s) {
					return
				}
			}
		}
		for i := range w.Events {
			if !yield(&w.Events[i], nil) {
				return
			}
		}
	}
}

// Clone returns a copy that shares only the types.
func (w *Write) Clone() Write {
	c := *w
	c.Args.Wire, c.Reply.Wire = bytes.Clone(w.Args.Wire), bytes.Clone(w.Reply.Wire)
	c.Keys, c.Steps, c.Events = slices.Clone(w.Keys), slices.Clone(w.Steps), cloneEvents(w.Events)
	for i, key := range c.Keys {
		c.Keys[i] = bytes.Clone(key)
	}
	for i, s := range c.Steps {
		c.Steps[i].Key, c.Steps[i].Events = bytes.Clone(s.Key), cloneEvents(s.Events)
	}
	return c
}

func cloneEvents(events []Event) []Event {
	events = slices.Clone(events)
	for i, e := range events {
		events[i].Key, events[i].Value.Wire = bytes.Clone(e.Key), bytes.Clone(e.Value.Wire)
	}
	return events
}

// appendEventsAndSteps appends the fields of a line that hold those, unless they would be empty.
func (w *Write) appendEventsAndSteps(dst []byte, quoted bool) (_ []byte, err error) {
	if len(w.Events) > 0 {
		if dst, err = appendEvents(dst, w.Events, true, quoted); err != nil {
			return nil, err
		}
	}
	if len(w.Steps) == 0 {
		return dst, nil
	}
	dst = append(dst, `,"steps":[`...)
	for i := range w.Steps {
		if i > 0 {
			dst = append(dst, ',')
		}
		if dst, err = w.Steps[i].appendJSON(dst, quoted); err != nil {
			return nil, err
		}
	}
	return append(dst, ']'), nil
}

func (s *Step) appendJSON(dst []byte, quoted bool) (_ []byte, err error) {
	dst = AppendKey(append(dst, '{'), s.Key)
	dst = schema.AppendString(append(dst, `,"step":`...), s.Name)
	dst = strconv.AppendUint(append(dst, `,"version":`...), uint64(s.Version), 10)
	dst = appendOutcome(appendTime(dst, s.Time), s.Outcome, s.Reason)
	dst, err = appendEvents(dst, s.Events, false, quoted)
	return append(dst, '}'), err
}

// appendEvents gives each its key only if asked to, since a step's events all have the step's.
func appendEvents(dst []byte, events []Event, keyed, quoted bool) (_ []byte, err error) {
	dst = append(dst, `,"events":[`...)
	for i := range events {
		if i > 0 {
			dst = append(dst, ',')
		}
		if dst = append(dst, '{'); keyed {
			dst = append(AppendKey(dst, events[i].Key), ',')
		}
		if dst, err = events[i].appendRest(dst, quoted); err != nil {
			return nil, err
		}
	}
	return append(dst, ']'), nil
}

// appendRest ends an object with the event's name and value.
func (e *Event) appendRest(dst []byte, quoted bool) (_ []byte, err error) {
	dst = schema.AppendString(append(dst, `"name":`...), e.Name)
	if dst, err = e.Value.AppendJSON(append(dst, `,"value":`...), quoted); err != nil {
		return nil, fmt.Errorf("the event %s of key %q: %w", e.Name, e.Key, err)
	}
	return append(dst, '}'), nil
}

// AppendEvent appends one of AllEvents as an object of JSON that stands alone.
// Its version and time are those of the step that emitted it, or else the write's.
func (w *Write) AppendEvent(dst []byte, e *Event, by *Step, quoted bool) ([]byte, error) {
	version, at, field, source := w.Version, w.Time, `,"method":`, w.Method
	if by != nil {
		version, at, field, source = by.Version, by.Time, `,"step":`, by.Name
	}
	dst = strconv.AppendUint(append(dst, `{"index":`...), w.Index, 10)
	dst = strconv.AppendUint(append(dst, `,"version":`...), uint64(version), 10)
	dst = schema.AppendString(append(appendTime(dst, at), field...), source)
	dst = AppendKey(append(dst, ','), e.Key)
	return e.appendRest(append(dst, ','), quoted)
}

// AppendKey appends the field "key". A key that is not text is given in "key_base64" too, since a JSON string cannot hold it exactly.
func AppendKey(dst, key []byte) []byte {
	if dst = schema.AppendString(append(dst, `"key":`...), key); utf8.Valid(key) {
		return dst
	}
	return append(base64.StdEncoding.AppendEncode(append(dst, `,"key_base64":"`...), key), '"')
}
