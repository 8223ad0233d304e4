package lifecycle

import (
	"cmp"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/refusal"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/schema"
)

// An Activation is an Activate command, with what the catalog keeps of its header.
type Activation struct {
	command.Activate
	Request command.ID
	By      string

	sparesPass bool // it is a scheduled repair, and the running pass began after it was scheduled
}

// WithActivation makes a staged module the next version, from the next index on, or schedules that.
func (c *Catalog) WithActivation(a Activation, turn Turn) (*Catalog, error) {
	d, err := c.judge(&a, turn)
	if err != nil {
		return nil, err
	}
	// These checks are not repeated when a schedule falls due. So one that was made before a probation failed still comes,
	// since nobody meant it as the cure.
	err = cmp.Or(c.checkSuspectConversion(&a, d), c.checkWayBack(&a, d), c.checkRises(&a, d))
	if err == nil && a.At == 0 {
		err = c.checkScheduleSpared(a.Module, a.VoidsSchedule)
	}
	// Nothing says that a migration ends before a schedule is due, so from level 3 on a schedule does not queue behind one either.
	mustWait := c.Migration != nil && !c.keepsLayouts(d) && (a.At == 0 || release.NoScheduleBehindMigration.At(c.Level))
	switch {
	case err != nil:
		return nil, err
	case mustWait: // This comes last, so that nobody waits for a turn that ends in a refusal.
		return nil, c.refuseBehindPass()
	case a.At != 0:
		return c.withSchedule(&a, d, turn.Time)
	case a.Repair:
		return c.withVersion(&a, d, protocol.ByRepair, turn.Index, turn), nil
	}
	return c.withVersion(&a, d, protocol.ByUpgrade, turn.Index, turn), nil
}

// judge returns the description of a module that may follow the active version, or refuses it.
//
// Whether a module is good is for the votes to say, never for this binary. So the
// module is loaded only once a majority is ready, and a failure to load it halts.
func (c *Catalog) judge(a *Activation, turn Turn) (*schema.Description, error) {
	if err := c.checkReplaces("upgrade", a.Replaces); err != nil {
		return nil, err
	}
	i, err := c.findComplete(a.Module)
	if err != nil {
		return nil, err
	}
	if err := c.checkVotes(c.Staged[i].Votes); err != nil {
		return nil, err
	}
	program, err := turn.Load.version(a.Replaces+1, Module{a.Module, c.Staged[i].code}, c.Level)
	if err != nil {
		return nil, err
	}
	if err := c.checkFit(a, program.Description(), turn); err != nil {
		return nil, err
	}
	return program.Description(), c.checkSheets(program, turn.Load)
}

func (c *Catalog) checkReplaces(what string, replaces uint32) error {
	if active := c.Active().Number; replaces != active {
		return refusal.New(protocol.WrongPredecessor,
			"the %s expects to replace version %d, but version %d is active; check that it is still wanted", what, replaces, active)
	}
	return nil
}

func (c *Catalog) checkSuspectConversion(a *Activation, d *schema.Description) error {
	if a.Repair || !c.keepsLayouts(d) || !c.ConversionIsSuspect() {
		return nil
	}
	return refusal.New(protocol.RepairNeeded, "the rules of version %d failed their probation, and their conversion would go on under the new ones; "+
		"upgrade with a repair, or first accept it by resuming the sweep", c.Migration.Version)
}

// withVersion makes a staged module the version of every index after last.
func (c *Catalog) withVersion(a *Activation, d *schema.Description, why protocol.Why, last uint64, turn Turn) *Catalog {
	position := c.findStaged(a.Module)
	staged := &c.Staged[position]
	v := Version{
		Number: a.Replaces + 1, Module: a.Module, Size: staged.Size, Why: why, Repair: a.Repair, Description: d,
		Request: a.Request, By: codec.Clip(a.By, settings.NameBytes), Rehearsal: codec.Clip(a.Rehearsal, rehearsalBytes),
	}
	if a.Probation.Window > 0 {
		v.Probation = protocol.Probation{Verdict: protocol.ProbationRunning, Terms: a.Probation, ExpectedRises: a.Rises.Expected}
	}
	mod, retained := c.retained(a.Module)
	if !retained {
		mod = module{staged.code, newBlob(d.Bytes())}
	}
	next := *c
	c.planPass(&next, &v, a, last, turn)
	next.Staged = without(c.Staged, position)
	if c.Schedule != nil && c.Schedule.Module == a.Module {
		next.Schedule = nil
	}
	c.succeed(&next, v, mod, last, turn)
	if next.Migration != c.Migration {
		next.Migration.findKept(next.Registry)
	}
	return next.sealed()
}

// succeed ends the active version at an index, and appends another, in the catalog that is to follow c.
func (c *Catalog) succeed(next *Catalog, v Version, mod module, last uint64, turn Turn) {
	v.Number, v.First, v.ActivatedAt = c.Active().Number+1, last+1, c.activationTime(&v, turn.Time)
	versions := append(slices.Clip(c.Versions), v)
	old := &versions[len(versions)-2]
	old.Last = last
	if p := &old.Probation; p.Verdict == protocol.ProbationRunning {
		p.Verdict, p.Tally, p.Discounted = protocol.ProbationCutShort, turn.Counted, turn.Discounted
	}
	next.setVersions(versions, append(slices.Clip(c.modules), mod))
	if c.comesOnTime(&v) {
		next.enroll(c.Schedule.At)
	} else {
		next.enroll(turn.Time + 1) // calls may have run the timers that are due by now
	}
}

// comesOnTime reports whether a new version is a scheduled one, and no call has run since its set time.
func (c *Catalog) comesOnTime(v *Version) bool {
	return v.Why == protocol.BySchedule && !c.Schedule.late
}

// activationTime is also the time that a new version's conversion sees, which must not be after that of its first timers.
func (c *Catalog) activationTime(v *Version, now int64) int64 {
	if c.comesOnTime(v) && release.SchedulesKeepTheirTime.At(c.Level) {
		return c.Schedule.At
	}
	return now
}

// planPass begins the migration that a version needs, or hands the running pass to a repair.
// It does so in the catalog that is to follow c, before the version is appended to that.
func (c *Catalog) planPass(next *Catalog, v *Version, a *Activation, last uint64, turn Turn) {
	r, d := *c.Registry, v.Description
	var g Migration
	switch tables := r.Converts(d); {
	case v.Repair && c.Migration != nil:
		g = c.repairedPass(&r, v, a.sparesPass, turn)
	case len(tables) == 0:
		return
	case turn.Entries == 0:
		v.MigratedAt = last
		return
	default:
		g = Migration{
			Version: v.Number, began: v.Number, From: c.Layout(), To: d.Layout, Tables: tables,
			StartedAt: c.activationTime(v, turn.Time), Total: turn.Entries, Left: turn.Entries,
		}
		if g.From == g.To {
			r.Restamps++
		}
	}
	g.KeepOld = a.KeepOld
	if a.KeepOld {
		for _, id := range g.Tables {
			position, _ := d.Table(r.Tables[id].Name)
			r.keep(r.Tables[id].Name, d.Tables[position].Layout-1, c.Level)
		}
	}
	next.Migration, next.Registry = &g, &r
}

// repairedPass returns the running pass as a repair takes it over. Its sweep starts again, to retry the stuck entries.
// The new code sees the old time, like the entries that were passed before it. A pass that is spared keeps its code.
func (c *Catalog) repairedPass(r *Registry, repair *Version, spared bool, turn Turn) Migration {
	g := *c.Migration
	g.Left, g.Stuck, g.StuckKeys, g.Cursor = turn.Unconverted, 0, nil, ""
	if !release.RepairKeepsPause.At(c.Level) {
		g.enter(sweeping)
	} else if g.state == awaitsRepair {
		g.enter(awaitsOperator)
	}
	if spared || g.Kind == Dropping {
		return g
	}
	g.Version = repair.Number
	if g.Kind == RunningJob {
		if _, found := repair.Description.Job(r.lastJob().Name); !found {
			r.Jobs = slices.Clone(r.Jobs)
			r.lastJob().Stopped = true
		}
	}
	return g
}
