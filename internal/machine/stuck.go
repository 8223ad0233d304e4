package machine

import (
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/entry"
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
	u := tx.upgrades
	var gone bool
	switch {
	case how.kind == reads:
	case !release.WritesAwaitConversions.At(u.level):
		gone = how.table == entry.Records && r.Plain() && release.ReplaceableStuckRecords.At(u.level)
	case stuck.reason == protocol.RepairNeeded: // nothing is wrong with the entry
	case how.kind == puts:
		if u.convertsOnlyTheRecord() { // Its old row fares as in a conversion.
			u.migration.keepRows(&r.Entry)
			u.shedKept(&r.Entry)
			gone = u.oversize(&r.Entry) == nil
		}
	default:
		if r.deleted = append(r.deleted, how.table); u.ownAllConverted(r.deleted) {
			r.stopped = nil
		}
		return true
	}
	if gone {
		r.stopped = nil
	}
	return gone
}

// convertsOnlyTheRecord reports whether the running conversion can make no other row, no timer and no event.
func (u *upgrades) convertsOnlyTheRecord() bool {
	r := u.registry
	others := len(r.Timers) > 0 || slices.ContainsFunc(r.Tables[1:], func(t Table) bool { return !t.Kept })
	return !others && len(u.versions[u.migration.Version-1].Description.Events) == 0
}

// ownAllConverted reports whether the rows of some tables own every row and timer that the running conversion could make,
// or that the call could go on to read.
func (u *upgrades) ownAllConverted(tables []uint8) bool {
	r := u.registry
	return !slices.ContainsFunc(slices.Concat(r.bindings[u.migration.Version-1].tables, r.bindings[u.active().Number-1].tables), func(id uint8) bool {
		return !slices.Contains(tables, r.Tables[id].Owner)
	})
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
