package outcomes

import "math/bits"

// A call that the earlier rules fail too may have met a row that the new rules spoilt, or one that a caller spoilt through an old flaw.
// No count can tell those apart, so such a failure is evidence from whoever wrote the row, as much as from whoever called.

// MostWrites bounds the writes that a probation notes. Beyond it, nobody knows who wrote a row.
const MostWrites = 1 << 16

// A Write has a key's hash, with the party that wrote the key in its lowest bits.
type Write uint64

// Steps stands for a party in the writes of timers, jobs and conversions. Nobody knows who set a timer before the probation.
const Steps Party = parties

// writers is how many values those bits have.
const writers = 2 * parties

// NoteWrite remembers who wrote the key with some hash.
func (p *Probation) NoteWrite(key uint64, by Party) {
	if len(p.Writes) < MostWrites {
		p.Writes = append(p.Writes, Write(key&^(writers-1)|uint64(by)))
	}
}

// Source returns the one party on whose word a failure rests, given who called, and the hashes of the keys that the call used.
// There is none if two untrusted parties had a hand in it, or might have. It also reports whether calls, and no steps, have written those keys.
func (p *Probation) Source(caller Party, keys []uint64) (source Party, found, written bool) {
	if len(p.Writes) == MostWrites {
		return 0, false, true
	}
	var sieve [4096]bool // spares most writes the map
	used := make(map[uint64]bool, len(keys))
	for _, key := range keys {
		sieve[key/writers%uint64(len(sieve))], used[key/writers] = true, true
	}
	var wrote PartySet
	for _, w := range p.Writes {
		if key := uint64(w / writers); sieve[key%uint64(len(sieve))] && used[key] {
			wrote = wrote.With(Party(w % writers))
		}
	}
	written = wrote != 0 && !wrote.has(Steps)
	untrusted := uint32(wrote.With(caller) &^ (1<<Trusted | 1<<Steps))
	if untrusted == 0 {
		return Trusted, true, written
	}
	return Party(bits.TrailingZeros32(untrusted)), bits.OnesCount32(untrusted) == 1, written
}
