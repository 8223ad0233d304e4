package replica

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"example.com/rulebook/internal/replica/consensus"
)

// History names the history that holds every command released here so far. Any goroutine may call it.
func (r *Replica) History() string {
	named, mark := r.named.Load(), r.applier.ShownIn()
	if named == nil || named.mark != mark {
		named = &namedEra{mark, r.historyName(mark)}
		r.named.Store(named)
	}
	return named.name
}

// namedEra spares each answer the making of the name.
type namedEra struct {
	mark consensus.Mark
	name string
}

// historyName names the history of an era. A restore makes a new cluster, and so new names.
func (r *Replica) historyName(mark consensus.Mark) string {
	text := fmt.Appendf(nil, "%s %d", r.clusterID, mark.Era)
	if mark.Nonce != 0 {
		text = fmt.Appendf(text, " %d", mark.Nonce)
	}
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:8])
}

// checkHistory acts on a change of history. If the cluster's contradicts this
// replica's, it halts, and from then on sends nothing and writes nothing.
func (r *Replica) checkHistory() {
	if h := r.ordered.History(); h.Began != r.began {
		r.began, r.chase = h.Began, chase{}
		r.roster.Follow(h)
	}
	if other := r.ordered.Parted(); other != nil && !r.broken {
		r.broken = true
		r.keeper.Halt(fmt.Sprintf("an operator's override began history %s, which contradicts what this replica holds. "+
			"Commands that were answered may be lost. Its data is untouched: list them with `rulebook lost %[2]s`, "+
			"and then run `rulebook rejoin %[2]s`, or stop it if it is a voter that `rulebook voters` does not list", r.historyName(other.Mark(consensus.EraOf(other.Began))), r.who.Name))
	}
}
