package drill

import (
	"context"
	"math"
	"slices"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/proof/drill/figures"
	"example.com/rulebook/internal/proof/drill/history"
	"example.com/rulebook/internal/proof/drill/report"
)

// The headline figure runs until this long after a migration ends.
const aftermath = 30 * time.Second

// A client counts as served again after a fault if it waited no longer than this.
const servedWithin = 2 * time.Second

// measure works out the waits.
func (d *drill) measure(ctx context.Context) error {
	r := &d.result
	tally := figures.NewTally(d.File.Duration.Duration())
	var upgrades, gaps []*figures.Span
	for _, u := range r.Upgrades {
		upgrades = append(upgrades, tally.Follow(time.Duration(u.Submitted), time.Duration(u.Migrated)))
	}
	for _, f := range r.Faults {
		gaps = append(gaps, tally.Follow(time.Duration(f.At), time.Duration(f.At)+figures.Window))
	}
	all := tally.Follow(0, figures.Forever)
	if err := d.history.Scan(ctx, func(r *history.Record) { tally.Add(r); d.checkAnswered(r) }); err != nil {
		return err
	}
	d.checkTimeouts(tally.Commands)

	whole := tally.Between(0, figures.Forever).All()
	r.Commands, r.Unanswered, r.Refused, r.Shed = tally.Commands, tally.Unanswered, tally.Refused, tally.Shed
	r.Declined, r.Failed, r.Resent, r.Refusals = tally.Declined, tally.Failed, tally.Resent, tally.Refusals
	r.P50, r.P99, r.Max = report.Millis(whole.Percentile(50)), report.Millis(whole.Percentile(99)), report.Millis(whole.Max())
	r.LagP99, r.LagMax = report.Millis(tally.Lag.Percentile(99)), report.Millis(tally.Lag.Max())
	r.ServedWithin2s = all.ServedWithin(servedWithin, d.File.Clients)
	r.LongestGap = report.Millis(tally.LongestSilence())
	r.Windows, r.EachSecond = windows(tally, figures.Window, d.File.Clients), windows(tally, time.Second, d.File.Clients)
	d.addFloor(r.Windows, figures.Window)
	d.addFloor(r.EachSecond, time.Second)
	r.Floor = sumUpFloor(r.Windows, d.declaredFaults())
	addCores(r, d.readings)
	addStages(r.Windows, d.readings, d.direct.Replicas)
	r.Unknown, r.LeastServed = tally.Unknown, leastServed(r.Windows)
	r.Overload = overload(tally, d.File.Clients)
	r.WorstWindowP99, r.WorstSlidingWindowP99 = worstWindow(tally, r.Upgrades, figures.Window), worstWindow(tally, r.Upgrades, time.Second)
	for i, span := range upgrades {
		r.Upgrades[i].P99 = report.Millis(span.Percentile(99))
	}
	for i, span := range gaps {
		r.Faults[i].Gap, r.Faults[i].DegradedP99 = report.Millis(span.Max()), degraded(tally, r.Faults[i])
		r.Faults[i].ServedWithin2s = span.ServedWithin(servedWithin, d.File.Clients)
	}
	return nil
}

// checkAnswered requires an answer to every command that had a majority to serve it all its life, unless its caller dropped it.
func (d *drill) checkAnswered(r *history.Record) {
	switch {
	case r.Fate.Answered() || r.Fate == history.Shed || d.watch.OutageBetween(d.start.Add(r.Sent), d.start.Add(r.Done)):
	case d.ranOutOfTime(r):
		d.timedOut++
	default:
		d.violations.Addf("unanswered", "client %d got no answer (%s) from %v to %v, although a majority served throughout",
			r.Client, r.Reason, report.Seconds(r.Sent), report.Seconds(r.Done))
	}
}

// checkTimeouts bounds the share of all commands that a Timeout excuses.
func (d *drill) checkTimeouts(commands int) {
	if 100*float64(d.timedOut) > d.TimeoutPercent*float64(commands) {
		d.violations.Addf("unanswered", "%d of %d commands ran out of time although a majority served, which is over %v%%", d.timedOut, commands, d.TimeoutPercent)
	}
}

// ranOutOfTime reports whether a client that was given a Timeout waited that long, or was told that it would have to.
func (d *drill) ranOutOfTime(r *history.Record) bool {
	switch string(r.Reason) {
	case api.CodeOverloaded:
		return d.Timeout > 0
	case api.CodeTimeout, protocol.DeadlinePassed: // which come early by as much as the client's idea of the cluster's time is behind
		return d.Timeout > 0 && r.Done-r.Sent >= d.Timeout/4
	}
	return false
}

// leastServed returns the worst of the windows in which any command was due or answered.
func leastServed(windows []report.Window) report.Ratio {
	least := report.Ratio(1)
	for _, w := range windows {
		if w.Commands > 0 || w.Answered > 0 {
			least = min(least, w.LeastServed)
		}
	}
	return least
}

func windows(tally *figures.Tally, length time.Duration, clients int) (list []report.Window) {
	for at := time.Duration(0); at < tally.Length(); at += length {
		waits := tally.Between(at, at+length)
		all, service := waits.All(), tally.Service(at, at+length, clients)
		list = append(list, report.Window{
			At: report.Seconds(at), Commands: all.Count(), P50: report.Millis(all.Percentile(50)), Max: report.Millis(all.Max()),
			WriteP99: report.Millis(waits.Writes.Percentile(99)), ReadP99: report.Millis(waits.Reads.Percentile(99)),
			Answered: service.Answered, LeastServed: report.Ratio(service.LeastServed),
		})
	}
	return list
}

// overload sums up the windows that lie wholly inside one, or returns nil if there are none.
func overload(tally *figures.Tally, clients int) *report.Overload {
	starts := tally.Overloaded(clients)
	if len(starts) == 0 {
		return nil
	}
	o := &report.Overload{
		From: report.Seconds(starts[0]), Until: report.Seconds(starts[len(starts)-1] + figures.Window),
		LeastServed: 1, LeastRate: math.MaxInt,
	}
	rate := func(s figures.Service) int { return s.Answered / int(figures.Window/time.Second) }
	for _, at := range starts {
		service, waits := tally.Service(at, at+figures.Window, clients), tally.Between(at, at+figures.Window).All()
		o.LeastServed, o.LeastRate = min(o.LeastServed, report.Ratio(service.LeastServed)), min(o.LeastRate, rate(service))
		o.P99OverP50 = max(o.P99OverP50, report.RatioOf(waits.Percentile(99), waits.Percentile(50)))
	}
	for at := time.Duration(0); at < tally.Length(); at += time.Second {
		o.BestRate = max(o.BestRate, rate(tally.Service(at, at+figures.Window, clients)))
	}
	return o
}

// worstWindow looks around each rewrite, or at the whole load if it saw none.
func worstWindow(tally *figures.Tally, upgrades []report.Upgrade, step time.Duration) report.Millis {
	rewrites := slices.DeleteFunc(slices.Clone(upgrades), func(u report.Upgrade) bool {
		return !u.Rewrites || time.Duration(u.Submitted) >= tally.Length()
	})
	if len(rewrites) == 0 {
		return report.Millis(tally.WorstWindow(0, figures.Forever, step))
	}
	var worst time.Duration
	for _, u := range rewrites {
		until := min(time.Duration(u.Migrated), tally.Length()) + aftermath
		worst = max(worst, tally.WorstWindow(time.Duration(u.Submitted), until, step))
	}
	return report.Millis(worst)
}

// degraded returns the worst window's write p99, from 5 s after a fault until its replicas have caught up.
func degraded(tally *figures.Tally, f report.Fault) report.Millis {
	var worst time.Duration
	from := (time.Duration(f.At) + figures.Window + time.Second - 1).Truncate(time.Second)
	for at := from; at < min(time.Duration(f.CaughtUp), tally.Length()); at += figures.Window {
		worst = max(worst, tally.Between(at, at+figures.Window).Writes.Percentile(99))
	}
	return report.Millis(worst)
}
