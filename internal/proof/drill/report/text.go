package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// A line is one finding, in words. The text and the page show the same ones.
type line struct{ Topic, Finding string }

func (r *Result) lines() []line {
	var lines []line
	add := func(topic, format string, args ...any) {
		lines = append(lines, line{topic, fmt.Sprintf(format, args...)})
	}
	add("commands", "%s on %s accounts: %s unanswered, %s met a refusal, %s resent",
		Count(r.Commands), Count(r.Accounts), Count(r.Unanswered), Count(r.Refused), Count(r.Resent))
	if r.Unanswered > 0 {
		add("unknown", "%s of the unanswered may have run, which is %.2f%% of all commands", Count(r.Unknown), 100*float64(r.Unknown)/float64(r.Commands))
	}
	for _, code := range slices.Sorted(maps.Keys(r.Refusals)) {
		add("refused", "%s as %s", Count(r.Refusals[code]), code)
	}
	add("wait", "p50 %v, p99 %v, longest %v", r.P50, r.P99, r.Max)
	add("worst 5 s", "write p99 %v, or %v in a sliding window", r.WorstWindowP99, r.WorstSlidingWindowP99)
	add("floor", "%v", r.Floor)
	lines = append(lines, r.stageLines()...)
	add("fairness", "the least-served client got %v of the mean, in the worst window", r.LeastServed)
	if r.Shed > 0 {
		add("shed", "%s were dropped when refused; the waits are those of the rest", Count(r.Shed))
	}
	if o := r.Overload; o != nil {
		add("overload", "from %v to %v; at worst %s answers/s against a best of %s, p99 over p50 %v, least-served client %v of the mean",
			o.From, o.Until, Count(o.LeastRate), Count(o.BestRate), o.P99OverP50, o.LeastServed)
	}
	for _, u := range r.Upgrades {
		rewrite := ""
		if u.Rewrites {
			rewrite = fmt.Sprintf(", every record rewritten at %v", u.Migrated)
		}
		add("upgrade "+u.Name, "submitted at %v, active at %v (index %s)%s; p99 %v", u.Submitted, u.Active, Count(u.Index), rewrite, u.P99)
	}
	for _, a := range r.SnapshotsAsked {
		add("snapshot", "asked of %s at %v, since the rewrite had met none", a.Voter, a.At)
	}
	for _, p := range r.Passes {
		add(p.Name, "began at %v, and the background was done at %v", p.At, p.Done)
	}
	for _, f := range r.Faults {
		add(f.Fault, "%s (%s) at %v, back at %v, caught up at %v; gap %v, %.1f%% of clients within 2 s",
			f.Target, Names(f.Replicas), f.At, f.Returned, f.CaughtUp, f.Gap, 100*f.ServedWithin2s)
	}
	add("elections", "%d", r.Elections)
	if a := r.Archive; a != nil {
		add("archive", "%v behind at the median, %v at p99, and %v at worst", a.LagP50, a.LagP99, a.LagMax)
	}
	if s := r.Restore; s != nil {
		add("restore", "serving after %v, without the last %s answers, which span %v", s.Outage, Count(s.Commands), s.Missing)
	}
	if o := r.Observers; o != nil {
		add("clients", "%.1f%% never waited more than 2 s", 100*r.ServedWithin2s)
		add("observers", "%d of %d agree on every activation and the last digest; the tree began %d deep, and crossed sites %d times",
			o.Agreed, o.Count, o.Depth, o.Crossings)
		add("their lag", "at worst %v for the median one, and %s", o.Each[len(o.Each)/2].WorstLag, o.furthestBehind())
		if unserving := o.unserving(); len(unserving) > 0 {
			add("not serving", "%s", Names(unserving))
		}
	}
	if f := r.Feed; f != nil {
		add("feed", "%s of %s writes are as their clients were told; behind by p50 %v, p99 %v, longest %v; read from %s",
			Count(f.Matched), Count(f.Writes), f.LagP50, f.LagP99, f.LagMax, Names(f.Sources))
		for _, t := range slices.Concat(f.Steps, f.Events) {
			add("in the feed", "%s of %s, under version %d", Count(t.Count), t.Name, t.Version)
		}
	}
	if r.ReplicaPeakRSS > 0 {
		add("a replica", "at most %.2f cores, %d MiB of memory and %d MiB of disk", r.ReplicaCores, r.ReplicaPeakRSS>>20, r.ReplicaPeakDisk>>20)
		add("the drill", "%.2f cores during the load, with %.2f for the delays and %.2f for the floor, and at most %d MiB of memory",
			r.DrillCores, r.NetworkCores, r.FloorCores, r.DrillPeakRSS>>20)
	}
	add("generator", "late by %v at p99 and %v at most, which the waits include", r.LagP99, r.LagMax)
	add("checked", "%s answers and %s final accounts against the model, %s digests, %s histories with Porcupine",
		Count(r.Checked), Count(r.AccountsChecked), Count(r.DigestsCompared), Count(r.Linearizable))
	add("took", "%v to open the accounts, and %v to read them back and check everything", r.Opening, r.Checking)
	if n := len(r.HostAlarms); n > 0 {
		add("this machine", "was at fault for %d alarms, as the drill saw for itself. The first: %s", n, r.HostAlarms[0])
	}
	for _, note := range r.Notes {
		add("note", "%s", note)
	}
	if r.Logs != "" {
		add("logs", "%s", r.Logs)
	}
	return lines
}

// stageLines sets the stages of the worst window that has them beside those of the best, which shows what is only distance.
func (r *Result) stageLines() []line {
	timed := slices.DeleteFunc(slices.Clone(r.Windows), func(w Window) bool { return len(w.Stages) == 0 })
	if len(timed) == 0 {
		return nil
	}
	byWait := func(a, b Window) int { return cmp.Compare(a.WriteP99, b.WriteP99) }
	worst, best := slices.MaxFunc(timed, byWait), slices.MinFunc(timed, byWait)
	lines := []line{{"stages", fmt.Sprintf("of the worst window, from %v, and of the best, from %v", worst.At, best.At)}}
	for i, s := range worst.Stages[:min(len(worst.Stages), len(best.Stages))] {
		lines = append(lines, line{"  " + s.Name, fmt.Sprintf("mean %v, p99 within %v, slowest at %s with a mean of %v; %v and %v in the best",
			s.Mean, s.P99Within, s.Slowest, s.SlowestMean, best.Stages[i].Mean, best.Stages[i].P99Within)})
	}
	return lines
}

func (f *Floor) String() string {
	if f == nil {
		return "unknown, so the waits cannot be told from the machines' own"
	}
	found := fmt.Sprintf("p99 %v in the median window and %v in the worst; writes were at most %v over their window's", f.Median, f.Worst, f.MostOver)
	if f.ProvesNothing {
		return fmt.Sprintf("over %v in %d of %d windows, so THIS RUN PROVES NOTHING ABOUT WAITS: %s", HighFloor, f.High, f.Windows, found)
	}
	return found
}

func (o *Observers) furthestBehind() string {
	var parts []string
	for _, each := range o.Each[:min(3, len(o.Each))] {
		parts = append(parts, fmt.Sprintf("%v for %s", each.WorstLag, each.Name))
	}
	return strings.Join(parts, ", ")
}

func (o *Observers) unserving() (parts []string) {
	for _, each := range o.Each {
		if each.Unserving > 0 {
			parts = append(parts, fmt.Sprintf("%s (%v)", each.Name, each.Unserving))
		}
	}
	return parts
}

// Names lists some replicas, and counts the rest if they are many.
func Names(names []string) string {
	const most = 7
	if len(names) <= most {
		return strings.Join(names, " ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:most], " "), len(names)-most)
}

func (r *Result) verdict() string {
	if len(r.Violations) > 0 {
		return "FAILED: promises were broken."
	}
	if r.Unanswered > 0 {
		return fmt.Sprintf("No violations, but %s commands got no answer, for want of a majority or within their --timeout.", Count(r.Unanswered))
	}
	return "No violations."
}

// FloorText writes the window's floor for people.
func (w Window) FloorText() string {
	if w.FloorP99 == 0 {
		return "unknown"
	}
	return w.FloorP99.String()
}

// WriteText writes a summary for people.
func (r *Result) WriteText(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nfrom\tanswered\tp50\twrite p99\tlongest\tfloor p99\treplica cores\tleader")
	for _, w := range r.Windows {
		fmt.Fprintf(table, "%v\t%s\t%v\t%v\t%v\t%s\t%.2f\t%s\n",
			w.At, Count(w.Answered), w.P50, w.WriteP99, w.Max, w.FloorText(), w.ReplicaCores, Names(w.Leaders))
	}
	fmt.Fprintln(table)
	for _, l := range r.lines() {
		fmt.Fprintf(table, "%s\t%s\n", l.Topic, l.Finding)
	}
	fmt.Fprintf(table, "\n%s\n", r.verdict())
	for _, violation := range r.Violations {
		fmt.Fprintf(table, "  %s\n", violation)
	}
	return table.Flush()
}
