package feed

import (
	"fmt"
	"iter"

	"example.com/rulebook/internal/schema"
)

// Versions yields the versions in whose types a write's values are, some perhaps several times.
func (w *Write) Versions() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if w.Method != "" && !yield(w.Version) {
			return
		}
		for i := range w.Steps {
			if s := &w.Steps[i]; len(s.Events) > 0 && !yield(s.Version) {
				return
			}
		}
	}
}

// SetTypes completes a write that has arrived with only the bytes of its values. rules gives nil for a version that it does not know.
func (w *Write) SetTypes(rules func(version uint32) *schema.Description) error {
	for e, step := range w.AllEvents() {
		version := w.Version
		if step != nil {
			version = step.Version
		}
		if e.Value.Type = eventType(rules(version), e.Name); e.Value.Type == nil {
			return fmt.Errorf("the write at index %d has an unknown event", w.Index)
		}
	}
	if w.Method == "" {
		return nil
	}
	method := rules(w.Version).Find(w.Method)
	if method == nil {
		return fmt.Errorf("the write at index %d has an unknown method", w.Index)
	}
	if w.Args.Type = method.Args; w.Outcome != Failed {
		w.Reply.Type = method.Reply
	}
	return nil
}

func eventType(rules *schema.Description, name string) *schema.Type {
	if rules != nil {
		if i, known := rules.Event(name); known {
			return rules.Events[i].Value
		}
	}
	return nil
}
