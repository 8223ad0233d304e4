package cli

import (
	"maps"
	"slices"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/words"
)

// keeping says what --keep-old costs.
func (w planWriter) keeping(p *plan.Plan) {
	q := p.Records.Quota
	if p.KeptByDefault {
		w.line("Keeping", "the old rows about double the converted tables, until `rulebook tables drop`. --no-keep-old does without them")
		return
	}
	if !p.KeepOld || q.Limit == 0 {
		return
	}
	verdict := "that fits"
	if !p.Fits() {
		verdict = "that does NOT fit"
	}
	w.line("Keeping", "the old rows take about %s bytes more on every replica, until `rulebook tables drop`", count(uint64(p.Records.KeptBytes)))
	w.line("", "the records go from %s to %s bytes, or %d%% of their quota: %s",
		count(uint64(q.Before)), count(uint64(q.After)), status.Quota{Used: q.After, Limit: q.Limit}.Percent(), verdict)
}

// eventCounts shows what a conversion or a job would emit.
func (w planWriter) eventCounts(counts map[string]uint64) {
	heading := "Events"
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		w.line(heading, "%s: it would emit %s", name, count(counts[name]))
		heading = ""
	}
}

// events compares what the two versions emit, for each call or each key.
func (w planWriter) events(events []plan.Event, each string) {
	for _, e := range events {
		if e.Differ == 0 {
			w.line("", "event %s: the same %s under both versions", e.Name, count(e.New))
			continue
		}
		w.line("", "event %s: goes from %s to %s, and differs for %s", e.Name, count(e.Old), count(e.New), counted(e.Differ, each))
		w.differences(e.Examples)
	}
}

func (w planWriter) fieldDifferences(fields []plan.Field, more int, each string) {
	for _, f := range fields {
		w.line("", "%s: differs in %s", f.Name, counted(f.Changed, each))
		w.differences(f.Examples)
	}
	if more > 0 {
		w.line("", "and %s", counted(uint64(more), "more field"))
	}
}

func (w planWriter) differences(examples []plan.Change) {
	for _, e := range examples {
		w.line("", "  %q: was %s, now %s", e.Key, e.Before, e.After)
	}
}

func (w planWriter) timers(t *plan.Timers) {
	if t == nil {
		return
	}
	w.line("Timers", "run %d days ahead under both versions, for %s: %s end differently", t.Days, counted(t.Keys-t.Uncompared, "key"), count(t.Differ))
	for _, s := range t.Steps {
		w.line("", "%s: goes from %s to %s, and fails for %s", s.Name, count(s.Old), counted(s.New, "run"), counted(s.Failures, "key"))
		w.mishaps(s.Examples)
	}
	w.fieldDifferences(t.Fields, t.MoreFields, "key")
	w.events(t.Events, "key")
	for _, f := range t.Totals {
		w.line("", "%s moves by %s under the active rules, and by %s under the next", f.Name, words.Signed(f.Old), words.Signed(f.New))
	}
}
