package replica

import (
	"fmt"
	"sort"

	"example.com/rulebook/internal/replica/consensus"
)

const logPartBytes = 1 << 20

// LogPart is some of a replica's log, for an operator, and where the whole begins and ends.
type LogPart struct {
	Base, Commit uint64
	Last         consensus.Position
	// Kept is the last batch that the cluster's history has kept. It is below Base if that has kept none of the log.
	Kept    uint64
	Batches []consensus.Batch
	Unread  Unread // in place of Batches
}

// ReadLog returns batches from an index on, up to a position that an earlier call gave as
// Last. It fails if the log has changed there since. With from at 0 it returns no batches.
// It changes nothing, even if it meets damage.
func (r *Replica) ReadLog(from uint64, through consensus.Position) (part LogPart, err error) {
	log := r.ordered
	part = LogPart{Base: log.Base(), Commit: log.Commit(), Last: log.Position(log.Last()), Kept: log.Last()}
	if h := log.Parted(); h != nil {
		kept := sort.Search(int(part.Last.Index-part.Base+1), func(i int) bool { return !h.KeepsFrom(log.History(), log.Position(part.Base+uint64(i))) })
		part.Kept = part.Base + uint64(kept) - 1
	}
	if from == 0 {
		return part, nil
	}
	if from <= part.Base || from > through.Index || !log.Holds(through) {
		return part, fmt.Errorf("the log of replica %s has changed, and no longer runs from batch %d to %d: try again", r.who.Name, from, through.Index)
	}
	part.Batches, part.Unread = r.inMemory(Unread{lo: from, hi: through.Index + 1, maxBytes: logPartBytes, harmless: true})
	return part, nil
}
