package rehearsal

import (
	"cmp"
	"math"
	"math/big"
	"slices"
	"time"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/table"
)

const (
	// forecastDays reach the next run of any monthly timer.
	forecastDays = 35
	// The sample is forecast until it has passed both so many chunks, and so many keys with timers. The rest of its fuel is for the conversion.
	forecastChunks, forecastKeys = 64, 64 * chunkRecords
	// A round follows one key until it has had so many due times, which suffices for a daily timer, or has burnt so much fuel.
	forecastTimes, forecastFuel = 64, 4_000_000
)

// A forecaster runs a key's timers into the future under both versions, and compares what comes of them.
type forecaster struct {
	*runner
	old, next  future
	matcher    *matcher
	now        int64
	totals     []string // that both versions declare
	outcomes   []byte   // of the latest key
	parted     bool     // its entries have differed at some due time
	unreported []fieldTally
}

// A future is one key under one version.
type future struct {
	*course
	steps   *machine.Settler
	counter counter

	first, record table.Record
	entry         entry.Entry // as it was at first
	stopped       bool        // a conversion awaits a repair, or too many are overdue
	events        []emitted
	runs          []run
}

// hasTimers reports whether a stored entry has any.
func hasTimers(r table.Record) bool {
	due, after := entry.Next(r.Layout, r.Value)
	return due != entry.Never || after != math.MaxUint32
}

// A run is a step that has run.
type run struct{ name, trouble string }

func (j *job) forecasts() bool {
	return j.request.Job == "" && (len(j.supposed.Timers) > 0 || j.request.Repair && !j.repairsConversion())
}

func (j *job) newForecaster(p *runner, next *course) *forecaster {
	newFuture := func(c *course) future { return future{course: c, steps: p.settler(c)} }
	f := &forecaster{runner: p, old: newFuture(j.course(j.active, false)), next: newFuture(next), matcher: j.newMatcher(p, next), now: j.scene.Time()}
	f.unreported = f.matcher.newTallies()
	f.totals, f.old.counter, f.next.counter = j.newCounters(p, j.catalog.Active().Number, next)
	return f
}

// A forecast is what came of some keys.
type forecast struct {
	plan.Timers
	fields []fieldTally
	events eventTally
}

// try takes an entry as each version finds it. The old one does not exist if the active rules cannot use it.
func (f *forecaster) try(old, next table.Record, into *forecast) error {
	f.outcomes, f.parted = f.outcomes[:0], false
	if err := cmp.Or(f.old.begin(old), f.next.begin(next)); err != nil {
		return err
	}
	if !f.old.hasSteps() && !f.next.hasSteps() {
		return nil
	}
	into.Keys++
	finished, err := f.follow()
	if err == nil && !finished {
		into.CutShort++
		err = f.followRarerTimers()
	}
	if err != nil {
		return err
	}
	into.countRuns(string(next.Key), &f.old, &f.next)
	if f.old.stopped || f.next.stopped {
		into.Uncompared++
		return nil
	}
	return f.compare(into)
}

// follow is one round. It reports whether that has reached the forecast's end.
func (f *forecaster) follow() (finished bool, err error) {
	end, fuel := f.now+forecastDays*int64(24*time.Hour), f.fuel+forecastFuel
	for at, times := f.now, 0; at <= end; at, times = min(f.old.nextDue(), f.next.nextDue()), times+1 {
		if times > forecastTimes || f.fuel >= fuel {
			return false, nil
		}
		if err := cmp.Or(f.compareMeanwhile(), f.advance(&f.old, at), f.advance(&f.next, at)); err != nil {
			return false, err
		}
	}
	return true, nil
}

// compareMeanwhile comes between due times, since a later timer may cover up a difference.
func (f *forecaster) compareMeanwhile() error {
	if f.parted || f.old.stopped || f.next.stopped || len(f.old.runs)+len(f.next.runs) == 0 {
		return nil
	}
	defer f.uncount(len(f.outcomes), f.fuel)
	same, _, err := f.matcher.match(f.old.record, f.next.record, f.unreported)
	f.parted = !same
	return err
}

// uncount leaves the work since some point out of the digest and the sample's fuel, as the release before does, with which the digest must agree.
func (f *forecaster) uncount(outcomes int, fuel int64) {
	f.outcomes, f.fuel, f.restAt = f.outcomes[:outcomes], fuel, f.restAt-(f.fuel-fuel)
}

// followRarerTimers takes more rounds, each without the timer that has run most, so that an hourly one cannot hide a monthly one.
func (f *forecaster) followRarerTimers() error {
	defer f.uncount(len(f.outcomes), f.fuel)
	var left []uint8
	for id := range f.next.Timers {
		left = append(left, uint8(id))
	}
	runs := func(id uint8) int {
		name := "timer:" + f.next.Timers[id].Name
		return f.old.runsOf(name) + f.next.runsOf(name)
	}
	for len(left) > 1 {
		busiest := slices.MaxFunc(left, func(a, b uint8) int { return cmp.Compare(runs(a), runs(b)) })
		left = slices.DeleteFunc(left, func(id uint8) bool { return id == busiest })
		if err := cmp.Or(f.old.cancel(busiest), f.next.cancel(busiest)); err != nil {
			return err
		}
		if finished, err := f.follow(); finished || err != nil {
			return err
		}
	}
	return nil
}

func (v *future) runsOf(step string) (n int) {
	for _, r := range v.runs {
		n += oneIf(r.name == step)
	}
	return n
}

func (v *future) cancel(timer uint8) error {
	var e entry.Entry
	if err := decode(v.Registry, &e, v.record); err != nil {
		return err
	}
	if e.Timers = slices.DeleteFunc(e.Timers, func(t entry.Timer) bool { return t.ID == timer }); e.Empty() {
		v.record = table.Record{}
	} else {
		v.record.Layout, v.record.Value = e.Encode(entry.Stamp(v.record.Layout), new([]byte))
	}
	return nil
}

func (v *future) begin(r table.Record) error {
	v.first, v.record, v.stopped, v.events, v.runs = r, r, !exists(r), v.events[:0], v.runs[:0]
	return decode(v.Registry, &v.entry, r)
}

// hasSteps reports whether the entry has a timer, or awaits a job.
func (v *future) hasSteps() bool {
	return len(v.entry.Timers) > 0 || exists(v.first) && v.AwaitsPass(v.first.Layout)
}

// fails reports whether a step has failed in the forecast, or had before it.
func (v *future) fails(step string) bool {
	return slices.ContainsFunc(v.runs, func(r run) bool { return r.name == step && r.trouble != "" }) ||
		slices.ContainsFunc(v.entry.Timers, func(t entry.Timer) bool { return t.Failed && "timer:"+v.Timers[t.ID].Name == step })
}

func (v *future) nextDue() int64 {
	if v.stopped {
		return entry.Never
	}
	due, _ := entry.Next(v.record.Layout, v.record.Value)
	return due
}

func (f *forecaster) advance(v *future, until int64) error {
	if v.stopped || !exists(v.record) {
		return nil
	}
	settled, err := f.settle(v.steps, v.record, until)
	if err != nil {
		return err
	}
	v.record, v.stopped = settled.Record, unfinished(&settled)
	failures := settled.Failures
	for step := range settled.Log.Steps() {
		d := v.Versions[step.Version-1].Description
		ran := run{name: step.Name(d)}
		if len(step.Reason) > 0 {
			ran.trouble, failures = trouble(failures[0].Reason, failures[0].Printed), failures[1:]
		}
		v.runs, v.events = append(v.runs, ran), f.appendEmitted(v.events, step.Events, d)
	}
	f.outcomes = table.Hash(settled.Log, 0).Plus(table.Hash(v.record.Value, 1)).Append(f.outcomes)
	return nil
}

func (f *forecaster) compare(into *forecast) error {
	into.events.compare(f.old.events, f.next.events)
	var moved [2][]big.Int
	for i, v := range []*future{&f.old, &f.next} {
		var err error
		if moved[i], _, err = f.movement(&v.counter, []change{{before: v.first, after: v.record}}); err != nil {
			return err
		}
	}
	for i, name := range f.totals {
		into.Totals = plan.AddFlow(into.Totals, flowOf(name, &moved[0][i], &moved[1][i]))
	}
	same, _, err := f.matcher.match(f.old.record, f.next.record, into.fields)
	if !same {
		into.Differ++
	} else if f.parted {
		into.DifferMeanwhile++
	}
	return err
}

func (t *forecast) step(name string) *plan.Step {
	i, found := slices.BinarySearchFunc(t.Steps, name, func(s plan.Step, name string) int { return cmp.Compare(s.Name, name) })
	if !found {
		t.Steps = slices.Insert(t.Steps, i, plan.Step{Name: name, Examples: []plan.Mishap{}})
	}
	return &t.Steps[i]
}

func (t *forecast) countRuns(key string, old, next *future) {
	for _, r := range old.runs {
		t.step(r.name).Old++
	}
	for _, r := range next.runs {
		s := t.step(r.name)
		if s.New++; r.trouble == "" {
			continue
		}
		s.Failures++
		s.Examples = addMishaps(s.Examples, plan.Mishap{Key: key, What: r.trouble})
		if !old.fails(r.name) {
			s.NewFailures++
		}
	}
}

func (t *forecast) add(u *forecast) {
	t.Keys, t.CutShort, t.Differ = t.Keys+u.Keys, t.CutShort+u.CutShort, t.Differ+u.Differ
	t.Uncompared, t.DifferMeanwhile = t.Uncompared+u.Uncompared, t.DifferMeanwhile+u.DifferMeanwhile
	for _, more := range u.Steps {
		s := t.step(more.Name)
		s.Old, s.New = s.Old+more.Old, s.New+more.New
		s.Failures, s.NewFailures = s.Failures+more.Failures, s.NewFailures+more.NewFailures
		s.Examples = addMishaps(s.Examples, more.Examples...)
	}
	for _, flow := range u.Totals {
		t.Totals = plan.AddFlow(t.Totals, flow)
	}
	addFields(t.fields, u.fields)
	t.events.add(u.events)
}

// noteUntried adds to a forecast's report the next rules' timers that it never ran, and whether it left out some keys.
func (j *job) noteUntried(found *plan.Timers, sum *tally) {
	for id, t := range j.supposed.Timers {
		_, declared := j.next.Description().Timer(t.Name)
		ran := slices.ContainsFunc(found.Steps, func(s plan.Step) bool { return s.Name == "timer:"+t.Name && s.New > 0 })
		switch {
		case !declared || ran:
		case sum.timers[id] > 0:
			found.Untried = append(found.Untried, t.Name)
		case j.changesCode():
			found.Unset = append(found.Unset, t.Name)
		}
	}
	found.LeftOut = sum.unforecast > 0 || sum.sampled < j.plan.Records.Total && len(j.supposed.Timers) > 0
}

func (t *forecast) report(fields *entryComparer) *plan.Timers {
	t.Days = forecastDays
	t.Steps, t.Events, t.Totals = append([]plan.Step{}, t.Steps...), append([]plan.Event{}, t.events...), append([]plan.Flow{}, t.Totals...)
	t.Fields, t.MoreFields = fields.report(t.fields)
	return &t.Timers
}
