package tariff

import "example.com/rulebook/sdk"

// A memo holds the fields that an account gained after its layouts were fixed. It is stored in the form of a Session.
type memo struct {
	ID        uint64 // memoID
	Handover  uint32 `json:"latest"`  // no request that ran under another caller's name has a later date
	Caller    uint64 `json:"missing"` // the mark of the last one, and above its markBits the lead
	Spare     int64  // octets that are paid for and not used, beside those of the grants
	Dated     int64  `json:"heard"` // the account's, when these rules last ran a request
	Closed    bool   // unused
	Forgotten uint32 `json:"prior"` // no request that has run, and that Sessions does not show, has a later date
}

// memoID is arbitrary, so that after a rollback the rules of release 1.2.0 take a memo for no real session.
const memoID = 0x9E3779B97F4A7C15

const (
	markBits = 33
	markMask = 1<<markBits - 1
)

// lead is the most seconds by which the date of a session's request has been ahead when it ran.
func (m *memo) lead() int64 { return int64(m.Caller >> markBits) }

func (a *account) noteLead(r *CreditRequest) {
	if lead := min(int64(r.Made)-a.now, 1<<(64-markBits)-1); lead > 0 {
		m := a.memo()
		m.Caller = max(m.Caller, uint64(lead)<<markBits|m.Caller&markMask)
	}
}

// memo returns the account's own, after making it if need be.
func (a *account) memo() *memo {
	if len(a.Remainders) != 1 || a.Remainders[0].ID != memoID {
		made := memo{ID: memoID}
		for i := range a.Remainders {
			made.Spare += a.Remainders[i].Spare
		}
		a.Remainders = append(sdk.Slice[memo](1), made)
	}
	return &a.Remainders[0]
}

func (a *account) addSpare(octets int64) {
	if octets > 0 {
		a.memo().Spare += octets
	}
}

// noteCaller notices a change of name. Receipts are private to a name, so those of the earlier requests answer no copy any more.
func (a *account) noteCaller(name string) {
	m, mark := a.memo(), 1<<32|uint64(fnv1a(name))
	if m.Dated != int64(a.Dated) { // An earlier release has run requests, and kept no note of what it forgot.
		m.Forgotten = a.Dated
	}
	if m.Caller != 0 && m.Caller&markMask != mark {
		m.Handover = a.Dated
	}
	m.Caller = m.Caller&^markMask | mark
}
