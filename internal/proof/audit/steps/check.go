package steps

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/api/status"
)

// model is the state that a record implies, up to an index.
type model struct {
	*Record
	index    uint64
	passes   []pass
	accounts map[string]account
	cards    map[string]bool
	tokens   map[int64]bool
	skipped  map[*Job]uint64
}

// Check returns the first broken promise, or nil.
func (r *Record) Check() *Violation {
	m := &model{Record: r, passes: passesOf(r), accounts: map[string]account{}, cards: map[string]bool{}, tokens: map[int64]bool{}, skipped: map[*Job]uint64{}}
	answers := map[uint64][]Call{}
	for _, a := range r.Answers {
		if a.Index > r.through {
			return broken(WrongFeed, "it ends at index %d, before the answer %+v", r.through, a)
		}
		answers[a.Index] = append(answers[a.Index], a)
	}
	for _, x := range r.Exports {
		if x.Index > r.through {
			return broken(WrongExport, "%s is of index %d, and the feed ends at %d", x.Source, x.Index, r.through)
		}
	}
	if len(r.AtRest) > 0 && r.AtRest[0].Index > r.through {
		return broken(WrongFeed, "it ends at index %d, and the cluster came to rest at %d", r.through, r.AtRest[0].Index)
	}
	for m.index = 1; m.index <= r.through; m.index++ {
		if v := m.checkIndex(answers[m.index]); v != nil {
			return broken(v.Kind, "index %d: %s", m.index, v.Detail)
		}
	}
	return nil
}

func (m *model) checkIndex(answers []Call) (v *Violation) {
	l, seen := m.lines[m.index]
	if !seen {
		return broken(WrongFeed, "no replica has shown it")
	}
	for _, s := range l.Steps {
		v = cmp.Or(v, m.checkStep(s, l.Time))
	}
	if l.Method != "" {
		if m.tokens[l.Args.Token] {
			return broken(WrongFeed, "%+v has run before", l.Call)
		}
		if m.Complete && len(answers) == 0 {
			return broken(WrongFeed, "%+v ran, though it was refused or never sent", l.Call)
		}
		m.tokens[l.Args.Token] = true
		v = cmp.Or(v, m.checkCall(l.Call, l.Events))
	}
	for _, a := range answers {
		if a.Method == "look" && l.Method == "" {
			v = cmp.Or(v, m.checkCall(a, l.Events))
		} else if a != l.Call {
			v = cmp.Or(v, broken(WrongFeed, "it has %+v, and a caller was told %+v", l.Call, a))
		}
	}
	for _, x := range m.Exports {
		if x.Index == m.index {
			v = cmp.Or(v, m.checkExport(x))
		}
	}
	if len(m.AtRest) > 0 && m.AtRest[0].Index == m.index {
		v = cmp.Or(v, m.checkRest())
	}
	return v
}

// checkStep requires a step to be its key's next, and takes it.
func (m *model) checkStep(s Step, logged int64) *Violation {
	t, found := m.dueBy(s.Key, logged)
	switch {
	case !found:
		return broken(ExtraStep, "%+v ran at %d, when nothing was due", s, logged)
	case s.Name != t.name || s.Time != t.time:
		return broken(WrongStep, "%+v ran in place of %+v", s, t)
	case s.Version != t.version:
		return broken(WrongVersion, "%+v belongs to version %d", s, t.version)
	}
	events, failed := m.take(s.Key, t)
	if failed && t.pass != nil {
		m.skipped[t.pass.job]++
	}
	switch {
	case s.Failed != failed:
		return broken(WrongAnswer, "%+v should have had the other outcome", s)
	case !slices.Equal(s.Events, events):
		return broken(WrongEvents, "%+v should have emitted %+v", s, events)
	}
	return nil
}

func (m *model) dueBy(key string, now int64) (turn, bool) {
	t, found := m.next(m.accounts[key])
	return t, found && t.time <= now
}

func (m *model) settle(key string, now int64) {
	for t, found := m.dueBy(key, now); found && t.version != 0; t, found = m.dueBy(key, now) {
		m.take(key, t)
	}
}

// take runs a step. One that fails leaves only a note that it was tried.
func (m *model) take(key string, t turn) (_ []Event, failed bool) {
	given, tried := m.accounts[key], m.accounts[key]
	switch {
	case t.pass == nil:
		given.timers[t.timer], tried.timers[t.timer].failedIn = timer{}, t.place
	case t.pass.job != nil:
		given.balance += t.pass.job.Amount
	case m.Versions[t.pass.version-1].KeepOld && m.Versions[t.pass.version-1].layout() == 2:
		given.keptRegion = given.region
	}
	if t.pass != nil {
		given.passes++
		tried.passes++
	}
	r := run{Version: m.Versions[t.version-1], number: t.place, now: t.time, soon: time.Second}
	if m.accounts[key], failed = r.step(t.name, key, given); !failed {
		return r.events, false
	}
	m.accounts[key] = tried
	return nil, true
}

func (m *model) checkCall(c Call, events []Event) *Violation {
	version := m.versionAt(m.index)
	if c.Version != version || m.owner(c.Time) > version {
		return broken(WrongVersion, "%+v belongs to version %d", c, max(version, m.owner(c.Time)))
	}
	stored, unpublished := map[string]account{}, map[string]turn{}
	for _, key := range slices.Compact([]string{c.Args.Key, c.Args.To}) {
		if t, found := m.dueBy(key, c.Time); found {
			stored[key], unpublished[key] = m.accounts[key], t
			m.settle(key, c.Time)
		}
	}
	r := run{Version: m.Versions[version-1], number: version, now: c.Time, soon: time.Nanosecond}
	outcome, reply, touched := m.call(&r, c.Method, c.Args)
	maps.Copy(m.accounts, stored)
	for _, key := range touched {
		if t, found := unpublished[key]; found {
			return broken(Overdue, "%+v saw %s before %+v", c, key, t)
		}
	}
	if outcome != feed.OK {
		r.events = nil
	}
	switch {
	case c.Outcome != outcome || c.Reply != reply:
		return broken(WrongAnswer, "%+v should be %s %+v", c, outcome, reply)
	case !slices.Equal(events, r.events):
		return broken(WrongEvents, "%+v emitted %+v, and not %+v", c, events, r.events)
	}
	return nil
}

// checkRest requires that no step be left, and that operators be given the right counts.
func (m *model) checkRest() *Violation {
	want := map[string]uint64{"rows of card": uint64(len(m.cards))}
	for _, key := range slices.Sorted(maps.Keys(m.accounts)) {
		a := m.accounts[key]
		if t, found := m.next(a); found {
			return broken(Unfinished, "%s has yet to take %+v", key, t)
		}
		if a.open {
			want["rows of record"]++
		}
		for id, t := range a.timers {
			if t.due != 0 {
				want["set "+timerNames[id]]++
			}
			if t.failedIn != 0 {
				want["failed "+timerNames[id]]++
			}
		}
	}
	for i := range m.Jobs {
		if j := &m.Jobs[i]; j.Failed != m.skipped[j] {
			return broken(WrongCount, "the job %+v failed for %d keys", *j, m.skipped[j])
		}
	}
	for _, s := range m.AtRest {
		if got := countsOf(s); !maps.Equal(withoutZeros(got), withoutZeros(want)) {
			return broken(WrongCount, "%s counts %v, and should count %v", s.Name, got, want)
		}
	}
	return nil
}

func countsOf(s status.Status) map[string]uint64 {
	counts := map[string]uint64{}
	for _, t := range s.Timers.Timers {
		counts["set "+t.Name], counts["failed "+t.Name] = t.Set, t.Failed
	}
	for _, t := range s.Tables {
		if t.Name == "record" || t.Name == "card" {
			counts["rows of "+t.Name] = t.Rows
		}
	}
	return counts
}

func withoutZeros(counts map[string]uint64) map[string]uint64 {
	maps.DeleteFunc(counts, func(_ string, n uint64) bool { return n == 0 })
	return counts
}

// Rests reports whether a replica says that the background has nothing left to do, now or later.
func Rests(s status.Status) bool {
	if s.State != status.Serving || s.Migration != nil || s.Timers == nil || s.Timers.LagSeconds > 0 {
		return false
	}
	return !slices.ContainsFunc(s.Timers.Timers, func(t status.Timer) bool { return t.Set > t.Failed+t.Waiting })
}
