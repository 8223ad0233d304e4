package feedcheck

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/proof/drill/check"
	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/drill/workload"
)

// Steps collects the feed's steps and events.
type Steps struct {
	Trails *check.Trails

	mu            sync.Mutex
	latest        time.Time // of any line so far
	steps, events tallies
}

// NewSteps returns an empty collection.
func NewSteps(people workload.Population) *Steps { return &Steps{Trails: check.NewTrails(people)} }

// EndAt leaves out whatever is later than both a logged time and all that has come so far. Any goroutine may call it.
func (s *Steps) EndAt(end time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.latest.After(end) {
		end = s.latest
	}
	s.Trails.EndAt(end)
}

// Counts returns them by name and version.
func (s *Steps) Counts() (steps, events []report.Tally) { return s.steps.sorted(), s.events.sorted() }

func (s *Steps) add(w *feed.Write, violations *check.Violations) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.latest = w.Time
	for i := range w.Steps {
		step := &w.Steps[i]
		if step.Outcome != feed.OK {
			violations.Addf("steps", "%s failed for %s at index %d: %s", step.Name, step.Key, w.Index, step.Reason)
		}
		if step.Time.After(w.Time) {
			violations.Addf("steps", "%s ran for %s at index %d, %v before it was due", step.Name, step.Key, w.Index, step.Time.Sub(w.Time))
		}
		line := model.Line{Key: string(step.Key), Time: step.Time, Step: step.Name}
		if s.Trails.Add(step.Version, line) {
			s.steps.count(step.Name, step.Version)
		}
		s.addEvents(step.Events, step.Version, line, violations)
	}
	s.addEvents(w.Events, w.Version, model.Line{Time: w.Time}, violations)
}

// addEvents takes those of one step or call, whose time and name the line has.
func (s *Steps) addEvents(events []feed.Event, version uint32, line model.Line, violations *check.Violations) {
	for _, e := range events {
		var value model.Notice
		if err := e.Value.Decode(&value); err != nil {
			violations.Addf("steps", "the event %s of %s cannot be read: %v", e.Name, e.Key, err)
		}
		line.Key, line.Event, line.Value = string(e.Key), e.Name, value
		if s.Trails.Add(version, line) {
			s.events.count(e.Name, version)
		}
	}
}

type tallies []report.Tally

func (all *tallies) count(name string, version uint32) {
	i := slices.IndexFunc(*all, func(t report.Tally) bool { return t.Name == name && t.Version == version })
	if i < 0 {
		i = len(*all)
		*all = append(*all, report.Tally{Name: name, Version: version})
	}
	(*all)[i].Count++
}

func (all tallies) sorted() []report.Tally {
	return slices.SortedFunc(slices.Values(all), func(a, b report.Tally) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Version, b.Version))
	})
}
