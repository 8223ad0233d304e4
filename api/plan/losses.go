package plan

import (
	"slices"
	"strings"
)

// Safeguards are what an operator has said about the values that a rewrite replaces.
type Safeguards struct {
	// KeepIfRoom turns on the plan's KeepOld if the rewrite may replace a value, and the old rows fit with ease.
	KeepIfRoom bool
	// Scheduled says that the rewrite will meet later records than the rehearsal did.
	Scheduled bool
	// Discard names the fields whose values may go for good.
	Discard []string
}

// Guard completes the judgement of a rewrite. Each value that it empties or removes must be kept, or its field named, or else the plan is blocked.
func (p *Plan) Guard(s Safeguards) {
	r := &p.Records
	if s.KeepIfRoom && r.RoomToKeep && !p.keeps() && (s.Scheduled || r.mayReplaceValues()) {
		p.KeepOld, p.KeptByDefault = true, true
	}
	unseen := s.Scheduled || r.Sampled < r.Total || r.Uncounted > 0 // such records may have a value in any field
	var lost []string
	for _, f := range r.Fields {
		loses := f.LosesValues() || f.Kind == Removed && unseen
		if loses && !(p.keeps() && r.converts(f.Name)) && !slices.Contains(s.Discard, f.Name) {
			lost = append(lost, f.Name)
		}
	}
	if len(lost) > 0 {
		p.block(FieldLost, "the conversion empties or removes %s, and no old row would keep those values. If they may go for good, pass --discard '%s'",
			strings.Join(lost, ", "), strings.Join(lost, ","))
	}
	p.Outcome = p.outcome()
}

// keeps also holds for the repair of a migration that keeps the old rows, if it keeps them all.
func (p *Plan) keeps() bool { return p.KeepOld || p.Records.KeptBytes > 0 && !p.Records.MayShed }

// LosesValues reports whether some record has a value there before the conversion, and none after.
func (f *Field) LosesValues() bool { return f.Emptied > 0 || f.Kind == Removed && f.Changed > 0 }

// mayReplaceValues is false only if every record was tried, and kept all that it had.
func (r *Records) mayReplaceValues() bool {
	return r.Sampled < r.Total || r.Uncounted > 0 || r.MoreFields > 0 || slices.ContainsFunc(r.Fields, func(f Field) bool { return f.Kind != Added && f.Changed > 0 })
}

// converts reports whether a field is in a table whose layout changes. A conversion can write the others too, but their rows are not kept.
func (r *Records) converts(field string) bool {
	table, _, other := strings.Cut(field, "/")
	if whole, isRow := strings.CutPrefix(field, "table:"); isRow || strings.HasPrefix(field, "timer:") {
		table = whole
	} else if !other {
		table = "record"
	}
	return r.Tables == nil || slices.Contains(r.Tables, table)
}
