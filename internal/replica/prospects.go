package replica

import (
	"fmt"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
)

const (
	nudgeEvery = 500 * time.Millisecond
	// returnAlarmFor is how long a return from probation stays an alarm. The list of versions keeps it for good.
	returnAlarmFor = time.Hour
)

// prospects prepares for the changes of version that no client starts.
type prospects struct {
	warmed    protocol.Hash // the fallback, once it has been sent to the compiler
	nextNudge time.Duration
}

// warmFallback compiles the rules that a rollback would bring back, so that no command waits
// for that. They are still compiled from their time, except after a restart or a rollback.
func (r *Replica) warmFallback() {
	c := r.head().catalog
	v, obstacle := c.Fallback()
	if obstacle != nil {
		r.warmed = protocol.Hash{}
		return
	}
	if r.warmed == v.Module {
		return
	}
	r.warmed = v.Module
	r.World.Do(CompileLane, func() func() {
		if _, err := r.Programs.Load(v.Module, c.Module(v.Number)); err != nil {
			r.Log.Warn("cannot run the previous rules, and would halt at a rollback", "version", v.Number, "error", err)
		}
		return nil
	})
}

// nudge orders a ping when a schedule is due, since only a command moves the logged time.
func (r *Replica) nudge() {
	if !r.raft.Leads() || r.refusal != nil || r.tally == nil || !r.head().catalog.Due(r.Now().UnixNano()) {
		return
	}
	if now := r.World.Elapsed(); now >= r.nextNudge {
		r.nextNudge = now + nudgeEvery
		r.admit((&machine.Command{Kind: machine.Ping}).Append(nil), func(machine.Receipt, error) {})
	}
}

// probation returns the active version's, while it runs or if it has failed.
func (s *stop) probation() *protocol.Probation {
	switch p := s.catalog.Active().Probation; p.Verdict {
	case protocol.ProbationRunning:
		p.Tally = s.usage.Probation
		return &p
	case protocol.ProbationFailed:
		return &p
	}
	return nil
}

func (s *stop) schedule() *status.Schedule {
	next := s.catalog.Schedule
	if next == nil {
		return nil
	}
	return &status.Schedule{
		At: time.Unix(0, next.At).UTC(), Module: next.Module.String(), Name: next.Name, Label: next.Label, Layout: next.Layout,
		Replaces: next.Replaces, By: next.By, Lapsed: next.Lapsed,
	}
}

func probationAlarm(c *machine.Catalog, now time.Time) string {
	failed := func(v *machine.Version) string {
		return fmt.Sprintf("version %d failed %d of its first %d calls", v.Number, v.Probation.Failures, v.Probation.Calls)
	}
	switch v := c.Active(); {
	case v.Why == protocol.ByProbation && now.Sub(time.Unix(0, v.ActivatedAt)) < returnAlarmFor:
		return fmt.Sprintf("%s, so the rules of version %d have returned, as version %d", failed(&c.Versions[v.Number-2]), v.Restores, v.Number)
	case v.Probation.Verdict == protocol.ProbationFailed:
		_, obstacle := c.Fallback()
		return fmt.Sprintf("%s, and is still active, because %v. Upgrade to corrected rules, or accept these with `rulebook migration resume`", failed(v), obstacle)
	}
	return ""
}

func scheduleAlarm(c *machine.Catalog) string {
	switch s := c.Schedule; {
	case s == nil:
	case !s.Pending():
		return fmt.Sprintf("the scheduled upgrade to %s %s was refused when due (%s). Upgrade again, or clear it with `rulebook cancel`", s.Name, s.Label, s.Lapsed)
	case s.Replaces != c.Active().Number:
		return fmt.Sprintf("the scheduled upgrade to %s %s will be refused, since version %d is no longer active. "+
			"Run `rulebook cancel`, and schedule it again", s.Name, s.Label, s.Replaces)
	}
	return ""
}
