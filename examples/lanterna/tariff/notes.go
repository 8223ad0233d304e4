package tariff

import (
	"encoding/binary"

	"example.com/rulebook/sdk"
)

// One long session covers all of its dates with spans, which would shut out the calls that another node stored meanwhile.
// But a request that its session does not know can only have run as a stray report, or in a session that was forgotten.
// So the account notes each of those, which are far fewer than its requests.

const (
	notesLast = day
	mostNotes = 256
	noteSize  = 8 // a fingerprint, and a date that no request which it stands for is later than
)

type notes struct {
	List    []byte // oldest first. As bytes they cost almost no fuel to load, and few requests read them
	Horizon uint32 // the highest date of those that were dropped
}

func printOfSession(id uint64) uint32 { return uint32(mix(id)) }

// printOfStray adds 2^63, since mix keeps 0, and the reports of session 0 would pass for the sessions with their numbers.
func printOfStray(r *CreditRequest) uint32 {
	return uint32(mix(mix(r.Session) + 1<<63 + uint64(r.Number)))
}

// note drops the first notes while they are too old or too many, and appends one.
func (a *account) note(print uint32, r *CreditRequest) {
	n := &a.past.Notes
	for range min(mostDropped, len(n.List)/noteSize) {
		at := binary.LittleEndian.Uint32(n.List[fingerprintSize:])
		if len(n.List) < mostNotes*noteSize && int64(at)+notesLast > a.now {
			break
		}
		n.Horizon, n.List = max(n.Horizon, at), n.List[noteSize:]
	}
	list := append(sdk.Slice[byte](len(n.List)+noteSize), n.List...)
	n.List = binary.LittleEndian.AppendUint64(list, uint64(max(a.Dated, r.Made))<<32|uint64(print))
}

// has reports whether a dated request may have run outside the sessions that the account remembers.
func (n *notes) has(r *CreditRequest) bool {
	session, stray := printOfSession(r.Session), printOfStray(r)
	for list := n.List; len(list) >= noteSize; list = list[noteSize:] {
		if print := binary.LittleEndian.Uint32(list); print == session || print == stray {
			return true
		}
	}
	return r.Made <= n.Horizon
}
