package watch

import (
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/proof/drill/workload"
)

// A replica takes a moment to notice that a fault has ended, and remembers a slow disk for a few seconds.
const afterglow = 10 * time.Second

// kind is the sort of an incident, and of the violation that it is if no fault explains it.
type kind string

const (
	fork         kind = "fork"    // a replica found its own results wrong
	dispute      kind = "dispute" // it found another's different from its own
	alarm        kind = "alarm"
	halt         kind = "halt"
	restart      kind = "restart"
	otherHistory kind = "history"
)

// An incident is something that a sound replica does not do unprovoked.
type incident struct {
	kind        kind
	replica     string
	other       string // in a dispute
	what        string
	first, last time.Time // that it was seen
}

// A diary notes one replica's incidents.
type diary struct {
	incidents []*incident
	ongoing   map[string]*incident // by subject
	pid       int
	forks     uint64
}

func (d *diary) note(s Sighting, history string) {
	before := d.ongoing
	d.ongoing = map[string]*incident{}
	see := func(k kind, other, what string) {
		// An alarm whose figures change is still the same alarm.
		subject := string(k) + other + strings.Join(strings.FieldsFunc(what, unicode.IsDigit), "")
		seen := before[subject]
		if seen == nil || k == fork || k == restart {
			seen = &incident{kind: k, replica: s.Name, other: other, what: what, first: s.At}
			d.incidents = append(d.incidents, seen)
		}
		seen.last, d.ongoing[subject] = s.At, seen
	}
	if d.pid != 0 && (s.PID != d.pid || s.Forks < d.forks) {
		see(restart, "", "was started again")
		d.forks = 0
	}
	// A replica may repair itself between two sightings, but its count of forks stays.
	for ; d.forks < s.Forks; d.forks++ {
		see(fork, "", fmt.Sprintf("forked by index %d", s.Index))
	}
	d.pid = s.PID
	if s.History != "" && s.History != history {
		see(otherHistory, "", fmt.Sprintf("named history %s, and not %s", s.History, history))
	}
	if s.State == status.Halted {
		see(halt, "", "halted: "+s.Reason)
	}
	for _, text := range s.Alarms {
		see(alarm, "", "raised an alarm: "+text)
	}
	for _, peer := range s.Peers {
		if peer.Digests == status.Differs {
			see(dispute, peer.Name, "got other results than "+peer.Name)
		}
	}
}

// Fault is one that the drill injected, or that the operator declared.
type Fault struct {
	Kind     workload.Fault
	Replicas []string
	// Until is when its replicas had caught up. It is zero if they never did.
	From, Until time.Time
}

func (f Fault) covers(at time.Time) bool {
	// A sighting is dated by when it was asked for, so it can show what happened a little later.
	return !at.Before(f.From.Add(-pollTimeout)) && (f.Until.IsZero() || at.Before(f.Until.Add(afterglow)))
}

func (f Fault) struck(replica string) bool { return slices.Contains(f.Replicas, replica) }

// Judge adds a violation for every incident that none of the faults explains. It leaves
// out, and returns, the alarms that the host bears out. Its messages count time from start.
func (w *Watch) Judge(faults []Fault, host *Host, start time.Time) (hostAlarms []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, d := range w.diaries {
		unspent := slices.Clone(faults)
		for _, in := range d.incidents {
			when := fmt.Sprintf("from %.1f s to %.1f s", in.first.Sub(start).Seconds(), in.last.Sub(start).Seconds())
			switch {
			case w.explained(in, faults, &unspent):
			case host.bearsOut(in):
				hostAlarms = append(hostAlarms, fmt.Sprintf("%s, %s %s", when, in.replica, in.what))
			default:
				w.violations.Addf(string(in.kind), "%s, with no fault to explain it, %s %s", when, in.replica, in.what)
			}
		}
	}
	return hostAlarms
}

// explained reports whether the faults explain an incident. One miscomputed
// write explains one fork, so that takes its fault from those that are unspent.
func (w *Watch) explained(in *incident, faults []Fault, unspent *[]Fault) bool {
	on := func(replica string, kinds ...workload.Fault) func(Fault) bool {
		return func(f Fault) bool { return f.covers(in.first) && f.struck(replica) && slices.Contains(kinds, f.Kind) }
	}
	some := func(met func(Fault) bool) bool { return slices.ContainsFunc(faults, met) }
	switch in.kind {
	case fork:
		if i := slices.IndexFunc(*unspent, on(in.replica, workload.Diverge)); i >= 0 {
			*unspent = slices.Delete(*unspent, i, i+1)
			return true
		}
		return w.deadlocked(faults, in.first)
	case dispute:
		return some(on(in.replica, workload.Diverge)) || some(on(in.other, workload.Diverge))
	case otherHistory:
		return false // only an override or a restore begins one, and either may lose answers
	case halt:
		return some(on(in.replica, workload.OldHost, workload.Diverge))
	case restart:
		return some(on(in.replica, workload.Kill, workload.Stop, workload.Wipe, workload.Rewind, workload.OldHost, workload.Diverge))
	}
	// The alarm of a fork stays up after the repair, so that an operator sees it.
	if some(on(in.replica, workload.Diverge)) || w.deadlocked(faults, in.first) {
		return true
	}
	// Any replica may complain while another is away or slow, but must then stop.
	return some(func(f Fault) bool { return f.covers(in.first) }) && some(func(f Fault) bool { return f.covers(in.last) })
}

// deadlocked reports whether a replica was made to miscompute while the rest of
// the voters were no majority. Then sound ones cannot tell who is wrong, and check themselves too.
func (w *Watch) deadlocked(faults []Fault, at time.Time) bool {
	diverged, sound := false, slices.Clone(w.voters)
	for _, f := range faults {
		if f.covers(at) {
			diverged, sound = diverged || f.Kind == workload.Diverge, slices.DeleteFunc(sound, f.struck)
		}
	}
	return diverged && len(sound) <= len(w.voters)/2
}
