package order

import (
	"cmp"
	"slices"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica/govern"
)

// A replica sends only so much bulk before it has answers, or its parcels would hold up its votes and acknowledgements.
// The rest waits here, where the callers' names take turns by their bytes. Commands of the usual size wait only behind their own name's.

const (
	intakeFloor, intakeMoment = 64 << 10, 100 * time.Millisecond

	// Once a bundle has been held for shortTicks the clients get a limit, until none has been held for easedTicks.
	shortTicks, easedTicks = 30, 100
	// After longestHoldTicks it is refused.
	longestHoldTicks = 300
)

// hold is the bundles that are not yet in parcels.
type hold struct {
	gauge
	out        int // bulk, in parcels that wait for their answers
	lanes      []*lane
	turn       int // the place of the last bundle that left
	shortUntil int // tick
}

// lane is one name's part of that. It is never empty.
type lane struct {
	name    string
	bundles []held
	place   int // of its first: the lowest goes next
}

type held struct {
	Bundle
	since int // tick
}

func (b Bundle) bulk() int { return govern.Bulk(len(b.Commands), b.Count) }

// keeps takes a bundle that is not urgent, if it must wait.
func (h *hold) keeps(b Bundle, ticks int) bool {
	fits := b.bulk() == 0 || h.out < h.window()
	if fits && len(h.lanes) == 0 {
		return false
	}
	var first command.Envelope
	_ = first.Parse(b.First()) // a malformed one has no name
	at := slices.IndexFunc(h.lanes, func(l *lane) bool { return l.name == string(first.By) })
	if at < 0 && fits {
		return false
	} else if at < 0 {
		at, h.lanes = len(h.lanes), append(h.lanes, &lane{name: string(first.By), place: h.turn + b.bulk()})
	}
	if b.Moved { // An earlier copy's receipt may answer it meanwhile.
		b.Commands = slices.Clone(b.Commands)
	}
	h.lanes[at].bundles = append(h.lanes[at].bundles, held{b, ticks})
	return true
}

// next returns a bundle whose turn has come, if there is room.
func (h *hold) next() (_ Bundle, ok bool) {
	if len(h.lanes) == 0 || h.out >= h.window() {
		return Bundle{}, false
	}
	l := slices.MinFunc(h.lanes, func(a, b *lane) int { return cmp.Compare(a.place, b.place) })
	h.turn = l.place
	return h.take(l), true
}

func (h *hold) take(l *lane) Bundle {
	b := l.bundles[0].Bundle
	if l.bundles[0], l.bundles = (held{}), l.bundles[1:]; len(l.bundles) > 0 {
		l.place += l.bundles[0].bulk()
	} else {
		h.lanes = slices.DeleteFunc(h.lanes, func(other *lane) bool { return other == l })
	}
	return b
}

// olderThan returns a lane whose first bundle came before a tick, or nil.
func (h *hold) olderThan(tick int) *lane {
	if at := slices.IndexFunc(h.lanes, func(l *lane) bool { return l.bundles[0].since < tick }); at >= 0 {
		return h.lanes[at]
	}
	return nil
}

// refuseHeld ends the bundles that came before a tick. They have not run.
func (in *Intake) refuseHeld(before int, why *Unserved) {
	for l := in.hold.olderThan(before); l != nil; l = in.hold.olderThan(before) {
		b, err := in.hold.take(l), *why
		in.waiting, err.Unknown = in.waiting-b.Count, false
		b.Done(nil, &err)
	}
}

func (in *Intake) tickHold(ticks int) {
	h := &in.hold
	if h.age(tick, time.Duration(in.saving/2)*tick); len(h.lanes) == 0 {
		return
	}
	if ticks < h.shortUntil || h.olderThan(ticks-shortTicks) != nil {
		h.shortUntil = ticks + easedTicks
	}
	if before := ticks - longestHoldTicks - in.saving; h.olderThan(before) != nil {
		in.refuseHeld(before, Refusal(in.name, protocol.Overloaded, "has more bytes of commands than the cluster can carry; try again shortly"))
	}
}

// BulkLimit returns the bulk that each name's clients should keep to, or 0 if the cluster has lately carried all that came.
// It is more than may be under way, so that some is always ready to go.
func (in *Intake) BulkLimit() int {
	if in.loop.Ticks() >= in.hold.shortUntil {
		return 0
	}
	return in.hold.window() * 3 / 2
}
