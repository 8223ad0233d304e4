package lifecycle

import (
	"errors"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/machine/refusal"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/schema"
)

// Schedule is an activation that waits for its time. There is at most one, and its module stays staged.
type Schedule struct {
	At          int64
	Module      protocol.Hash
	Name, Label string
	Layout      uint32

	// As in the command.
	Request       command.ID
	Replaces      uint32
	Repair        bool
	KeepOld       bool
	By, Rehearsal string
	Probation     protocol.Terms
	Rises         outcomes.Rises

	// Lapsed is the reason for which it was refused when due, or protocol.Revoked if its sender was. It then stays only to be seen.
	Lapsed string

	// These are from level 4 on.
	converts bool // it changes the layout of some table
	late     bool // calls may have run since its time, so it owns only the timers that are due after it is activated

	// pass is the id of the only pass that it may repair: the latest when it was scheduled, or when the level was raised to 5.
	pass uint32
}

// Pending reports whether s is still to be judged. It may be nil.
func (s *Schedule) Pending() bool { return s != nil && s.Lapsed == "" }

// lapse returns a copy of s that will never be activated.
func (s *Schedule) lapse(reason string) *Schedule {
	lapsed := *s
	lapsed.Lapsed = reason
	return &lapsed
}

// Due reports whether the schedule is judged before a command that is logged at a time.
// A change of layout that was scheduled during a migration, below level 3, waits its turn.
func (c *Catalog) Due(time int64) bool {
	s := c.Schedule
	if !s.Pending() || time < s.At {
		return false
	}
	return s.Replaces != c.Active().Number || !c.ScheduleAwaitsMigration() && !c.ScheduleAwaitsVotes()
}

// ScheduleAwaitsMigration reports whether a change of layout is scheduled behind the running migration.
func (c *Catalog) ScheduleAwaitsMigration() bool {
	s := c.Schedule
	return s.Pending() && s.Replaces == c.Active().Number && c.Migration != nil && s.Layout != c.Migration.To
}

// ScheduleAwaitsVotes reports whether the schedule lacks a ready majority, which voters that have yet to say could still make.
func (c *Catalog) ScheduleAwaitsVotes() bool {
	if !release.ScheduleAwaitsVotes.At(c.Level) || !c.Schedule.Pending() {
		return false
	}
	s := c.Find(c.Schedule.Module)
	return s != nil && c.MayGetMajority(s.Votes) && !c.majority(s.Votes, func(v Vote) bool { return v.Ready })
}

// LongestHold is how long after its time a schedule holds up calls, if its votes may never come.
const LongestHold = 30 * time.Second

// Holds reports whether calls that are logged at a time are refused, lest they run the old version while the schedule awaits votes.
//
// Any majority that serves will vote, so that wait is short. But if a voter has declined, or the quorums have yet to
// follow the list, the missing votes may be those of dead members. The service must go on, so that hold has an end.
func (c *Catalog) Holds(time int64) bool {
	s := c.Schedule
	if !s.Pending() || time < s.At || s.Replaces != c.Active().Number || !c.ScheduleAwaitsVotes() {
		return false
	}
	_, unsettled := c.Voters.Unsettled()
	sure := unsettled == 0
	for i, v := range c.Find(s.Module).Votes {
		sure = sure && (c.mayBeReady(v) || !c.Counts(i+1))
	}
	return sure || time-s.At < int64(LongestHold)
}

// passID is that of the latest pass. Each has its own, since it is the stamp that the pass gives to entries.
func (c *Catalog) passID() uint32 { return c.Stamp }

func (c *Catalog) namePassInSchedule() {
	if c.Schedule != nil && release.RepairsSpareLaterPasses.At(c.Level) {
		s := *c.Schedule
		s.pass, c.Schedule = c.passID(), &s
	}
}

func rfc3339(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339Nano) }

// ErrHeld refuses a command while a schedule Holds.
var ErrHeld = refusal.ForNow(protocol.NotReady, "a scheduled upgrade is due, and waits for voters to compile its module; try again shortly")

// ScheduleConverts reports whether a change of layout is scheduled to replace the active version.
func (c *Catalog) ScheduleConverts() bool {
	s := c.Schedule
	return s.Pending() && (s.converts || s.Layout != c.Layout()) && s.Replaces == c.Active().Number
}

// withSchedule keeps an activation that has passed its checks for later.
func (c *Catalog) withSchedule(a *Activation, d *schema.Description, now int64) (*Catalog, error) {
	if a.At <= now { // Commands of that time may already have run under the active rules.
		return nil, refusal.New(protocol.TimePassed,
			"the upgrade was to be scheduled for %s, but the cluster's time was %s when it was ready", rfc3339(a.At), rfc3339(now))
	}
	if s := c.Schedule; s.Pending() {
		return nil, refusal.New(protocol.AlreadyScheduled, "%s %s is already scheduled, for %s; cancel that first", s.Name, s.Label, rfc3339(s.At))
	}
	next := *c
	next.Schedule = &Schedule{
		At: a.At, Module: a.Module, Name: d.Name, Label: d.Label, Layout: d.Layout, Request: a.Request, Replaces: a.Replaces,
		Repair: a.Repair, KeepOld: a.KeepOld, Probation: a.Probation, Rises: a.Rises,
		By: codec.Clip(a.By, settings.NameBytes), Rehearsal: codec.Clip(a.Rehearsal, rehearsalBytes),
		converts: release.Entries.At(c.Level) && !c.keepsLayouts(d),
	}
	next.namePassInSchedule()
	return next.sealed(), nil
}

// checkScheduleSpared refuses to replace the active version now if a schedule is to replace it later, unless the operator
// has agreed to void that. To activate the scheduled module itself only brings it forward.
func (c *Catalog) checkScheduleSpared(module protocol.Hash, mayVoid bool) error {
	s := c.Schedule
	voids := s.Pending() && s.Replaces == c.Active().Number && s.Module != module
	if !voids || mayVoid || !release.SchedulesAreSpared.At(c.Level) {
		return nil
	}
	return refusal.New(protocol.ScheduleVoided,
		"%s %s is scheduled for %s, and would never come, since it is to replace the active version; cancel that first", s.Name, s.Label, rfc3339(s.At))
}

// WithLateness notes, at a logged time, that a hold has ended while its schedule still waits. Until the votes or the voters
// change, the hold stays ended and the schedule cannot fall due. So it is enough to call this before they may.
func (c *Catalog) WithLateness(time int64) *Catalog {
	s := c.Schedule
	overdue := s.Pending() && time >= s.At && !c.Holds(time) && !c.Due(time)
	if !overdue || s.late || !release.Entries.At(c.Level) {
		return c
	}
	next, late := *c, *s
	late.late, next.Schedule = true, &late
	return next.sealed()
}

// WithCancellation drops the schedule, and refuses if there is none.
func (c *Catalog) WithCancellation() (*Catalog, error) {
	if c.Schedule == nil {
		return nil, refusal.New(protocol.NothingScheduled, "no upgrade is scheduled")
	}
	return c.Unscheduled(), nil
}

// Unscheduled returns the catalog without its schedule, even if that is due.
func (c *Catalog) Unscheduled() *Catalog {
	next := *c
	next.Schedule = nil
	return next.sealed()
}

// WithDueSchedule judges a schedule that is Due again, and activates it or lets it lapse. It takes no index of its own,
// so the command whose turn it is runs under the result. An error is the host's trouble.
func (c *Catalog) WithDueSchedule(turn Turn) (*Catalog, error) {
	s := c.Schedule
	a := &Activation{Request: s.Request, By: s.By, Activate: command.Activate{
		Module: s.Module, Replaces: s.Replaces, Repair: s.Repair, KeepOld: s.KeepOld, Rehearsal: s.Rehearsal, Probation: s.Probation, Rises: s.Rises,
	}}
	a.sparesPass = release.RepairsSpareLaterPasses.At(c.Level) && s.pass != c.passID()
	nothingToRepair := !c.Repairable() || a.sparesPass && len(c.Timers) == 0
	if nothingToRepair && release.LateRepairUpgrades.At(c.Level) {
		a.Repair = false // Its rules are still wanted.
	}
	d, err := c.judge(a, turn)
	if refused, ok := errors.AsType[*refusal.Error](err); ok {
		next := *c
		next.Schedule = s.lapse(refused.Reason)
		return next.sealed(), nil
	}
	if err != nil {
		return nil, err
	}
	return c.withVersion(a, d, protocol.BySchedule, turn.Index-1, turn), nil
}
