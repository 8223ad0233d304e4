package plan

import (
	"slices"
	"strings"
)

// Safeguards are what an operator has said about the values that a rewrite replaces.
type Safeguards struct {
	// KeepIfRoom says that the operator has not chosen whether to keep the old rows. It turns on the plan's KeepOld if they
	// fit with ease. A value that is changed and not kept then counts as lost, since it may be garbled.
	KeepIfRoom bool
	// Discard names the fields whose values may go for good.
	Discard []string
}

// Guard completes the judgement of a rewrite. Each value that it empties or removes must be kept, or its field named, or else the plan is blocked.
// Every rewrite meets later records than its rehearsal did, which may have a value in any field.
func (p *Plan) Guard(s Safeguards) {
	r := &p.Records
	if s.KeepIfRoom && r.RoomToKeep && !p.keeps() {
		p.KeepOld, p.KeptByDefault = true, true
	}
	var lost []string
	var keepable bool
	for _, f := range r.Fields {
		// A timer that is moved still runs, and the forecast warns of what it does then.
		mayGarble := f.Alters() && !slices.Contains(r.OnlyFilled, f.Name) && !strings.HasPrefix(f.Name, "timer:")
		loses := f.Emptied > 0 || f.Kind == Removed || s.KeepIfRoom && mayGarble
		if loses && !(p.keeps() && r.converts(f.Name)) && !slices.Contains(s.Discard, f.Name) {
			lost, keepable = append(lost, f.Name), keepable || r.converts(f.Name)
		}
	}
	for _, timer := range r.DueAtOnce { // which leaves no time to set it again
		if !slices.Contains(lost, timer) && !slices.Contains(s.Discard, timer) {
			lost = append(lost, timer)
		}
	}
	if len(lost) > 0 {
		var advice string
		if keepable {
			advice = "To keep the old rows, pass --keep-old. "
		}
		p.block(FieldLost, "the conversion changes, empties or removes %s, and no old row would keep those values. %sIf the values may go for good, pass --discard '%s'",
			strings.Join(lost, ", "), advice, strings.Join(lost, ","))
	}
	p.Outcome = p.outcome()
}

// keeps also holds for the repair of a migration that keeps the old rows, if it keeps them all.
func (p *Plan) keeps() bool { return p.KeepOld || p.Records.KeptBytes > 0 && !p.Records.MayShed }

// Alters reports whether the conversion changes a field that the old layout has.
func (f *Field) Alters() bool { return f.Kind != Added && f.Changed > 0 }

// converts reports whether a field is in a table whose layout changes. A conversion can write the others too, but their rows are not kept.
func (r *Records) converts(field string) bool {
	if strings.HasPrefix(field, "timer:") {
		return false
	}
	table, _, other := strings.Cut(field, "/")
	if whole, isRow := strings.CutPrefix(field, "table:"); isRow {
		table = whole
	} else if !other {
		table = "record"
	}
	return r.Tables == nil || slices.Contains(r.Tables, table)
}
