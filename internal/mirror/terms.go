package mirror

import (
	"encoding/json"
	"slices"

	"example.com/rulebook/internal/replica/consensus"
)

// An override keeps a whole log, whose last batches may never have been final. Another leader may have put others in their places,
// which the mirror has. The histories then part before the landmark. So the position notes where each term of its log ended,
// and the new history, in the header of a replica's snapshot, says how much of each term it has kept.

// A termEnd is the last batch of a term that the mirror has, and the index of the last command up to there.
type termEnd struct {
	consensus.Position
	Command uint64 `json:"command"`
}

// terms are the latest, in order.
type terms []termEnd

const mostTerms = 256

func (t terms) String() string {
	text, _ := json.Marshal(append(terms{}, t...)) // It has only numbers.
	return string(text)
}

// with returns them as they are once the log has got to a batch. It changes no list that it has returned before.
func (t terms) with(end termEnd) terms {
	if len(t) > 0 && t[len(t)-1] == end {
		return t
	}
	earlier := slices.DeleteFunc(t.through(end.Command), func(e termEnd) bool { return e.Term >= end.Term })
	return append(earlier[max(len(earlier)+1-mostTerms, 0):], end)
}

// through returns a copy of those that have ended by an index.
func (t terms) through(index uint64) terms {
	return slices.DeleteFunc(slices.Clone(t), func(e termEnd) bool { return e.Command > index })
}

// keptBy returns the index after which another history has none of the mirror's commands. That is neverParted if the landmark tells.
func (t terms) keptBy(h consensus.History) (index uint64, known bool) {
	lost := slices.IndexFunc(t, func(e termEnd) bool { return !h.Keeps(e.Position) })
	switch {
	case len(t) == 0: // The landmark is right if all that each override kept was final, which leaves one span for each era.
		return neverParted, !slices.ContainsFunc(h.Kept, func(s consensus.Span) bool { return consensus.Elections(s.FirstTerm) != 0 })
	case lost < 0:
		return neverParted, true
	case lost > 0 && !h.Keeps(consensus.Position{Term: t[lost].Term, Index: t[lost-1].Index + 1}):
		return t[lost-1].Command, true
	}
	// They part within that term, or before the first that is known. The landmark is right if the override's log ended on the mirror's.
	term := t[lost].Term
	var last consensus.Span
	for _, s := range h.Kept {
		if consensus.EraOf(s.FirstTerm) == consensus.EraOf(term) {
			last = s
		}
	}
	wasFinal := last != consensus.Span{} && consensus.Elections(last.FirstTerm) == 0
	return neverParted, last.Last.Term == term || wasFinal && last.Last.Term < term
}
