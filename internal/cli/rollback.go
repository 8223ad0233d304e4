package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/words"
)

// probation is the flags that set a new version's.
type probation struct {
	ProbationCalls   uint32  `default:"10000" placeholder:"N" help:"How many calls the probation lasts (default ${default})."`
	ProbationPercent float64 `default:"1" placeholder:"P" help:"If more than this share of them fail, the previous rules return (default ${default})."`
	// ExpectRise lets stricter rules pass their probation. It is off because a jump in declines is usually a bug.
	// Set it for each method that the new rules make stricter on purpose. Its gain was not measured. See journal/watching-declines.md.
	ExpectRise []string `placeholder:"METHOD" help:"These methods are meant to decline or fail more calls than before, so that does not bring the previous rules back."`
	// NoProbation keeps failing calls from undoing an upgrade. It is off because a faulty version would then stay until an operator acts.
	// Set it if many calls fail under any version. Its gain was not measured. See journal/probation.md and journal/bugs/caller-undoes-an-upgrade.md.
	NoProbation bool `help:"Keep the new version however many calls fail or are declined."`
}

func (p probation) terms() (*client.Terms, error) {
	if p.NoProbation {
		return client.NoProbation, nil
	}
	if p.ProbationCalls == 0 || !(p.ProbationPercent >= 0 && p.ProbationPercent < 100) {
		return nil, errors.New("a probation lasts at least one call, and allows from 0 to under 100 percent to fail; for none, pass --no-probation")
	}
	const rounding = 1e-6 // 0.57% of 10,000 is 57, though not in floating point
	return &client.Terms{Window: p.ProbationCalls, Allowed: uint32(float64(p.ProbationCalls)*p.ProbationPercent/100 + rounding)}, nil
}

type rollbackCommand struct {
	Replaces uint32 `placeholder:"N" help:"Go ahead only if version N is active."`
	// Force lets a rollback take the turn of a scheduled upgrade. It is off because that upgrade would then never come.
	// Set it when the rollback cannot wait for `rulebook cancel`. See journal/what-a-rehearsal-compares.md.
	Force bool `help:"Go ahead even if a scheduled upgrade would then never come, or timers would stop that the rules need."`
	consent
	target
}

func (*rollbackCommand) Help() string {
	return `The previous rules become a new version, at one index, while the cluster serves. Nothing is undone: the commands that ran meanwhile stay as they were answered. A second rollback goes one step further back. To return to any other rules, download them and upgrade.

Rules cannot return across a change of layout, since they could not read the records. Then rollback says so, and exits with 1. So it does, without --force, if a scheduled upgrade would never come.

	rulebook rollback
	rulebook rollback --replaces 7 --yes`
}

func (c *rollbackCommand) Run(ctx context.Context, out *output) error {
	cluster, _, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	o, err := cluster.Outlook(ctx)
	switch {
	case err != nil:
		return err
	case c.Replaces != 0 && c.Replaces != o.Active.Number:
		return &client.Error{Code: protocol.WrongPredecessor, Message: fmt.Sprintf("version %d is active, not %d, and nothing was changed", o.Active.Number, c.Replaces)}
	case o.Fallback == nil:
		message := fmt.Sprintf("cannot roll back: %s.\nNothing was changed. Upgrade to corrected rules instead, with --repair if a migration is running.", o.Obstacle)
		if o.Active.Number > 1 {
			message += fmt.Sprintf("\nAs a last resort, `rulebook restore ARCHIVE --before-version %d` makes a new cluster without any of this version's commands.", o.Active.Number)
		}
		return &client.Error{Code: protocol.CannotRollBack, Message: message}
	}
	if err := c.spareSchedule(o); err != nil {
		return err
	}
	next, old := o.Active.Number+1, o.Fallback
	out.say("Active  version %d: %s, module %.12s", o.Active.Number, words.Title(o.Active.Name, o.Active.Label), o.Active.Module)
	out.say("Next    version %d: %s, module %.12s, as in version %d", next, words.Title(old.Name, old.Label), old.Module, old.Number)
	if err := warnOfDroppedRepair(ctx, cluster, o, out); err != nil {
		return err
	}
	if err := c.confirm(ctx, "Roll back?"); err != nil {
		return err
	}
	rollBack := cluster.Rollback
	if c.Force {
		rollBack = cluster.ForceRollback
	}
	index, err := rollBack(ctx, o.Active.Number)
	if err != nil {
		return err
	}
	return out.result(map[string]any{"version": next, "index": index, "restores": old.Number, "module": old.Module}, func(w io.Writer) {
		fmt.Fprintf(w, "Version %d is active from index %s, with the rules of version %d.\n", next, count(index+1), old.Number)
	})
}

// warnOfDroppedRepair says what a rollback does to the steps whose code a repair has replaced.
func warnOfDroppedRepair(ctx context.Context, cluster *client.Client, o client.Outlook, out *output) error {
	versions, err := cluster.Versions(ctx)
	at := slices.IndexFunc(versions, func(v client.Version) bool { return v.Repair && v.Number > o.Fallback.Number })
	if at < 0 {
		return err
	}
	if m := o.Migration; m != nil && m.Version > o.Fallback.Number && status.Converts(m.Doing) {
		out.say("Version %d repaired the conversion of the running migration. After a rollback: %s.", m.Version, status.RepairAdvice)
		return nil
	}
	d, _, err := cluster.Describe(ctx, o.Fallback.Number)
	if err == nil && d.HasParts() {
		out.say("Version %d is a repair. After a rollback, any steps that it took over and has yet to run wait for another repair, and calls on their keys are refused. "+
			"Later timers run the code of version %d.", versions[at].Number, o.Fallback.Number)
	}
	return err
}

// spareSchedule fails if another version would void a scheduled upgrade, unless that is forced.
func (c *rollbackCommand) spareSchedule(o client.Outlook) error {
	s := o.Schedule
	if c.Force || s == nil || s.Lapsed != "" || s.Replaces != o.Active.Number {
		return nil
	}
	voided := plan.Schedule{Name: s.Name, Label: s.Label, At: s.At}.Voided()
	return &client.Error{Code: plan.ScheduleVoided, Message: voided + ".\nNothing was changed. Pass --force to go ahead all the same."}
}

// showProbation tells how the active version's is going.
func showProbation(w io.Writer, p *client.Probation) {
	if p != nil && p.Verdict == protocol.ProbationRunning {
		fmt.Fprintf(w, "On probation: %s of %s calls have run, and %s failed, where %s may.\n",
			count(uint64(p.Calls)), count(uint64(p.Window)), count(uint64(p.Failures)), count(uint64(p.Allowed)))
		if p.Calls >= p.Window {
			fmt.Fprintln(w, "Most came from one untrusted caller, so it waits for others' calls, for an hour at most. See `rulebook trust --help`.")
		}
	}
}
