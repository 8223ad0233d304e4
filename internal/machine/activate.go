package machine

import (
	"fmt"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/schema"
)

// activate makes a staged module the next version, from the next index on, or schedules that.
func (m *Machine) activate(c *Command) error {
	d, err := m.judge(c)
	switch {
	case d == nil:
	case !c.Repair && m.keepsLayouts(d) && m.Catalog().ConversionIsSuspect():
		// One that was scheduled before the failure still comes, since nobody meant it as the cure.
		m.refuse(protocol.RepairNeeded, "the rules of version %d failed their probation, and their conversion would go on under the new ones; upgrade with a repair, or first accept it by resuming the sweep", m.upgrades.migration.Version)
	case !m.probationCanAct(c, d):
	case !m.risesFit(c, d):
	case !m.sparesSchedule(c):
	case (c.At == 0 || release.NoScheduleBehindMigration.At(m.upgrades.level)) && !m.turnHasCome(d):
		// Nothing says that the migration ends before a schedule is due, and no later one can get in its way.
	case c.At != 0:
		m.schedule(c, d)
	case c.Repair:
		m.addVersion(c, d, protocol.ByRepair, m.index+1)
	default:
		m.addVersion(c, d, protocol.ByUpgrade, m.index+1)
	}
	return err
}

// judge returns the description of a module that may follow the active version. Otherwise it refuses the command.
//
// Whether a module is good is for the votes to say, never for this binary. So the
// module is loaded only once a majority is ready, and a failure to load it halts.
func (m *Machine) judge(c *Command) (*schema.Description, error) {
	if !m.replacesActive(c) {
		return nil, nil
	}
	i, ok := m.findComplete(c.Module)
	if !ok || !m.majorityReady(m.upgrades.staged[i].Votes) {
		return nil, nil
	}
	program, err := LoadAt(m.options.Loader, m.upgrades.level, c.Module, m.upgrades.staged[i].code.bytes())
	if err != nil {
		return nil, fmt.Errorf("this host cannot run version %d: %w", c.Replaces+1, err)
	}
	if d := program.Description(); m.nameFits(d) && (c.Repair || m.hasConversion()) && m.layoutFits(d, c.Repair) && m.partsFit(c, d) && m.argumentsFit(d) {
		if kept, err := m.keepsSheets(program); !kept {
			return nil, err
		}
		return d, nil
	}
	return nil, nil
}

// Each of these checks refuses the command if it fails.

func (m *Machine) replacesActive(c *Command) bool {
	active := m.upgrades.active().Number
	if c.Replaces != active {
		what := "upgrade"
		if c.Kind == Rollback {
			what = "rollback"
		}
		m.refuse(protocol.WrongPredecessor, "the %s expects to replace version %d, but version %d is active; check that it is still wanted", what, c.Replaces, active)
	}
	return c.Replaces == active
}

// sparesSchedule refuses an activation or a rollback that would take a schedule's turn unasked. One of the same module only brings it forward.
func (m *Machine) sparesSchedule(c *Command) bool {
	s := m.upgrades.schedule
	if !release.SchedulesAreSpared.At(m.upgrades.level) || c.VoidsSchedule || c.At != 0 || !s.Pending() || s.Replaces != c.Replaces || s.Module == c.Module {
		return true
	}
	m.refuse(protocol.ScheduleVoided, "%s %s is scheduled for %s, and would never come, since it is to replace the active version; cancel that first", s.Name, s.Label, rfc3339(s.At))
	return false
}

func (m *Machine) majorityReady(votes []Vote) bool {
	var voters, ready, refusing, incapable int
	var refusal, inability string
	for i, v := range slices.Backward(votes) {
		if !m.Catalog().Counts(i + 1) {
			continue
		}
		switch voters++; {
		case v.Ready:
			ready++
		case v == Withdrawn && release.WithdrawnVotesAreAwaited.At(m.upgrades.level):
		case v.Incapable:
			incapable, inability = incapable+1, v.Refusal
		case v.Cast():
			refusing, refusal = refusing+1, v.Refusal
		}
	}
	majority := voters/2 + 1
	switch {
	case ready >= majority:
		return true
	case voters-refusing < majority:
		m.refuse(protocol.ModuleRefused, "%d of %d voters refuse the module: %s", refusing, voters, refusal)
	case voters-refusing-incapable < majority:
		m.refuse(protocol.ModuleRefused, "%d of %d voters cannot run the module: %s", refusing+incapable, voters, inability)
	default:
		m.refuseForNow(protocol.NotReady, "%d of %d voters are ready for the module, and it needs %d", ready, voters, majority)
	}
	return false
}

func (m *Machine) nameFits(d *schema.Description) bool {
	name := m.upgrades.active().Description.Name
	if d.Name != name {
		m.refuse(protocol.WrongRules, "the cluster runs the rules %q, and the module holds %q; check the folder and the address", name, d.Name)
	}
	return d.Name == name
}

func (m *Machine) hasConversion() bool {
	c := m.Catalog()
	if c.RepairNeeded && c.Migration.Kind == RunningJob {
		m.refuse(protocol.RepairNeeded, "%s, so the job has no code; choose some by upgrading with a repair, and then resume the sweep", c.DroppedRepair())
	} else if c.RepairNeeded {
		m.refuse(protocol.RepairNeeded, "%s, so the migration has no conversion; choose one by upgrading with a repair, and then resume the sweep", c.DroppedRepair())
	}
	return !c.RepairNeeded
}

func (m *Machine) layoutFits(d *schema.Description, repair bool) bool {
	active, g := m.upgrades.active().Description, m.upgrades.migration
	switch {
	case repair && !m.Catalog().Repairable():
		m.refuse(protocol.NothingToRepair, "no migration is running, so there is no conversion to repair; upgrade without a repair")
		return false
	case repair && d.Layout != active.Layout:
		m.refuse(protocol.WrongLayout, "a repair keeps layout %d, and the module has layout %d", active.Layout, d.Layout)
		return false
	case d.Layout > active.Layout && d.Layout-1 == active.Layout:
		return m.converts(d, active.Record)
	case d.Layout != active.Layout:
		m.refuse(protocol.WrongLayout, "the records have layout %d and the module has layout %d; an upgrade keeps the layout or raises it by one", active.Layout, d.Layout)
		return false
	}
	if err := schema.SameRecord(active.Record, d.Record); err != nil {
		m.refuse(protocol.RecordChanged, "the record type changes within layout %d: %v; raise the layout and add a conversion", d.Layout, err)
		return false
	}
	return !repair || g == nil || g.From == g.To || m.converts(d, m.upgrades.versions[g.Version-1].Description.Previous)
}

func (m *Machine) converts(d *schema.Description, old *schema.Type) bool {
	if d.Previous == nil {
		m.refuse(protocol.MissingConversion, "the module has layout %d, and no conversion from layout %d", d.Layout, d.Layout-1)
		return false
	}
	if err := schema.SameRecord(old, d.Previous); err != nil {
		m.refuse(protocol.MissingConversion, "the module's conversion does not take the records of layout %d: %v", d.Layout-1, err)
		return false
	}
	return true
}

// argumentsFit looks at every earlier version, since a method may have been away for a while.
func (m *Machine) argumentsFit(d *schema.Description) bool {
	checked := map[protocol.Hash]bool{}
	for _, v := range slices.Backward(m.upgrades.versions) {
		if checked[v.Module] {
			continue
		}
		checked[v.Module] = true
		if err := schema.KeepsArguments(v.Description, d); err != nil {
			m.refuse(protocol.ArgumentsChanged, "a command written for version %d would change its meaning: %v", v.Number, err)
			return false
		}
	}
	return true
}

// probationCanAct refuses rules that keep the layout, and so seem safe to try, if the active ones could never return.
func (m *Machine) probationCanAct(c *Command, d *schema.Description) bool {
	active := m.upgrades.active()
	if !release.ProbationNeedsAWayBack.At(m.upgrades.level) || c.Probation.Window == 0 || !m.keepsLayouts(d) {
		return true
	}
	err := schema.KeepsArguments(d, active.Description)
	if err != nil {
		m.refuse(protocol.CannotRollBack, "%s", protocol.NoWayBack(active.Number, err.Error()))
	}
	return err == nil
}

// turnHasCome is checked last, so that nobody waits for a turn that ends in a refusal.
func (m *Machine) turnHasCome(d *schema.Description) bool {
	if m.upgrades.migration == nil || m.keepsLayouts(d) {
		return true
	}
	m.refuseBehindPass()
	return false
}

// addVersion makes a staged module the version of every index after last.
func (m *Machine) addVersion(c *Command, d *schema.Description, why protocol.Why, last uint64) {
	u := *m.upgrades
	position := u.findStaged(c.Module)
	s := u.staged[position]
	next := Version{
		Number: c.Replaces + 1, Module: c.Module, Size: s.Size, Why: why, Repair: c.Repair, Description: d,
		Request: c.ID, By: clip(c.By, byBytes), Rehearsal: clip(c.Rehearsal, rehearsalBytes),
	}
	if c.Probation.Window > 0 {
		next.Probation = protocol.Probation{Verdict: protocol.ProbationRunning, Terms: c.Probation, ExpectedRises: c.Rises.Expected}
	}
	m.planPass(&u, &next, c, last)
	mod, ok := u.retained(c.Module)
	if !ok {
		mod = module{s.code, newBlob(d.Bytes())}
	}
	u.staged = without(u.staged, position)
	if u.schedule != nil && u.schedule.Module == c.Module {
		u.schedule = nil
	}
	trials := m.trialsFor(c, d)
	m.succeed(&u, next, mod, last, c.Rises)
	m.methods = trials
	if g := u.migration; g != m.upgrades.migration {
		g.findKept(u.registry)
	}
	m.publish(u)
	m.castShadow()
}

// succeed ends the active version at an index, and appends the next.
func (m *Machine) succeed(u *upgrades, next Version, mod module, last uint64, rises Rises) {
	next.Number, next.First, next.ActivatedAt = u.active().Number+1, last+1, m.activationTime(&next)
	versions := append(slices.Clip(u.versions), next)
	old := &versions[len(versions)-2]
	if old.Last = last; old.Probation.Verdict == protocol.ProbationRunning {
		old.Probation.Discounted = m.discounted()
		old.Probation.Verdict, old.Probation.Tally, m.tally = protocol.ProbationCutShort, m.tally, protocol.Tally{}
		old.Probation.Calls -= min(m.shadow.questions, old.Probation.Calls) // Those prove nothing, since they have no answer.
	}
	m.methods, m.counts = methodCounts{}, m.countsFor(&next, rises)
	u.setVersions(versions, append(slices.Clip(u.modules), mod))
	if m.comesOnTime(&next) {
		u.enroll(m.upgrades.schedule.At)
	} else {
		u.enroll(m.time + 1) // calls may have run the timers that are due by now
	}
}

// comesOnTime reports whether a new version is a scheduled one, and no call has run since its set time.
func (m *Machine) comesOnTime(next *Version) bool {
	return next.Why == protocol.BySchedule && !m.upgrades.schedule.late
}

// activationTime is also the time that a new version's conversion sees, which must not be after that of its first timers.
func (m *Machine) activationTime(next *Version) int64 {
	if m.comesOnTime(next) && release.SchedulesKeepTheirTime.At(m.upgrades.level) {
		return m.upgrades.schedule.At
	}
	return m.time
}
