package rehearsal

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/schema"
)

// A tally is what came of some records.
type tally struct {
	sampled, stuck, uncounted uint64
	failures                  uint64 // of the next rules, to convert or to count
	stuckExamples             []plan.Mishap
	bytesBefore, bytesAfter   uint64
	growth                    int64 // from how they are stored now, so by a running migration too
	totals                    []plan.Total
	fields                    []fieldTally // if the records are converted

	sum                  table.Sum // of every outcome
	fuel, conversionFuel int64
	took                 time.Duration
}

func (j *job) newTally() tally {
	t := tally{stuckExamples: []plan.Mishap{}, totals: []plan.Total{}}
	for _, name := range sharedTotals(j.before.Description(), j.next.Description()) {
		t.totals = append(t.totals, plan.Total{Name: name, Before: new(big.Int), After: new(big.Int), Examples: []plan.Mishap{}})
	}
	if j.fields != nil {
		t.fields = make([]fieldTally, len(j.fields.pairs))
	}
	return t
}

func sharedTotals(old, next *schema.Description) []string {
	return slices.DeleteFunc(slices.Clone(old.Totals), func(name string) bool { return !slices.Contains(next.Totals, name) })
}

func (t *tally) add(u *tally) {
	t.sampled, t.stuck, t.uncounted = t.sampled+u.sampled, t.stuck+u.stuck, t.uncounted+u.uncounted
	t.bytesBefore, t.bytesAfter = t.bytesBefore+u.bytesBefore, t.bytesAfter+u.bytesAfter
	t.fuel, t.conversionFuel, t.took = t.fuel+u.fuel, t.conversionFuel+u.conversionFuel, t.took+u.took
	t.failures, t.growth = t.failures+u.failures, t.growth+u.growth
	t.stuckExamples = addMishaps(t.stuckExamples, u.stuckExamples...)
	for i := range u.fields {
		t.fields[i].emptied.add(&u.fields[i].emptied)
		t.fields[i].altered.add(&u.fields[i].altered)
	}
	for i, more := range u.totals {
		total := &t.totals[i]
		total.Before.Add(total.Before, more.Before)
		total.After.Add(total.After, more.After)
		total.Changed, total.Examples = total.Changed+more.Changed, addMishaps(total.Examples, more.Examples...)
	}
}

func addMishaps(list []plan.Mishap, more ...plan.Mishap) []plan.Mishap {
	return append(list, more[:min(len(more), mostMishaps-len(list))]...)
}

// A trial takes records through the upgrade, one at a time.
type trial struct {
	*runner
	running, upgrade conversion // either may be from layout 0, which no record has
	before, after    counter
	fields           *comparer // nil unless the records are converted

	scratch []byte
	share   big.Int
}

// A counter asks one version for a record's shares of its totals.
type counter struct {
	program  *sandbox.Program
	instance *sandbox.Instance // once it has been needed
	shares   []int64
}

func (j *job) newTrial(next *sandbox.Program) *trial {
	t := &trial{runner: j.newRunner(), before: counter{program: j.before}, after: counter{program: next}}
	list := j.conversions(next, true, j.scene.Time())
	if j.plan.Records.Converts {
		t.upgrade, list = list[len(list)-1], list[:len(list)-1]
		t.fields = j.newComparer()
	}
	if len(list) > 0 {
		t.running = list[0]
	}
	return t
}

func (j *job) newComparer() *comparer {
	return newComparer(j.next.Description().Previous, j.next.Description().Record)
}

func (t *trial) try(r table.Record, into *tally) error {
	fuel := t.fuel
	t.scratch = append(t.scratch[:0], r.Key...)
	if err := t.follow(r, into); err != nil {
		return err
	}
	t.scratch = binary.AppendVarint(t.scratch, t.fuel-fuel)
	into.sampled, into.fuel, into.sum = into.sampled+1, into.fuel+t.fuel-fuel, into.sum.Plus(table.Hash(t.scratch, 0))
	return t.pace()
}

// follow tallies one record, and adds its outcome to t.scratch.
func (t *trial) follow(r table.Record, into *tally) error {
	stored := len(r.Value)
	// A record that the running migration fails on is none of this upgrade's doing.
	if result, err := t.convert(&t.running, &r); err != nil || result.Outcome != sandbox.OK {
		into.uncounted++
		return err
	}
	old := r.Value
	result, err := t.convert(&t.upgrade, &r)
	if err != nil {
		return err
	}
	t.scratch = append(append(t.scratch, result.Reason...), r.Value...)
	if into.conversionFuel += result.Fuel; result.Outcome != sandbox.OK {
		into.stuck, into.failures = into.stuck+1, into.failures+1
		into.stuckExamples = addMishaps(into.stuckExamples, plan.Mishap{Key: string(r.Key), What: trouble(result)})
		return nil
	}
	into.bytesBefore, into.bytesAfter = into.bytesBefore+uint64(len(r.Key)+len(old)), into.bytesAfter+uint64(len(r.Key)+len(r.Value))
	into.growth += int64(len(r.Value) - stored)
	if t.fields != nil {
		t.fuel += comparingFuel * int64(len(old)+len(r.Value))
		if err := t.fields.compare(r.Key, old, r.Value, into.fields); err != nil {
			return err
		}
	}
	if len(into.totals) == 0 {
		return nil
	}
	return t.compareShares(r.Key, old, r.Value, into)
}

func (t *trial) compareShares(key, old, converted []byte, into *tally) error {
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
		before, after := t.before.share(total.Name), t.after.share(total.Name)
		t.scratch = binary.AppendVarint(binary.AppendVarint(t.scratch, before), after)
		total.Before.Add(total.Before, t.share.SetInt64(before))
		total.After.Add(total.After, t.share.SetInt64(after))
		if before == after && result.Outcome == sandbox.OK {
			continue
		}
		what := fmt.Sprintf("%d becomes %d", before, after)
		if result.Outcome != sandbox.OK {
			what = fmt.Sprintf("%d can no longer be counted: %s", before, trouble(result))
		}
		total.Changed, total.Examples = total.Changed+1, addMishaps(total.Examples, plan.Mishap{Key: string(key), What: what})
	}
	return nil
}

// count fills in a counter's shares, which are zero if it fails.
func (p *runner) count(c *counter, record []byte) (result sandbox.Result, err error) {
	if c.instance == nil {
		if c.instance, err = p.start(c.program); err != nil {
			return result, err
		}
		c.shares = make([]int64, len(c.program.Description().Totals))
	}
	clear(c.shares)
	result, err = c.instance.Shares(c.shares, record)
	p.fuel += result.Fuel
	return result, err
}

func (c *counter) share(total string) int64 {
	return c.shares[slices.Index(c.program.Description().Totals, total)]
}

func trouble(r sandbox.Result) string {
	return strings.TrimSuffix(r.Reason+", "+firstLine(r.Printed), ", ")
}
