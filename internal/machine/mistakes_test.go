package machine

import (
	"os"
	"strings"
	"testing"
)

// A mistake replaces text that stands once in a file of this package, or of one below it.
type mistake struct{ name, file, old, new string }

// mistakes are what TestSettlingNeverAlwaysOrAtRandomChangesNothing must catch. A test behind the tag mutants plants them.
var mistakes = []mistake{
	{"the active version", "settle.go", "c.TimerCode(t.ID, at.Version, oldLayout)", "max(at.Version, until.Version, c.TimerCode(t.ID, 0, oldLayout))"},
	{"the firing time", "lifecycle/places.go", "next, first, found = t, at, true", "next, first, found = t, at, true\nnext.Due = max(t.Due, min(until.Time, t.Due+5e9))"},
	{"the time of activation", "lifecycle/activate.go", "next.enroll(c.Schedule.At)", "next.enroll(turn.Time)"},
	{"a version before the timers of its time", "lifecycle/activate.go", "next.enroll(turn.Time + 1)", "next.enroll(turn.Time)"},
	{"a conversion before earlier timers", "lifecycle/places.go", "Instant{g.began - 1, math.MaxInt64}", "Instant{0, math.MaxInt64}"},
	{"a job before the timers of its time", "lifecycle/places.go", "c.place(g.began, g.StartedAt)", "c.place(g.began, g.StartedAt-1)"},
	{"a retry that goes back to an old version", "host.go", "t.After = h.place - 1", "t.After = 0"},
	{"steps that go with a decline", "transaction.go", "case r.changed:", "case r.changed && tx.outcome == OK:"},
	{"events that outlast a decline", "transaction.go", "if tx.outcome == OK {\n\t\ttx.stored", "if tx.outcome != Failed {\n\t\ttx.stored"},
	{"the events of a failed step", "settle.go", "ran.Reason = []byte(result.Reason)", "ran.Reason, ran.Events = []byte(result.Reason), s.step.events"},
	{"a sweep that loses what the table leaves", "sweep.go", "if r.key != nil {", "if r.key != nil && r.stopped == nil {"},
}

func (m mistake) plant(t *testing.T) string {
	text, err := os.ReadFile(m.file)
	if n := strings.Count(string(text), m.old); err != nil || n != 1 {
		t.Fatalf("%s has %q %d times, so the mistake %q cannot be planted: %v", m.file, m.old, n, m.name, err)
	}
	return strings.Replace(string(text), m.old, m.new, 1)
}

func TestEveryMistakeCanBePlanted(t *testing.T) {
	for _, m := range mistakes {
		m.plant(t)
	}
}
