package outcomes

import "math/bits"

// A call that the earlier rules fail too may have met a row that the new rules spoilt, or one that a caller spoilt through an old flaw.
// No count can tell those apart, so such a failure is evidence from whoever wrote the row, as much as from whoever called.
//
// A probation that began at level 7 gives each party its own room in the list of writes. Once that is full, an untrusted party's write
// is noted only on a key that is listed, so it can neither blind the probation to other keys, nor spoil a listed one unseen.
// One that began at level 6 has a single room, and once that is full nobody knows who wrote any row.

const (
	// sharedRoom is the single room, and from level 7 that of the trusted party.
	sharedRoom = 1 << 16
	// ownRoom is that of any other party, and of the steps.
	ownRoom = 1 << 14
	// mostInherited are taken over from a version that has not passed its probation.
	mostInherited = 1 << 17
	// MostWrites bounds the list. Beyond the rooms, a key is noted for two untrusted parties at most, and for the steps.
	MostWrites = 4 * (mostInherited + sharedRoom + parties*ownRoom)
)

// A Write has a key's hash, with the party that wrote the key in its lowest bits.
type Write uint64

// Steps stands for a party in the writes of timers, jobs and conversions. Nobody knows who set a timer before the probation.
const Steps Party = parties

// writers is how many values those bits have.
const writers = 2 * parties

// Rooms count the writes that each party has had noted in its own room.
type Rooms struct {
	Apart bool // there are such rooms
	Taken [Steps + 1]uint32
}

// An Index finds the writers of a key in a probation's list. It is no part of the state.
// The zero value is ready, and must replace it whenever the list changes other than by growing.
type Index struct {
	byKey   map[uint64]PartySet
	covered int
}

func (x *Index) writersOf(key uint64, list []Write) PartySet {
	if x.byKey == nil {
		x.byKey = make(map[uint64]PartySet, len(list))
	}
	for _, w := range list[x.covered:] {
		x.byKey[uint64(w/writers)] |= 1 << (w % writers)
	}
	x.covered = len(list)
	return x.byKey[key/writers]
}

func (s PartySet) untrusted() uint32 { return uint32(s &^ (1<<Trusted | 1<<Steps)) }

func (p *Probation) hasRoomFor(by Party) bool {
	switch {
	case !p.Rooms.Apart:
		return len(p.Writes) < sharedRoom
	case by == Trusted:
		return p.Rooms.Taken[by] < sharedRoom
	}
	return p.Rooms.Taken[by] < ownRoom
}

// Notes reports whether any write of a party could still be noted.
func (p *Probation) Notes(by Party) bool { return p.hasRoomFor(by) || p.Rooms.Apart && by != Trusted }

// NoteWrite remembers who wrote the key with some hash.
func (p *Probation) NoteWrite(key uint64, by Party, x *Index) {
	switch {
	case p.hasRoomFor(by):
		if p.Rooms.Apart {
			p.Rooms.Taken[by]++
		}
	case !p.Notes(by):
		return
	default:
		if wrote := x.writersOf(key, p.Writes); wrote == 0 || wrote.has(by) || by != Steps && bits.OnesCount32(wrote.untrusted()) > 1 {
			return
		}
	}
	p.Writes = append(p.Writes, Write(key&^(writers-1)|uint64(by)))
}

// Source returns the one party on whose word a failure rests, given who called, and the hashes of the keys that the call used.
// There is none if two untrusted parties had a hand in it, or might have. It also reports whether calls, and no steps, have written those keys.
func (p *Probation) Source(caller Party, keys []uint64, x *Index) (source Party, found, written bool) {
	if !p.Rooms.Apart && len(p.Writes) >= sharedRoom {
		return 0, false, true
	}
	var wrote PartySet
	for _, key := range keys {
		wrote |= x.writersOf(key, p.Writes)
	}
	written = wrote != 0 && !wrote.has(Steps)
	untrusted := wrote.With(caller).untrusted()
	if untrusted == 0 {
		return Trusted, true, written
	}
	return Party(bits.TrailingZeros32(untrusted)), bits.OnesCount32(untrusted) == 1, written
}
