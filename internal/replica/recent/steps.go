package recent

import (
	"time"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/schema"
)

// A logDecoder turns commands' logs into the feed's steps and events, which are valid until its next use.
// It allocates nothing for a run of like steps.
type logDecoder struct {
	steps  []feed.Step
	events []feed.Event
	named  stepCode
	name   string // of that code
}

// A stepCode is a timer, a job or a conversion of one version.
type stepCode struct {
	kind     entry.Kind
	version  uint32
	position int
}

// fill completes a write that has its version.
func (d *logDecoder) fill(w *feed.Write, log entry.Log, catalog *lifecycle.Catalog) {
	w.Steps, w.Events, d.steps, d.events = nil, nil, d.steps[:0], d.events[:0]
	for s := range log.Steps() {
		d.steps = append(d.steps, d.step(&s, catalog.Versions[s.Version-1].Description))
		w.Steps = d.steps
	}
	if events := log.Events(); len(events) > 0 {
		w.Events = d.addEvents(events, catalog.Versions[w.Version-1].Description)
	}
}

func (d *logDecoder) step(s *entry.Step, rules *schema.Description) feed.Step {
	if code := (stepCode{s.Kind, s.Version, s.Position}); code != d.named {
		d.named, d.name = code, s.Name(rules)
	}
	step := feed.Step{Key: s.Key, Name: d.name, Version: s.Version, Time: time.Unix(0, s.Time).UTC(), Outcome: feed.OK, Events: d.addEvents(s.Events, rules)}
	if len(s.Reason) > 0 {
		step.Outcome, step.Reason = feed.Failed, string(s.Reason)
	}
	return step
}

func (d *logDecoder) addEvents(events entry.Events, rules *schema.Description) []feed.Event {
	first := len(d.events)
	for e := range events.All() {
		declared := &rules.Events[e.Position]
		d.events = append(d.events, feed.Event{Key: e.Key, Name: declared.Name, Value: feed.Value{Type: declared.Value, Wire: e.Value}})
	}
	return d.events[first:]
}
