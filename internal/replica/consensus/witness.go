package consensus

// Witness is what a voter keeps of its last save in its machine's memory (rule 10).
// The zero Witness is void.
type Witness struct {
	Term, Vote uint64
	Last       Position // of the log
	Commit     Position // the last that the voter knew to be committed while it was proven
}

// passes reports whether a disk is not behind the witness. It may be ahead, after a crash just before the witness was written.
func (w Witness) passes(hard HardState, last Position) bool {
	keptVote := hard.Term > w.Term || hard.Term == w.Term && (w.Vote == 0 || hard.Vote == w.Vote)
	return keptVote && !last.before(w.Last)
}

// consultWitness runs at the start of a boot.
func (n *Node) consultWitness() {
	w := n.cfg.Saved.Witness
	if w == nil || *w == (Witness{}) {
		return
	}
	if n.Standing() != Blank && w.passes(n.hard, n.log.position(n.log.last)) {
		n.peers[n.cfg.Self].Claim = w.Commit
		n.cfg.Log.Info("this disk has forgotten nothing since this machine last ran the replica")
	} else {
		n.cfg.Log.Warn("this disk holds less than when this machine last ran the replica, so it counts for nothing until it has caught up")
	}
	// Every promise waits behind this write, which brings the witness up to date, or voids it.
	n.save(Write{})
}

// witness returns what the witness must hold once all the writes so far are synced.
func (n *Node) witness() *Witness {
	commit := n.peers[n.cfg.Self].Claim
	if n.proving {
		commit = n.log.position(n.hard.Commit)
	}
	if commit.Index == 0 {
		return &Witness{}
	}
	return &Witness{Term: n.hard.Term, Vote: n.hard.Vote, Last: n.log.position(n.log.last), Commit: commit}
}

// Witnessed reports whether this voter's next boot on this machine would count as proven.
func (n *Node) Witnessed() bool {
	return n.cfg.Saved.Witness != nil && n.Quorum().remembers(n.cfg.Self, Voice{Claim: n.witness().Commit})
}
