package plan

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/words"
)

const (
	// MostLoad is the share of its time that a replica can spend on commands, and still absorb bursts.
	MostLoad = 0.7
	// Rules that burn no more than this much of the active ones' fuel are never too slow, whatever the clock says.
	heavier = 1.25
)

// Judge makes one plan out of several replicas' accounts of the same rehearsal.
func Judge(accounts []*Plan) *Plan {
	p := *accounts[0]
	p.Replicas, p.Blocks, p.Warnings = nil, []Block{}, []string{}
	for _, a := range accounts {
		p.Replicas = append(p.Replicas, a.Replicas...)
		// A busy machine only ever adds time, so the quickest is the nearest to the truth.
		p.Commands.Old.Microseconds = min(p.Commands.Old.Microseconds, a.Commands.Old.Microseconds)
		p.Commands.New.Microseconds = min(p.Commands.New.Microseconds, a.Commands.New.Microseconds)
		p.Commands.Load = min(p.Commands.Load, a.Commands.Load)
		p.Records.MigrationSeconds = min(p.Records.MigrationSeconds, a.Records.MigrationSeconds)
		p.Records.Quota.Overfills = cmp.Or(p.Records.Quota.Overfills, a.Records.Quota.Overfills)
		p.Records.RoomToKeep = p.Records.RoomToKeep && a.Records.RoomToKeep
		p.Commands.Forgotten = p.Commands.Forgotten || a.Commands.Forgotten
		p.Commands.Swamped = p.Commands.Swamped || a.Commands.Swamped
	}
	p.judgeAgreement()
	p.Records.measure()
	p.judgeRecords()
	p.judgeGrowth()
	p.judgeFields()
	p.judgeSpeed()
	p.judgeCalls()
	p.judgeSignatures()
	p.judgeSheets(p.Sheets)
	p.judgeTimers()
	p.judgeLacks()
	p.judgeVersions()
	p.Outcome = p.outcome()
	return &p
}

func (p *Plan) outcome() Outcome {
	switch {
	case len(p.Blocks) > 0:
		return Blocked
	case p.Commands.Replayed == 0:
		return Inconclusive
	case len(p.Warnings) > 0:
		return Warned
	}
	return Passed
}

// measure works out the shares of the records that were tried and compared.
func (r *Records) measure() {
	share := func(n uint64) float64 {
		if r.Total == 0 {
			return 1
		}
		return float64(n) / float64(r.Total)
	}
	r.SampledShare, r.Totals = share(r.Sampled), slices.Clone(r.Totals)
	compared := r.Sampled - min(r.Stuck+r.Uncounted, r.Sampled)
	for i := range r.Totals {
		r.Totals[i].Compared, r.Totals[i].ComparedShare = compared, share(compared)
	}
}

// some names a number of the records that were tried, and says if those were only a sample.
func (r *Records) some(n uint64) string {
	text := words.Count(n) + " of " + words.Counted(r.Sampled, "key")
	if r.Sampled < r.Total {
		text += fmt.Sprintf(" (a sample of %s)", Percent(r.SampledShare))
	}
	return text
}

// Percent rounds a share down to a tenth of a percent, so that only the whole is 100%.
func Percent(share float64) string {
	if 0 < share && share < 0.001 {
		return "under 0.1%"
	}
	return fmt.Sprint(math.Floor(1000*share)/10, "%")
}

func (p *Plan) block(code, format string, args ...any) {
	p.Blocks = append(p.Blocks, Block{code, fmt.Sprintf(format, args...)})
}

func (p *Plan) warn(format string, args ...any) {
	p.Warnings = append(p.Warnings, fmt.Sprintf(format, args...))
}

// Warn adds warnings to a plan that has been judged, which has then no longer passed.
func (p *Plan) Warn(warnings ...string) {
	p.Warnings = append(p.Warnings, warnings...)
	p.Outcome = p.outcome()
}

func (p *Plan) judgeAgreement() {
	for _, r := range p.Replicas {
		if r.Interpreted != nil && r.Interpreted.Differs != "" {
			p.block(Disagreement, "the compiler and the interpreter disagree on %s, at %s", r.Name, r.Interpreted.Differs)
		}
	}
	if !slices.ContainsFunc(p.Replicas, func(r Replica) bool { return r.Interpreted != nil }) {
		p.warn("no replica checked a sample in the interpreter")
	}
	if p.compareDigests(func(r Replica) protocol.Digest { return r.Digest }) {
		p.compareDigests(func(r Replica) protocol.Digest { return r.WritesDigest })
	}
}

// compareDigests blocks unless the replicas all give the same digest.
func (p *Plan) compareDigests(of func(Replica) protocol.Digest) (agreed bool) {
	var said []string
	var digests []protocol.Digest
	for _, r := range p.Replicas {
		said = append(said, fmt.Sprintf("%s got %.8s", r.Name, of(r)))
		digests = append(digests, of(r))
	}
	if agreed = len(slices.Compact(digests)) <= 1; !agreed {
		p.block(Disagreement, "the replicas disagree: %s. Check their binaries and their hardware", strings.Join(said, ", "))
	}
	return agreed
}

func (p *Plan) judgeRecords() {
	r := &p.Records
	if r.Stuck > 0 {
		p.block(RecordsStuck, "the conversion fails on %s, which would be stuck", r.some(r.Stuck))
	}
	for _, t := range r.Totals {
		if t.Changed > 0 {
			p.block(TotalChanged, "the total %q changes in %s", t.Name, r.some(t.Changed))
		}
	}
	for _, name := range r.DroppedTotals {
		p.warn("the next rules no longer declare the total %q, so it was not compared", name)
	}
	if r.Converts && r.Total > 0 && len(r.Totals)+len(r.DroppedTotals) == 0 {
		p.warn("the active rules declare no totals, so nothing shows that the conversion loses no money: see sdk.Sum")
	}
	if r.Uncounted > 0 {
		p.warn("%s were not compared: they are stuck or far behind with their timers, or the active rules fail to give their totals", r.some(r.Uncounted))
	}
}

// judgeGrowth lets any rewrite through that does not grow the records, since that may be how room is made.
func (p *Plan) judgeGrowth() {
	q := p.Records.Quota
	before, after := status.Quota{Used: q.Before, Limit: q.Limit}, status.Quota{Used: q.After, Limit: q.Limit}
	const grows = "the records would grow from %d%% to %d%% of their quota. Raise it first, with `rulebook quotas`"
	switch {
	case q.After <= q.Before:
	case after.Full():
		p.block(OverQuota, grows, before.Percent(), after.Percent())
	case q.Ceiling > 0 && q.After > q.Ceiling:
		p.block(OverQuota, "the records would grow to %s bytes, and the voters' memory and disks have room for %s. Give them more first", words.Count(q.After), words.Count(q.Ceiling))
	case q.Overfills != "":
		p.block(OverQuota, "the records would grow to %s bytes, which would fill the memory of %s. Give it more first", words.Count(q.After), q.Overfills)
	case after.Alarm() != "":
		p.warn(grows, before.Percent(), after.Percent())
	}
}

// judgeFields only warns, since a conversion may well mean to clear what has expired. Guard decides whether the values may go.
func (p *Plan) judgeFields() {
	r := &p.Records
	moved := slices.ContainsFunc(r.Fields, func(f Field) bool { return f.Kind == Added && f.Changed > 0 })
	for _, f := range r.Fields {
		if f.Emptied > 0 {
			p.warn("the conversion empties the field %q in %s", f.Name, r.some(f.Emptied))
		} else if f.Kind == Removed && f.Changed > 0 && !moved {
			p.warn("the field %q is removed, with its value in %s, and no new field gets a value", f.Name, r.some(f.Changed))
		}
	}
}

func (p *Plan) judgeVersions() {
	if p.Voids != nil {
		p.block(ScheduleVoided, "%s", p.Voids.Voided())
	}
	if p.NoWayBack != "" {
		p.warn("%s", protocol.NoWayBack(p.Active.Version, p.NoWayBack))
	}
}

func (p *Plan) judgeSpeed() {
	c := &p.Commands
	if c.Load > MostLoad && float64(c.New.Fuel) > heavier*float64(c.Old.Fuel) {
		p.block(TooSlow, "at %.0f µs a command, the present %.0f commands a second would take %.0f%% of a replica's time, and the limit is %.0f%%",
			c.New.Microseconds, c.PerSecond, 100*c.Load, 100*MostLoad)
	}
}

// Verdict is the plan in a line, for the list of versions of an upgrade that goes ahead.
func (p *Plan) Verdict() string {
	verdict := string(p.Outcome)
	if len(p.Blocks) > 0 {
		var codes []string
		for _, b := range p.Blocks {
			codes = append(codes, b.Code)
		}
		verdict = "forced past " + strings.Join(slices.Compact(codes), ", ")
	}
	differ, failures := p.Commands.Differences()
	r := &p.Records
	verdict += fmt.Sprintf(" at index %d: %d of %d keys tried (%s)", p.Index, r.Sampled, r.Total, Percent(r.SampledShare))
	if len(r.Fields) > 0 && r.Fields[0].Emptied > 0 {
		verdict += fmt.Sprintf("; empties %s in %d", r.Fields[0].Name, r.Fields[0].Emptied)
	}
	if p.Commands.Replayed == 0 {
		return verdict + "; no call replayed"
	}
	verdict += fmt.Sprintf("; %d of %d answers differ, %d fail", differ, p.Commands.Replayed, failures)
	if w := p.Commands.Writes; w != nil {
		verdict += fmt.Sprintf("; %d of %d calls write differently", w.Differ, w.Compared)
	}
	return verdict
}
