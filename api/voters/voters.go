// Package voters describes who votes in a cluster, and how that may change.
//
// A member goes through these stages:
//
//	Learner --> Promoting --> Voter --> Leaving --> Removed
//
// An operator's command starts each change, by putting a new [List] in the replicated state. For Promoting and Leaving,
// the leader then changes the quorum, and settles the list once that is committed. One member is on its way at a time.
// The only way back is from Leaving to Voter, when the leader calls off a removal that it has been unable to begin.
//
// A member keeps its number, name, site and addresses for life, and no other ever gets its number or name. So a disk or
// a key of a removed voter cannot pass for a present one. A voter moves by being replaced.
package voters

import (
	"cmp"
	"slices"
)

// Most is how many members a cluster can have in its life, so that a number fits in one byte. Below format level 6 it can have 63.
const Most = 255

// Stage says how far a member takes part.
type Stage string

// The stages.
const (
	Learner   Stage = "learner"   // it follows the log, and counts in no quorum
	Promoting Stage = "promoting" // it is to vote, as soon as it has caught up
	Voter     Stage = ""
	Leaving   Stage = "leaving" // it is to stop voting
	Removed   Stage = "removed" // nobody talks to it, and it does not start
)

func (s Stage) String() string { return cmp.Or(string(s), "voter") }

// Votes reports whether a member at this stage votes, once the leader has carried out the list.
func (s Stage) Votes() bool { return s == Voter || s == Promoting }

// Gone reports whether an operator has removed a member at this stage, even if the leader has yet to carry that out.
func (s Stage) Gone() bool { return s == Leaving || s == Removed }

// Member is one replica that votes, will vote, or once did.
type Member struct {
	Name   string `json:"name"`
	Site   string `json:"site"`
	Client string `json:"client"` // host:port for callers and operators
	Peer   string `json:"peer"`   // host:port for other replicas
	Stage  Stage  `json:"stage,omitempty"`
}

// Revision tells which of two lists is the later.
type Revision struct {
	// Era rises when an operator's override begins a new history, which may have lost some changes.
	Era uint64 `json:"era,omitempty"`
	// Changes counts the lists that came before, and is 0 while a cluster has the voters that it began with.
	Changes uint64 `json:"changes,omitempty"`
}

// After reports whether r is later than other.
func (r Revision) After(other Revision) bool {
	return r.Era > other.Era || r.Era == other.Era && r.Changes > other.Changes
}

// Replaces reports whether r, which is from a cluster that serves, takes the place of other.
// Of two rival histories, the one with the higher era may be the one that was abandoned.
func (r Revision) Replaces(other Revision) bool { return r.Era != other.Era || r.After(other) }

// List is every member that a cluster has had. A member's number is its position, from 1. A List is immutable.
type List struct {
	Revision
	Members []Member `json:"members"`
	// Orders are those of the removals, and of the promotions of members that are still there. Only replicas, and the reply to a [Renew], tell of them.
	Orders []Order `json:"orders,omitempty"`
}

// Order is a promotion or a removal under an operator's signature, which no replica's key can forge. They are kept from format level 3 on.
type Order struct {
	Step        Step   `json:"step"`
	Name        string `json:"name"`
	Era         uint64 `json:"era,omitempty"` // of the history for which it was given
	Certificate []byte `json:"certificate,omitempty"`
	Signature   []byte `json:"signature,omitempty"`
}

// Ordered returns the list with one more order.
func (l List) Ordered(o Order) List {
	l.Orders = append(slices.Clip(l.Orders), o)
	return l
}

// Renewed returns the next list, in which each order has given way to the one that says the same among those given, if any.
func (l List) Renewed(orders []Order) List {
	l.Changes++
	l.Orders = slices.Clone(l.Orders)
	for i, old := range l.Orders {
		at := slices.IndexFunc(orders, func(o Order) bool { return o.Step == old.Step && o.Name == old.Name && o.Era == old.Era })
		if at >= 0 {
			l.Orders[i] = orders[at]
		}
	}
	return l
}

// Find returns the named member and its number, or zeros.
func (l List) Find(name string) (m Member, number int) {
	if at := slices.IndexFunc(l.Members, func(m Member) bool { return m.Name == name }); at >= 0 {
		return l.Members[at], at + 1
	}
	return m, 0
}

// Voting returns the members that vote, once the leader has carried out the list.
func (l List) Voting() []Member {
	return slices.DeleteFunc(slices.Clone(l.Members), func(m Member) bool { return !m.Stage.Votes() })
}

// Unsettled returns the member that is on its way in or out and its number, or zeros.
func (l List) Unsettled() (m Member, number int) {
	if at := slices.IndexFunc(l.Members, func(m Member) bool { return m.Stage == Promoting || m.Stage == Leaving }); at >= 0 {
		return l.Members[at], at + 1
	}
	return m, 0
}

// Settled returns the list that follows once the unsettled member has arrived.
func (l List) Settled() List {
	m, number := l.Unsettled()
	if m.Stage == Leaving {
		return l.with(number, m, Removed)
	}
	return l.with(number, m, Voter)
}

// CalledOff returns the list that follows if the member that is leaving stays after all.
func (l List) CalledOff() List {
	m, number := l.Unsettled()
	next := l.with(number, m, Voter)
	next.Orders = slices.DeleteFunc(next.Orders, func(o Order) bool { return o.Step == Remove && o.Name == m.Name })
	return next
}

// with returns the next list, which has a member at a stage under a number that is its own or the next.
func (l List) with(number int, m Member, stage Stage) List {
	m.Stage = stage
	after := l.Members[min(number, len(l.Members)):]
	orders := slices.DeleteFunc(slices.Clone(l.Orders), func(o Order) bool { return stage == Removed && o.Step == Promote && o.Name == m.Name })
	return List{Revision{l.Era, l.Changes + 1}, slices.Concat(l.Members[:number-1], []Member{m}, after), orders}
}
