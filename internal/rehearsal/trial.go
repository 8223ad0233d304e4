package rehearsal

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/sandbox"
)

// A trial takes entries through the upgrade or the job, one at a time.
type trial struct {
	*runner
	next *lifecycle.Catalog
	now  int64
	// earlier runs the steps that are outstanding already. It is nil in a repair, which takes those over.
	earlier *machine.Settler
	// These are nil unless there is a conversion or a job to try.
	pass   *machine.Settler
	fields *entryComparer

	before, after counter
	forecaster    *forecaster // or nil

	entry   entry.Entry
	scratch []byte
	share   big.Int
}

func (j *job) newTrial(rules *sandbox.Program) *trial {
	next := j.course(rules, true)
	t := &trial{runner: j.newRunner(), next: next.Catalog, now: j.scene.Time()}
	_, t.before, t.after = j.newCounters(t.runner, j.before, next)
	if !j.request.Repair {
		t.earlier = t.settler(j.course(j.active, false))
	}
	if j.plan.Records.Converts {
		t.pass, t.fields = t.settler(next), j.passComparer()
	}
	if j.forecasts() {
		t.forecaster = j.newForecaster(t.runner, next)
	}
	return t
}

func (t *trial) try(r table.Record, into *tally) error {
	fuel := t.fuel
	t.scratch = append(t.scratch[:0], r.Key...)
	if err := cmp.Or(t.countParts(r, into), t.follow(r, into)); err != nil {
		return err
	}
	t.scratch = binary.AppendVarint(t.scratch, t.fuel-fuel)
	into.sampled, into.fuel, into.sum = into.sampled+1, into.fuel+t.fuel-fuel, into.sum.Plus(table.Hash(t.scratch, 0))
	return t.pace()
}

func (t *trial) countParts(r table.Record, into *tally) error {
	if err := decode(t.next.Registry, &t.entry, r); err != nil {
		return err
	}
	for _, row := range t.entry.Rows {
		into.rows[row.Table]++
	}
	for _, timer := range t.entry.Timers {
		into.timers[timer.ID]++
	}
	return nil
}

// follow tallies one entry, and adds its outcome to t.scratch.
func (t *trial) follow(stored table.Record, into *tally) error {
	old := stored
	if t.earlier != nil {
		settle := t.settle // A backlog of timers need not delay an upgrade that rewrites nothing.
		if t.pass != nil {
			settle = t.catchUp
		}
		settled, err := settle(t.earlier, stored, t.now)
		if err != nil || unfinished(&settled) { // which is none of this upgrade's doing
			into.uncounted++
			return err
		}
		if old = settled.Record; !exists(old) {
			return nil
		}
	} else if t.pass != nil { // What the timers before a conversion do is none of its repair's doing.
		before, err := t.catchUpToPass(t.pass, stored)
		if into.earlierTimers += uint64(oneIf(!sameEntry(stored, before))); err != nil || !exists(before) {
			return err
		}
		old = before
	}
	next, stuck, err := t.runPass(old, into)
	if t.scratch = append(t.scratch, next.Value...); err != nil || stuck {
		return err
	}
	into.bytesBefore += uint64(len(old.Key) + len(old.Value))
	into.bytesAfter += uint64(len(next.Key) + len(next.Value))
	into.growth += int64(len(next.Value) - len(stored.Value))
	if t.fields != nil {
		t.fuel += comparingFuel * int64(len(old.Value)+len(next.Value))
		if _, err := t.fields.compare(old.Key, old, next, into.fields); err != nil {
			return err
		}
		t.countKept(into)
	}
	if len(into.totals) > 0 {
		if err := t.compareShares(old, next, into); err != nil {
			return err
		}
	}
	return t.forecast(old, next, into)
}

// countKept tallies the old rows of the entry whose fields were last compared.
func (t *trial) countKept(into *tally) {
	old, kept := &t.fields.old, t.fields.keptBytes()
	converted := slices.ContainsFunc(old.Rows, func(r entry.Row) bool { return slices.Contains(t.next.Migration.Tables, r.Table) })
	into.keptBytes += kept
	into.unkept += uint64(oneIf(converted && kept == 0))
	into.crowded += uint64(oneIf(!machine.HasRoomToKeep(t.next, old)))
}

// runPass takes an entry through the conversion or the job, if there is one.
func (t *trial) runPass(old table.Record, into *tally) (next table.Record, stuck bool, err error) {
	if t.pass == nil {
		return old, false, nil
	}
	passed, err := t.settle(t.pass, old, passOnly)
	if err != nil {
		return next, false, err
	}
	into.conversionFuel += passed.Fuel
	if why := passed.Stuck; why != nil {
		t.scratch = append(t.scratch, why.Reason...)
		into.stuck, into.failures = into.stuck+1, into.failures+1
		into.stuckExamples = addMishaps(into.stuckExamples, plan.Mishap{Key: string(old.Key), What: trouble(why.Reason, why.Printed)})
		return old, true, nil
	}
	t.scratch = append(t.scratch, passed.Log...)
	for step := range passed.Log.Steps() {
		for event := range step.Events.All() {
			into.events[t.next.Versions[step.Version-1].Description.Events[event.Position].Name]++
		}
		if step.Kind == entry.JobStep {
			into.job.count(old, &passed)
		}
	}
	return passed.Record, false, nil
}

func (t *trial) forecast(old, next table.Record, into *tally) error {
	if into.forecast == nil {
		into.unforecast += uint64(oneIf(hasTimers(next)))
		return nil
	}
	if t.earlier == nil && t.pass != nil { // Its conversion is being repaired, so the active one is no guide.
		old = table.Record{}
	}
	err := t.forecaster.try(old, next, into.forecast)
	t.scratch = append(t.scratch, t.forecaster.outcomes...)
	return err
}

func (t *trial) compareShares(old, converted table.Record, into *tally) error {
	if result, err := t.count(&t.before, old); err != nil || result.Outcome != sandbox.OK {
		into.uncounted++
		return err
	}
	result, err := t.count(&t.after, converted)
	if err != nil {
		return err
	} else if result.Outcome != sandbox.OK {
		into.failures++
	}
	for i := range into.totals {
		total := &into.totals[i]
		before, after := t.before.Shares[i], t.after.Shares[i]
		t.scratch = binary.AppendVarint(binary.AppendVarint(t.scratch, before), after)
		total.Before.Add(total.Before, t.share.SetInt64(before))
		total.After.Add(total.After, t.share.SetInt64(after))
		if before == after && result.Outcome == sandbox.OK {
			continue
		}
		what := fmt.Sprintf("%d becomes %d", before, after)
		if result.Outcome != sandbox.OK {
			what = fmt.Sprintf("%d can no longer be counted: %s", before, trouble(result.Reason, result.Printed))
		}
		total.Changed, total.Examples = total.Changed+1, addMishaps(total.Examples, plan.Mishap{Key: string(old.Key), What: what})
	}
	return nil
}

func trouble(reason string, printed []byte) string {
	return strings.TrimSuffix(reason+", "+firstLine(printed), ", ")
}
