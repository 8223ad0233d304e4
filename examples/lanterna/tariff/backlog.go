package tariff

import (
	"encoding/binary"

	"example.com/rulebook/sdk"
)

// A long backlog of events covers an outage's dates with spans as it runs, which would shut out what other nodes stored meanwhile.
// So when a late event comes, the account notes what it knows at that moment, and goes on noting each event that is dated before then.
// An event that is not in the note has not run. Once the note is full, that holds for as long as a copy would have found its receipt.

const (
	backlogLasts     = day
	mostFingerprints = 2048
	fingerprintSize  = 4
)

// A backlog is that note.
type backlog struct {
	Opened    uint32 // 0 if there is none
	Full      uint32 // when Known first had no room for an event, or 0
	Forgotten dates  // of the events whose traces had gone when it was opened
	Known     []byte // the fingerprints of the others. As bytes they cost almost no fuel to load, and few requests read them
}

// fingerprint is the same for an event whether or not it was paid.
func fingerprint(name uint64, number, at uint32) uint32 {
	return uint32(mix(mix(min(name, name^unpaidMark)) ^ (uint64(number)<<32 | uint64(at))))
}

func (b *backlog) knows(print uint32) bool {
	for known := b.Known; len(known) >= fingerprintSize; known = known[fingerprintSize:] {
		if binary.LittleEndian.Uint32(known) == print {
			return true
		}
	}
	return false
}

func (b *backlog) learn(print uint32) { b.Known = binary.LittleEndian.AppendUint32(b.Known, print) }

// reaches reports whether a backlog has every event of this date that has run, but for those whose receipts are still kept.
func (b *backlog) reaches(date, kept uint32, now int64) bool {
	return date <= b.Opened && (b.Full == 0 || now < int64(b.Full)+int64(min(kept, leastKept)))
}

// isOfBacklog reports whether a dated event has not run, or else so lately that a copy would have found its receipt.
func (a *account) isOfBacklog(r *CreditRequest) bool {
	b := &a.past.Backlog
	if !b.reaches(r.Made, r.Kept, a.now) || b.Forgotten.has(r.Made) || a.past.Foreign.has(r.Made) {
		return false
	}
	return !b.knows(fingerprint(r.Session, r.Number, r.Made))
}

// keepBacklog comes before a new event is remembered.
func (a *account) keepBacklog(r *CreditRequest) {
	b, date := &a.past.Backlog, a.dateOf(r)
	if int64(b.Opened)+backlogLasts <= a.now || !b.reaches(0, leastKept, a.now) {
		*b = backlog{}
	}
	late := int64(date)+leastKept <= a.now
	if late && date > b.Opened && !a.past.Events.Forgotten.has(date) {
		a.openBacklog()
	}
	switch {
	case date > b.Opened:
	case len(b.Known) < mostFingerprints*fingerprintSize:
		b.Known = append(sdk.Slice[byte](len(b.Known)+fingerprintSize), b.Known...)
		b.learn(fingerprint(r.Session, r.Number, date))
	case b.Full == 0:
		b.Full = uint32(a.now)
	}
}

func (a *account) openBacklog() {
	b, traces := &a.past.Backlog, a.past.Events.Traces
	*b = backlog{
		Opened:    uint32(a.now),
		Forgotten: clone(a.past.Events.Forgotten),
		Known:     sdk.Slice[byte]((len(a.Events) + traces.count()) * fingerprintSize),
	}
	for _, e := range a.Events {
		b.learn(fingerprint(e.Session, e.Number, e.At))
	}
	for ; traces.any(); traces = traces.rest() {
		t := traces.first()
		b.learn(fingerprint(t.Name, t.Detail, t.At))
	}
}
