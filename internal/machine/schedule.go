package machine

import (
	"time"

	"example.com/rulebook/api/protocol"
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
	Request       ID
	Replaces      uint32
	Repair        bool
	KeepOld       bool
	By, Rehearsal string
	Probation     protocol.Terms
	Rises         Rises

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

// schedule keeps an activation that has passed its checks for later.
func (m *Machine) schedule(c *Command, d *schema.Description) {
	u := *m.upgrades
	if c.At <= m.time { // Commands of that time may already have run under the active rules.
		m.refuse(protocol.TimePassed, "the upgrade was to be scheduled for %s, but the cluster's time was %s when it was ready", rfc3339(c.At), rfc3339(m.time))
		return
	}
	if s := u.schedule; s.Pending() {
		m.refuse(protocol.AlreadyScheduled, "%s %s is already scheduled, for %s; cancel that first", s.Name, s.Label, rfc3339(s.At))
		return
	}
	u.schedule = &Schedule{
		At: c.At, Module: c.Module, Name: d.Name, Label: d.Label, Layout: d.Layout, Request: c.ID, Replaces: c.Replaces, Repair: c.Repair,
		By: clip(c.By, byBytes), Rehearsal: clip(c.Rehearsal, rehearsalBytes), Probation: c.Probation, Rises: c.Rises,
	}
	u.schedule.KeepOld, u.schedule.converts = c.KeepOld, release.Entries.At(u.level) && !m.keepsLayouts(d)
	u.namePassInSchedule()
	m.publish(u)
}

// passID is that of the latest pass. Each has its own, since it is the stamp that the pass gives to entries.
func (u *upgrades) passID() uint32 { return u.registry.Stamp }

func (u *upgrades) namePassInSchedule() {
	if u.schedule != nil && release.RepairsSpareLaterPasses.At(u.level) {
		s := *u.schedule
		s.pass, u.schedule = u.passID(), &s
	}
}

func (r *Receipt) refuseHeld() {
	r.refuseForNow(protocol.NotReady, "a scheduled upgrade is due, and waits for voters to compile its module; try again shortly")
}

// noteLateSchedule notes that a hold has ended while its schedule still waits. Until the votes or the voters
// change, the hold stays ended and the schedule cannot fall due. So it is enough to look before they may.
func (m *Machine) noteLateSchedule() {
	u, c := *m.upgrades, m.Catalog()
	if s := u.schedule; s.Pending() && !s.late && m.time >= s.At && !c.Holds(m.time) && !c.Due(m.time) && release.Entries.At(u.level) {
		late := *s
		late.late, u.schedule = true, &late
		m.publish(u)
	}
}

func rfc3339(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339Nano) }

func (m *Machine) cancel() {
	u := *m.upgrades
	if u.schedule == nil {
		m.refuse(protocol.NothingScheduled, "no upgrade is scheduled")
		return
	}
	u.schedule = nil
	m.publish(u)
}

// Unschedule drops the schedule, for a restore, even if it is due. Like Refound, it takes no index.
func (m *Machine) Unschedule() {
	u := *m.upgrades
	u.schedule = nil
	m.publish(u)
}

// applyOnSchedule applies a command, after the schedule if that is due. The schedule takes no
// index of its own, so that every command logged from its time on runs the new version.
func (m *Machine) applyOnSchedule(d *draft) error {
	if !m.Catalog().Due(m.time) {
		return m.apply(d)
	}
	before := m.head
	err := m.keepSchedule()
	if err == nil {
		m.followUpgrades() // the command is a block of its own, so the other workers are idle
		err = m.apply(d)
	}
	if err != nil {
		m.head = before
	}
	return err
}

// keepSchedule judges the schedule again, and activates it or lets it lapse.
func (m *Machine) keepSchedule() error {
	s := m.upgrades.schedule
	c := &Command{ID: s.Request, Module: s.Module, Replaces: s.Replaces, Repair: s.Repair, By: s.By, Rehearsal: s.Rehearsal, Probation: s.Probation, Rises: s.Rises, KeepOld: s.KeepOld}
	c.sparesPass = release.RepairsSpareLaterPasses.At(m.upgrades.level) && s.pass != m.upgrades.passID()
	if (!m.Catalog().Repairable() || c.sparesPass && len(m.Catalog().Timers) == 0) && release.LateRepairUpgrades.At(m.upgrades.level) {
		c.Repair = false // Nothing is left to convert, and its rules are still wanted.
	}
	d, err := m.judge(c)
	switch {
	case d != nil:
		m.addVersion(c, d, protocol.BySchedule, m.index)
	case err == nil:
		u := *m.upgrades
		u.schedule = s.lapse(m.receipt.Reason)
		m.publish(u)
	}
	return err
}
