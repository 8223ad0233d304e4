package steps

import (
	"maps"
	"slices"
	"time"
)

// A forgery spoils one line of a sound record, or the record around it. It reports false if the line does not suit it.
type forgery struct {
	name     string
	caughtAs string // empty if that depends on what else is due
	spoil    func(r *Record, l *Line) bool
}

// inLastStep spoils the last step of a line without a method, if that step succeeded.
func inLastStep(spoil func(*Line, *Step)) func(*Record, *Line) bool {
	return func(_ *Record, l *Line) bool {
		if l.Method != "" || len(l.Steps) == 0 || l.Steps[len(l.Steps)-1].Failed {
			return false
		}
		l.Steps = slices.Clone(l.Steps)
		spoil(l, &l.Steps[len(l.Steps)-1])
		return true
	}
}

var forgeries = []forgery{
	{"a step of a key that has no row", ExtraStep, inLastStep(func(_ *Line, s *Step) { s.Key = "nobody" })},
	{"a step at the wrong time", WrongStep, inLastStep(func(_ *Line, s *Step) { s.Time++ })},
	{"a step under the next version", WrongVersion, inLastStep(func(_ *Line, s *Step) { s.Version++ })},
	{"a step that failed for no reason", WrongAnswer, inLastStep(func(_ *Line, s *Step) { s.Failed = true })},
	{"a lost event", WrongEvents, inLastStep(func(_ *Line, s *Step) { s.Events = nil })},
	{"a repeated event", WrongEvents, inLastStep(func(_ *Line, s *Step) { s.Events = slices.Repeat(s.Events, 2) })},
	{"a step that ran early", ExtraStep, inLastStep(func(l *Line, s *Step) { l.Time = s.Time - 1 })},
	{"a step that ran twice", "", inLastStep(func(l *Line, s *Step) { l.Steps = append(l.Steps, *s) })},
	{"a write before its key's steps", Overdue, func(_ *Record, l *Line) bool {
		suits := len(l.Steps) > 0 && len(l.Events) > 0
		l.Steps = nil
		return suits
	}},
	{"a lost write", WrongFeed, func(r *Record, l *Line) bool {
		suits := l.Method != "" && slices.Contains(r.Answers, l.Call)
		*l = Line{}
		return suits
	}},
	{"a stale read", WrongAnswer, func(r *Record, _ *Line) bool {
		i := slices.IndexFunc(r.Answers, func(c Call) bool { return c.Method == "look" })
		if i >= 0 {
			r.Answers = slices.Clone(r.Answers)
			r.Answers[i].Reply.Balance++
		}
		return i >= 0
	}},
	{"a rest before the work is done", Unfinished, func(r *Record, l *Line) bool {
		if len(l.Steps) > 0 {
			r.AtRest = slices.Clone(r.AtRest)
			r.AtRest[0].Index = l.Index - 1
		}
		return len(l.Steps) > 0
	}},
	{"a replica that counts no rows", WrongCount, func(r *Record, _ *Line) bool {
		r.AtRest = slices.Clone(r.AtRest)
		r.AtRest[0].Tables = nil
		return true
	}},
}

var ranThoughRefused = forgery{"a refused write that ran", WrongFeed, func(r *Record, l *Line) bool {
	if l.Method != "" {
		r.Answers = slices.DeleteFunc(slices.Clone(r.Answers), func(c Call) bool { return c == l.Call })
	}
	return l.Method != ""
}}

// inLastExport spoils an account in the last export.
func inLastExport(spoil func(x *Export, key string)) func(*Record, *Line) bool {
	return func(r *Record, _ *Line) bool {
		r.Exports = slices.Clone(r.Exports)
		x := &r.Exports[len(r.Exports)-1]
		x.holdings = maps.Clone(x.holdings)
		spoil(x, slices.Min(slices.Collect(maps.Keys(x.holdings))))
		return true
	}
}

var forgedExports = []forgery{
	{"an export that lacks an account", WrongExport, inLastExport(func(x *Export, key string) { delete(x.holdings, key) })},
	{"an export with an account too many", WrongExport, inLastExport(func(x *Export, key string) { x.holdings["nobody"] = x.holdings[key] })},
	{"an export with overdue timers", WrongExport, inLastExport(func(x *Export, _ string) { x.Time = x.Time.Add(time.Hour) })},
	{"an export of the wrong version", WrongExport, inLastExport(func(x *Export, _ string) { x.Version += 2 })},
	{"an export that lacks a table", WrongExport, inLastExport(func(x *Export, _ string) { x.cards = nil })},
}

// Missed plants each kind of violation in a copy of a sound record that has come to rest.
// It returns those that Check does not name rightly, and those for which the record has no place.
func (r *Record) Missed() (names []string) {
	all := slices.Clone(forgeries)
	if r.Complete {
		all = append(all, ranThoughRefused)
	}
	if len(r.Exports) > 0 {
		all = append(all, forgedExports...)
	}
	for _, f := range all {
		if v := r.forged(f).Check(); v == nil || f.caughtAs != "" && v.Kind != f.caughtAs {
			names = append(names, f.name)
		}
	}
	return names
}

func (r *Record) forged(f forgery) *Record {
	forged := *r
	forged.lines = maps.Clone(r.lines)
	for index := uint64(1); index <= r.through; index++ {
		if l := r.lines[index]; f.spoil(&forged, &l.Line) {
			forged.lines[index] = l
			break
		}
	}
	return &forged
}
