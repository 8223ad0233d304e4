package steps

import (
	"cmp"
	"slices"
)

// This file says which step an account takes next, under which version, and at what time.

// A pass is a conversion or a job.
type pass struct {
	first   uint64 // the first index at which it may run
	version uint32
	time    int64
	job     *Job
	spared  bool // by the next version
}

// passesOf returns them in order.
func passesOf(r *Record) (passes []pass) {
	for i, v := range r.Versions {
		if i > 0 && v.layout() != r.Versions[i-1].layout() {
			passes = append(passes, pass{first: v.First, version: uint32(i + 1), time: v.ActivatedAt})
		}
	}
	for i, j := range r.Jobs {
		passes = append(passes, pass{j.Index + 1, r.versionAt(j.Index), j.Time, &r.Jobs[i], r.spares(j)})
	}
	slices.SortFunc(passes, func(a, b pass) int { return cmp.Compare(a.first, b.first) })
	return passes
}

// spares reports whether a job keeps its code under a scheduled version. It must if it began after that was scheduled.
// The record cannot say when that was, so any step that shows it decides for all.
func (r *Record) spares(j Job) bool {
	began := r.versionAt(j.Index)
	if int(began) == len(r.Versions) || r.Versions[began].ScheduledAt == 0 {
		return false
	}
	for index := r.Versions[began].First; index <= r.through; index++ {
		if slices.ContainsFunc(r.lines[index].Steps, func(s Step) bool { return s.Name == "job:gift" && s.Time == j.Time && s.Version == began }) {
			return true
		}
	}
	return false
}

func (m *model) passesBegun() (n int) {
	for n < len(m.passes) && m.passes[n].first <= m.index {
		n++
	}
	return n
}

// owner returns the version of a time. A scheduled one has its set time, and any other comes after the timers due as it is activated.
// Versions that are yet to come count too, so none can claim a timer that has already run.
func (r *Record) owner(due int64) uint32 {
	for i, v := range slices.Backward(r.Versions) {
		if due >= cmp.Or(v.ScheduledAt, v.ActivatedAt+1) {
			return uint32(i + 1)
		}
	}
	return 1
}

// lastRepair returns the latest repair since a version that has its layout, or else that version.
func (m *model) lastRepair(place uint32) uint32 {
	n := m.versionAt(m.index)
	for n > place && !(m.Versions[n-1].Repair && m.Versions[n-1].layout() == m.Versions[place-1].layout()) {
		n--
	}
	return n
}

// codeFor returns the version that runs a step which has its place under another, and a time. It is 0 while the step is held.
func (m *model) codeFor(place uint32, timer int, time int64) uint32 {
	n := m.lastRepair(place)
	repair, later := m.Versions[n-1], m.Versions[n:m.versionAt(m.index)]
	switch {
	case !repair.Repair || !slices.ContainsFunc(later, func(v Version) bool { return v.Restores != 0 && v.Restores < n }):
		return n
	case slices.ContainsFunc(later, func(v Version) bool { return v.Repair }): // of a later layout, so the last of this one stands in
		if last := slices.IndexFunc(later, func(v Version) bool { return v.layout() != repair.layout() }); later[last-1].has(timer) {
			return n + uint32(last)
		}
		return place
	case m.owner(time) < n:
		return 0
	}
	return n
}

// A turn is a step that an account has yet to take.
type turn struct {
	name    string
	place   uint32 // the version under which it fell due
	version uint32 // whose code runs
	time    int64
	timer   int
	pass    *pass // nil for a timer
}

// next returns an account's first step under the versions and jobs so far, whether or not its time has come.
func (m *model) next(a account) (first turn, found bool) {
	active := m.versionAt(m.index)
	consider := func(t turn) {
		if !found || cmp.Or(cmp.Compare(t.place, first.place), cmp.Compare(t.time, first.time)) < 0 {
			first, found = t, true
		}
	}
	for id, t := range a.timers {
		place := max(m.owner(t.due), t.setIn, t.failedIn+1)
		for place <= active && !(m.Versions[place-1].has(id) && m.Versions[cmp.Or(m.codeFor(place, id, t.due), m.lastRepair(place))-1].has(id)) {
			place++
		}
		if t.due != 0 && place <= active {
			consider(turn{name: "timer:" + timerNames[id], place: place, version: m.codeFor(place, id, t.due), time: t.due, timer: id})
		}
	}
	if !a.open || a.passes == m.passesBegun() {
		return first, found
	}
	p := &m.passes[a.passes]
	t := turn{name: "job:gift", place: p.version, version: p.version, time: p.time, pass: p}
	if repair := m.lastRepair(p.version); repair > p.version+1 || repair > p.version && !p.spared {
		t.version = m.codeFor(p.version, renew, p.time)
	}
	if p.job != nil {
		consider(t)
	} else if !found || first.place >= p.version { // a version's timers need its layout
		t.name = "conversion:record"
		return t, true
	}
	return first, found
}
