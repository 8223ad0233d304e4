package replica

import "time"

// A leader that wakes from a stall cannot tell whether a neighbour has just begun to take over. If it ordered one more batch,
// that could reach the voters first. The heir would then depose it and yet lose, and callers would wait for a second election.
// So it first asks its neighbours, and either goes on or gives the heir its vote. See journal/hiding-stalls.md.

// mostHold bounds that wait, since the neighbours may stand still too.
const mostHold = 10 * time.Millisecond

// Waking goes from a leader that has stood still to its neighbours, and comes back.
type Waking struct {
	At    time.Duration // by the leader's clock
	Heard bool          `json:",omitempty"`
}

type waking struct {
	at    time.Duration
	heard bool
}

// holdAfterStall returns for how much longer this leader should order nothing, or 0.
func (r *voting) holdAfterStall(now time.Duration) time.Duration {
	w := &r.waking
	if !r.raft.Leads() {
		return 0
	}
	if r.watch.Missed(now) {
		*w = waking{at: now}
		for voter := range r.watch.Neighbours().All() {
			r.send(voter, Packet{Note: &Note{Waking: &Waking{At: now}}})
		}
	}
	// An heir needs its neighbour's consent, and whoever has consented takes that back on hearing the leader.
	if w.at == 0 || now >= w.at+mostHold || w.heard && r.consenting(now).And(r.watch.Neighbours()).Empty() {
		w.at = 0
		return 0
	}
	return w.at + mostHold - now
}

func (r *voting) hearWaking(from int, w Waking) {
	if !w.Heard {
		r.send(from, Packet{Note: &Note{Waking: &Waking{At: w.At, Heard: true}}})
	} else if w.At == r.waking.at {
		r.waking.heard = true
	}
}
