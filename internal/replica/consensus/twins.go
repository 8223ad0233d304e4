package consensus

// Two overrides that know nothing of each other draw the same era once in two million times.
// Their histories are twins, in which one term and index name two batches. So from format
// level 3 an era also has a mark: its founder's boot, which is too long for a term.
//
// Marks travel in the History. A replica forgets none, since its log or its snapshot
// may outlast the history that it came from.

import (
	"slices"
)

// Mark tells an era from its twins.
type Mark struct {
	Era   Era    `json:"era"`
	Nonce uint64 `json:"nonce"` // or 0, if the era has none
}

// Mark returns that of an era.
func (h History) Mark(era Era) Mark {
	if at := slices.IndexFunc(h.Marks, func(m Mark) bool { return m.Era == era }); at >= 0 {
		return h.Marks[at]
	}
	return Mark{Era: era}
}

// Contradicts reports whether two marks of one era are those of twins.
func (m Mark) Contradicts(other Mark) bool { return m.Nonce != 0 && other.Nonce != 0 && m != other }

// Twins reports whether one history rests on an era of which the other knows a twin.
func Twins(a, b History) bool {
	return !slices.Equal(a.Marks, b.Marks) && slices.ContainsFunc(a.Marks, func(m Mark) bool {
		return m.Contradicts(b.Mark(m.Era)) && (a.restsOn(m.Era) || b.restsOn(m.Era))
	})
}

// restsOn reports whether the history is that of an era, or has kept some of it.
func (h History) restsOn(era Era) bool {
	return EraOf(h.Began) == era || slices.ContainsFunc(h.Kept, func(s Span) bool { return EraOf(s.FirstTerm) == era })
}

// KeepsFrom is Keeps for a batch of another history, which may be a twin.
func (h History) KeepsFrom(other History, p Position) bool {
	return h.Keeps(p) && !h.Mark(EraOf(p.Term)).Contradicts(other.Mark(EraOf(p.Term)))
}

// with adds the marks of the eras for which the history has none.
func (h History) with(marks ...Mark) History {
	for _, m := range marks {
		if h.Mark(m.Era).Nonce == 0 {
			h.Marks = append(slices.Clip(h.Marks), m)
		}
	}
	return h
}

// marked gives the history's own era a mark.
func (h History) marked(nonce uint64) History { return h.with(Mark{EraOf(h.Began), nonce}) }

// Ignored returns the voters that follow a twin of this one's history.
func (n *Node) Ignored() Set { return n.twins.And(n.Voters()) }

// MeetTwin is rule 6 of history.go. It reports whether a packet comes from a twin of this voter's history, and must be ignored whole.
func (n *Node) MeetTwin(p Packet) bool {
	if !Twins(n.history, p.History) {
		n.twins = n.twins.Without(p.From)
		return false
	}
	n.twins = n.twins.With(p.From)
	if n.parted == nil && n.Ignored().Len() >= n.Voters().Majority() {
		n.parted = new(p.History)
	}
	return true
}
