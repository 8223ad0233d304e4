package tariff

import "example.com/rulebook/sdk"

// An account gained its spare octets and its past after its layouts were fixed. So they are stored in its Remainders, in the form of sessions.
// The first of those is the memo, and each of the others holds what its Missing says.

// memoID is arbitrary, so that after a rollback the rules of release 1.2.0 take the memo for no real session.
const memoID = 0x9E3779B97F4A7C15

// spare returns the octets that are paid for and not used, beside those of the grants.
func (a *account) spare() *int64 {
	if len(a.Remainders) == 0 {
		a.Remainders = append(a.Remainders, Session{ID: memoID})
	}
	return &a.Remainders[0].Spare
}

func (a *account) addSpare(octets int64) {
	if octets > 0 {
		*a.spare() += octets
	}
}

// A row is a span of the list at that index, or of one of these kinds. Fingerprints come last.
const (
	backlogRow = iota + 4
	fingerprintRow
)

func (p *past) lists() [4]*dates {
	return [...]*dates{&p.events, &p.requests, &p.foreign, &p.backlog.gone}
}

// fingerprints stay in their rows, six to each, since few requests read them.
type fingerprints []Session

func pack(prints []uint32) fingerprints {
	rows := sdk.Slice[Session]((len(prints) + 5) / 6)
	for i := 0; i < len(prints); i += 6 {
		at := func(j int) uint64 { return uint64(prints[min(i+j, len(prints)-1)]) }
		rows = append(rows, Session{Missing: fingerprintRow, ID: at(0)<<32 | at(1), Heard: int64(at(2)<<32 | at(3)), Latest: uint32(at(4)), Prior: uint32(at(5))})
	}
	return rows
}

func (f fingerprints) has(x uint32) bool {
	for i := range f {
		if row := &f[i]; x == uint32(row.ID>>32) || x == uint32(row.ID) || x == uint32(row.Heard>>32) || x == uint32(row.Heard) || x == row.Latest || x == row.Prior {
			return true
		}
	}
	return false
}

// recall loads the account's past.
func (a *account) recall() {
	p := &sdk.Slice[past](1)[:1][0]
	a.past = p
	lists := p.lists()
	for _, list := range lists {
		*list = sdk.Slice[span](mostSpans + 1)
	}
	if len(a.Remainders) == 0 || a.Remainders[0].Heard != a.seal() {
		a.adopt()
		return
	}
	memo := &a.Remainders[0]
	p.eventTraces, p.caller, p.adopted = int(memo.Latest), memo.Missing, memo.Prior
	for i := 1; i < len(a.Remainders); i++ {
		switch row := &a.Remainders[i]; row.Missing {
		case backlogRow:
			p.backlog.since = row.Prior
		case fingerprintRow:
			p.backlog.known = a.Remainders[i:]
			return
		default:
			*lists[row.Missing] = append(*lists[row.Missing], span{row.Prior - row.Latest, row.Prior})
		}
	}
}

// memorize stores it.
func (a *account) memorize() {
	p := a.past
	rows := append(sdk.Slice[Session](2+4*mostSpans+len(p.backlog.known)), Session{ID: memoID, Spare: *a.spare(), Latest: uint32(p.eventTraces), Missing: p.caller, Prior: p.adopted})
	for i, list := range p.lists() {
		for _, s := range *list {
			rows = append(rows, Session{Missing: uint64(i), Latest: s.to - s.from, Prior: s.to})
		}
	}
	if p.backlog.since > 0 {
		rows = append(append(rows, Session{Missing: backlogRow, Prior: p.backlog.since}), p.backlog.known...)
	}
	a.Remainders = rows
	rows[0].Heard = a.seal()
}

// seal is never 0, and changes when the rules of an earlier release run a request that they will not show, or forget one.
func (a *account) seal() int64 {
	sum := mix(uint64(a.Dated)<<32 | uint64(len(a.Traces))<<16 | uint64(len(a.Remainders)))
	for _, one := range [...][]trace{a.Events[:min(1, len(a.Events))], a.Traces[max(0, len(a.Traces)-1):]} {
		for _, t := range one {
			sum = mix(sum ^ t.Session + uint64(t.Number))
		}
	}
	for _, s := range a.Sessions[max(0, len(a.Sessions)-1):] {
		sum = mix(sum ^ s.ID + uint64(s.Latest) + uint64(s.Heard)<<32)
	}
	return int64(sum>>33 | 1)
}

// adopt makes a past for an account that is new, or that the rules of an earlier release have served.
// Those kept no note of the dates that they forgot, so all is taken to be forgotten that may be.
func (a *account) adopt() {
	for i := 1; i < len(a.Remainders); i++ {
		*a.spare() += a.Remainders[i].Spare
	}
	p, lastEvent := a.past, a.Inherited
	p.eventTraces = min(len(a.Traces), mostTraces)
	a.Traces = a.Traces[:p.eventTraces]
	if len(a.Events) == eventsShown {
		lastEvent = max(lastEvent, a.Events[0].At)
	}
	if lastEvent > 0 {
		p.events = append(p.events, span{0, lastEvent})
	}
	if a.Dated > 0 {
		p.requests = append(p.requests, span{0, a.Dated})
		p.adopted = min(a.Dated, uint32(a.now+clockLead))
	}
}
