package machine

import (
	"cmp"
	"fmt"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/release"
)

// This file says what a call may do with an entry whose conversion has failed.
//
// It may not read it. It may get rid of it, if nothing would then be left of whatever a conversion made. So no call loses
// anything that it would have kept, had the conversion succeeded.

// A use is what a call wants of an entry.
type use struct {
	kind  useKind
	table uint8 // whose row it puts or deletes
}

type useKind uint8

const (
	reads useKind = iota
	puts
	deletes
)

// useStuck reports whether a call may go on with a use of a stuck entry. The entry stays stopped until the call has got rid of it.
func (tx *transaction) useStuck(r *touched, stuck *stuckError, how use) bool {
	c := tx.catalog
	var gone bool
	switch {
	case how.kind == reads:
	case !release.WritesAwaitConversions.At(c.Level):
		gone = how.table == entry.Records && r.Plain() && release.ReplaceableStuckRecords.At(c.Level)
	case stuck.reason == protocol.RepairNeeded: // nothing is wrong with the entry
	case how.kind == puts:
		if c.ConvertsOnlyTheRecord() { // Its old row fares as in a conversion.
			keepRows(c.Migration, &r.Entry)
			shedKept(c, &r.Entry)
			gone = oversize(c, &r.Entry) == nil
		}
	default:
		if r.deleted = append(r.deleted, how.table); c.OwnAllConverted(r.deleted) {
			r.stopped = nil
		}
		return true
	}
	if gone {
		r.stopped = nil
	}
	return gone
}

// leftStuck returns the error of a stuck entry of which the call has deleted only a part, or nil.
func (tx *transaction) leftStuck() error {
	for i := range tx.touched {
		if err := tx.touched[i].stopped; err != nil {
			return err
		}
	}
	return nil
}

// stuckError says that an entry's conversion failed, or that one of its steps is held for a repair.
type stuckError struct {
	key, reason string
	step        string // such as timer:renew, unless it is a conversion
	to          uint32 // the layout of the records, if the step converts them
	printed     []byte
}

// stuckIn is the error of a conversion that has failed.
func stuckIn(g *lifecycle.Migration, key []byte, reason string, printed []byte) *stuckError {
	e := &stuckError{key: string(key), reason: reason, printed: printed}
	if g.From != g.To {
		e.to = g.To
	}
	return e
}

// held is the error of a timer or a job whose repair was rolled back.
func held(key []byte, step string) *stuckError {
	return &stuckError{key: string(key), reason: protocol.RepairNeeded, step: step}
}

func (e *stuckError) method() string {
	return fmt.Sprintf("%s of %q", cmp.Or(e.step, "conversion"), e.key)
}

func (e *stuckError) Error() string {
	what := "be converted"
	if e.step != "" {
		what = "run its " + e.step
	} else if e.to != 0 {
		what = fmt.Sprint("be converted to layout ", e.to)
	}
	return fmt.Sprintf("record %q cannot %s (%s); it is intact, and can be used again after a repair", e.key, what, e.reason)
}
