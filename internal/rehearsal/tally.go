package rehearsal

import (
	"math/big"
	"time"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/machine/table"
)

// A tally is what came of some records.
type tally struct {
	sampled, stuck, uncounted uint64
	failures                  uint64 // of the next rules, to convert or to count
	stuckExamples             []plan.Mishap
	bytesBefore, bytesAfter   uint64
	crowded                   uint64 // entries whose rows from earlier upgrades may leave no room to keep more
	unkept                    uint64 // entries that are converted, and keep no old row
	growth                    int64  // from how they are stored now, so by a running migration too
	totals                    []plan.Total
	fields                    []fieldTally      // if the records are converted
	keptBytes                 int64             // of the old rows that the conversion keeps
	events                    map[string]uint64 // that the conversion or the job emits
	rows, timers              []uint64          // the entries that have each, by id
	unforecast                uint64            // entries whose timers were not followed
	earlierTimers             uint64            // entries with timers that come before the conversion being repaired
	job                       jobTally
	forecast                  *forecast // nil if these are not forecast

	sum                  table.Sum // of every outcome
	fuel, conversionFuel int64
	took                 time.Duration
}

func (j *job) newTally(forecasts bool) tally {
	t := tally{stuckExamples: []plan.Mishap{}, totals: []plan.Total{}, events: map[string]uint64{}}
	t.rows, t.timers = make([]uint64, len(j.supposed.Tables)), make([]uint64, len(j.supposed.Timers))
	if forecasts && j.outcomes != nil {
		t.forecast = &forecast{fields: j.outcomes.newTallies()}
	}
	totals, _ := j.totalsOf(j.before)
	for _, name := range totals {
		t.totals = append(t.totals, plan.Total{Name: name, Before: new(big.Int), After: new(big.Int), Examples: []plan.Mishap{}})
	}
	if j.fields != nil {
		t.fields = j.fields.newTallies()
	}
	return t
}

func (t *tally) add(u *tally) {
	t.sampled, t.stuck, t.uncounted = t.sampled+u.sampled, t.stuck+u.stuck, t.uncounted+u.uncounted
	t.bytesBefore, t.bytesAfter = t.bytesBefore+u.bytesBefore, t.bytesAfter+u.bytesAfter
	t.fuel, t.conversionFuel, t.took = t.fuel+u.fuel, t.conversionFuel+u.conversionFuel, t.took+u.took
	t.failures, t.growth = t.failures+u.failures, t.growth+u.growth
	t.stuckExamples = addMishaps(t.stuckExamples, u.stuckExamples...)
	t.keptBytes, t.crowded, t.unkept = t.keptBytes+u.keptBytes, t.crowded+u.crowded, t.unkept+u.unkept
	t.unforecast, t.earlierTimers = t.unforecast+u.unforecast, t.earlierTimers+u.earlierTimers
	addFields(t.fields, u.fields)
	addCounts(t.rows, u.rows)
	addCounts(t.timers, u.timers)
	t.job.add(&u.job)
	if u.forecast != nil {
		t.forecast.add(u.forecast)
	}
	for name, more := range u.events {
		t.events[name] += more
	}
	for i, more := range u.totals {
		total := &t.totals[i]
		total.Before.Add(total.Before, more.Before)
		total.After.Add(total.After, more.After)
		total.Changed, total.Examples = total.Changed+more.Changed, addMishaps(total.Examples, more.Examples...)
	}
}

func addCounts(sums, more []uint64) {
	for i := range more {
		sums[i] += more[i]
	}
}

func addMishaps(list []plan.Mishap, more ...plan.Mishap) []plan.Mishap {
	return append(list, more[:min(len(more), mostMishaps-len(list))]...)
}
