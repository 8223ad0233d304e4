package consensus

// An operator's override can be wrong, and then the cluster goes on without answers
// that it had given. So each begins a new history (founding.go).
//
//  1. A term's high bits are its era, and each history has an era of its own. A term
//     and an index therefore name one batch in all histories, as Raft assumes.
//  2. A leader's messages say how much of the earlier histories its own has kept.
//  3. A replica follows a leader of another history only if that has kept all that
//     the replica knows to be final. Otherwise it parts from the cluster: it changes
//     nothing more on its disk, and sends nothing.
//  4. A proven majority ignores a voter of another history whose era is higher. That
//     voter parts, since a later override has left its history behind. If it has known no leader
//     of that era, it forgets the era instead, and begins a new boot as if on an old disk.
//     While it has a leader, or has just had one, it also ignores a vouched voter of its own history, whose override has come to nothing.
//     A proven voter whose era was drawn for a vouch passes for vouched there, until the era has a batch.
//     A founder keeps a note of an era that it gives up, since another voter may bring that back (vain.go).
//     A majority never takes an era from a learner.
//  5. After a power cut nobody is proven. So while its own history may have a majority, a voter
//     also takes no campaign, no term and no lead from a rival: a higher history that did not come after
//     its own, and whose leader would make it part. A blank voter cannot tell which is the rival,
//     so it takes an era only from a leader, from a candidate that a quorum has let stand, or if a majority has it.
//  6. Should two histories draw the same era all the same, they are twins (twins.go). A voter takes
//     nothing from a twin of its history, and parts if a majority of the voters follows one.
//
// journal/histories.md has the designs that were rejected.

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// From its high end, a term holds a count of overrides, random bits that tell apart
// two overrides that did not know of each other, a doubt bit, and a count of elections.
const (
	electionBits = 30
	randomBits   = 21
	// doubtBit marks an era that began on a disk that may have lost synced writes, or by ending an excusal.
	doubtBit = 1

	// outcastTicks is how long a voter must hear a majority in a lower era before it parts.
	outcastTicks = 100
)

// Era is the part of a term that names its history. A new cluster's is 0, unless it is Bootstrapped.
type Era uint64

// EraOf returns the era of a term.
func EraOf(term uint64) Era { return Era(term >> electionBits) }

// Elections returns a term without its era, which is how people know it.
func Elections(term uint64) uint64 { return term & (1<<electionBits - 1) }

func (e Era) firstTerm() uint64 { return uint64(e) << electionBits }

// Bootstrapped places a cluster's first state in an era that follows from a nonce. So a cluster
// that is given its first state twice has two histories, whose disks do not mix.
func (m SnapshotMeta) Bootstrapped(nonce uint64) (SnapshotMeta, History) {
	h := History{Began: Era(0).above(nonce, false).firstTerm() + 1}.marked(nonce)
	m.Position, m.Decided, m.History = Position{h.Began, 1}, h.Began, h.Pack()
	return m, h
}

// last reports whether a term has no room to count another override.
func (e Era) last() bool { return e>>(randomBits+1) == EraOf(math.MaxUint64)>>(randomBits+1) }

// next draws an era above e, which must not be the last.
func (e Era) next(random *rand.Rand, doubted bool) Era { return e.above(random.Uint64(), doubted) }

func (e Era) above(random uint64, doubted bool) Era {
	next := ((e>>(randomBits+1)+1)<<randomBits | Era(random%(1<<randomBits))) << 1
	if doubted {
		next |= doubtBit
	}
	return next
}

// History says which history a log belongs to, and what that has kept of earlier ones.
// The zero History is a new cluster's.
type History struct {
	// Began is the term of the leader that drew it up.
	Began uint64 `json:"began"`
	Kept  []Span `json:"kept"`
	// Marks are those of all the eras that the replica has heard of.
	Marks []Mark `json:"marks,omitempty"`
}

// Span is the batches of the terms from FirstTerm to Last.Term, as far as Last.Index.
type Span struct {
	FirstTerm uint64   `json:"first_term"`
	Last      Position `json:"last"`
}

// Keeps reports whether the history holds a batch. A batch that was never final,
// and that its own history has replaced, may pass for held.
func (h History) Keeps(p Position) bool {
	return p.Index == 0 || EraOf(p.Term) == EraOf(h.Began) || slices.ContainsFunc(h.Kept, func(s Span) bool {
		return s.FirstTerm <= p.Term && p.Term <= s.Last.Term && p.Index <= s.Last.Index
	})
}

// follows reports whether the history came after another, by way of any others.
func (h History) follows(other History) bool {
	return h.restsOn(EraOf(other.Began)) && EraOf(h.Began) != EraOf(other.Began)
}

// doubtedSince reports whether an override after the given term accepted a disk in doubt.
func (h History) doubtedSince(term uint64) bool {
	doubted := func(t uint64) bool { return EraOf(t) > EraOf(term) && EraOf(t)&doubtBit != 0 }
	return doubted(h.Began) || slices.ContainsFunc(h.Kept, func(s Span) bool { return doubted(s.FirstTerm) })
}

// branch returns the history that a leader begins in the given term, from a log that is final up to commit.
func (h History) branch(term uint64, l *log, commit uint64) History {
	final := l.position(commit)
	era := EraOf(final.Term)
	kept := slices.DeleteFunc(slices.Clone(h.Kept), func(s Span) bool { return EraOf(s.FirstTerm) >= era })
	kept = append(kept, Span{era.firstTerm(), final})
	for i := 1; i < len(l.terms); i++ { // the last term is the leader's own
		if last := (Position{l.terms[i-1].Term, l.terms[i].Index - 1}); last.Index > commit {
			kept = append(kept, Span{last.Term, last})
		}
	}
	return History{term, kept, h.Marks}
}

// Append appends the history's encoding to b. A mark takes the form of a span that ends in term 0, and so keeps nothing.
func (h History) Append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, h.Began), uint64(len(h.Kept)+len(h.Marks)))
	for _, s := range h.Kept {
		b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, s.FirstTerm), s.Last.Term), s.Last.Index)
	}
	for _, m := range h.Marks {
		b = binary.AppendUvarint(append(binary.AppendUvarint(b, uint64(m.Era)), 0), m.Nonce)
	}
	return b
}

// ParseHistory takes what Append wrote off the front of b.
func ParseHistory(b []byte) (h History, rest []byte, ok bool) {
	ok = true
	number := func() uint64 {
		v, n := binary.Uvarint(b)
		b, ok = b[max(n, 0):], ok && n > 0
		return v
	}
	h.Began = number()
	for count := number(); count > 0 && ok; count-- {
		if s := (Span{number(), Position{number(), number()}}); s.FirstTerm > 0 && s.Last.Term == 0 {
			h.Marks = append(h.Marks, Mark{Era(s.FirstTerm), s.Last.Index})
		} else {
			h.Kept = append(h.Kept, s)
		}
	}
	return h, b, ok
}

// PackedHistory is a History as text, which can be compared. A new cluster's is empty.
type PackedHistory string

// Pack returns the history as text.
func (h History) Pack() PackedHistory {
	if h.Began == 0 && h.Marks == nil {
		return ""
	}
	return PackedHistory(hex.EncodeToString(h.Append(nil)))
}

// Unpack takes malformed text for a new cluster's history, which claims nothing.
func (p PackedHistory) Unpack() History {
	encoded, _ := hex.DecodeString(string(p))
	if h, _, ok := ParseHistory(encoded); ok {
		return h
	}
	return History{}
}

// lineage is a replica's place among the histories.
type lineage struct {
	history History
	writer  History // that of the snapshot on the disk
	parted  *History
	outcast int // ticks; see checkOutcast
	twins   Set // the voters whose last packets came from a twin
}

// History returns the history that this replica follows.
func (l *lineage) History() History { return l.history }

// Parted returns the cluster's history, if this replica cannot follow it. Its owner must then stop driving it.
func (l *lineage) Parted() *History { return l.parted }

// join is rule 3, given the batches that must have been kept.
func (l *lineage) join(h History, needed ...Position) bool {
	if Twins(l.history, h) || slices.ContainsFunc(needed, func(p Position) bool { return !h.Keeps(p) }) {
		l.parted = &h
		return false
	}
	h.Marks = l.history.with(h.Marks...).Marks
	l.history = h
	return true
}

// admits stands before the filter, and applies rules 3 to 5.
func (n *Node) admits(p Packet) bool {
	term, era := p.Raft.GetTerm(), EraOf(n.hard.Term)
	switch {
	case n.parted != nil:
		return false
	case n.Standing() == Blank && EraOf(term) > era && p.Raft.GetType() == raftpb.MsgPreVoteResp && !n.hearsMajorityIn(EraOf(term)):
		return false
	case p.History.Began == n.history.Began && (n.longVacant() || !p.Standing.onOperatorsWord()):
		return true
	case EraOf(term) > era && n.provenMajorityIn(era):
		return false
	case p.History.Began == n.history.Began:
		return true
	case !fromLeader(p.Raft):
		return !n.Shuns(p.From)
	case term < n.hard.Term:
		return true
	case n.Shuns(p.From):
		return false
	}
	needed := []Position{n.lastFinal()}
	// An answer leaves before its batch is known to be final, so the log's end may have been answered too.
	// After a true word it was not, and gives way. But a disk in doubt is likely to have lost just that end.
	if last := n.log.position(n.log.last); p.History.doubtedSince(last.Term) {
		needed = append(needed, last)
	}
	if !n.join(p.History, needed...) {
		return false
	}
	n.dropEnd()
	n.save(Write{History: new(n.history)})
	return true
}

// hearsMajorityIn reports whether most voters have lately been heard with a term of an era, whatever their standing.
func (n *Node) hearsMajorityIn(era Era) bool {
	heard := 0
	for id := range n.Voters().All() {
		if id != n.cfg.Self && n.lately(id).Standing != Absent && EraOf(n.peers[id].term) == era {
			heard++
		}
	}
	return heard >= n.Voters().Majority()
}

// longVacant reports whether this voter has been without a leader for longer than a hand-over or an election takes.
func (n *Node) longVacant() bool {
	return n.leader == 0 && (n.ledAt == 0 || n.ticks-n.ledAt > leaseTicks+n.slack+n.saving)
}

// Shuns is rule 5. It reports whether this voter ignores another's part in elections.
// One that an operator has vouched for does not, since an override goes to the longest log within reach.
func (n *Node) Shuns(voter int) bool {
	p := &n.peers[voter]
	higher := EraOf(p.term) > EraOf(n.hard.Term) || EraOf(p.history.Began) > EraOf(n.history.Began)
	if !higher || n.Standing().onOperatorsWord() {
		return false
	}
	return p.history.Began != n.history.Began && !p.history.follows(n.history) && !p.history.Keeps(n.lastFinal()) && n.mayHaveMajority()
}

// mayHaveMajority reports whether most of the voters follow this one's history, or are silent.
func (n *Node) mayHaveMajority() bool {
	count := 0
	for id := range n.Voters().All() {
		if id == n.cfg.Self || n.lately(id).Standing == Absent || EraOf(n.peers[id].history.Began) == EraOf(n.history.Began) {
			count++
		}
	}
	return count >= n.Voters().Majority()
}

// Meet is rule 3 for a voter to which no leader speaks, since the cluster does not count it as a member.
// It takes the history of a voter that serves.
func (n *Node) Meet(packed PackedHistory) {
	h := packed.Unpack()
	contradicts := Twins(n.history, h) || !h.Keeps(n.lastFinal()) && !n.history.follows(h)
	if n.parted == nil && contradicts && !n.provenMajorityIn(EraOf(n.hard.Term)) {
		n.parted = &h
	}
}

// dropEnd tells of the batches that the history has not kept, before the leader replaces them.
func (n *Node) dropEnd() {
	for index := n.hard.Commit + 1; index <= n.log.last; index++ {
		if !n.history.Keeps(n.log.position(index)) {
			n.cfg.Dropped(n.log.batches(index, index+1, 0)[0])
		}
	}
}

// lastFinal returns the last batch that this voter knows to be final.
func (n *Node) lastFinal() Position {
	return latest(n.log.position(n.hard.Commit), n.snapshot.Position, n.cfg.Released())
}

func latest(positions ...Position) Position {
	return slices.MaxFunc(positions, func(a, b Position) int { return cmp.Compare(a.Index, b.Index) })
}

// checkKept takes a batch that this replica has learned to be final other than from its log. A copy of a
// snapshot, or an attestation, may have been on its way since before the replica changed its history.
func (l *lineage) checkKept(p Position) bool {
	return EraOf(p.Term) > EraOf(l.history.Began) || l.join(l.history, p)
}

// setWriter takes the snapshot's marks too, since the log may have been lost with its own.
func (l *lineage) setWriter(packed PackedHistory) {
	l.writer = packed.Unpack()
	l.history = l.history.with(l.writer.Marks...)
}

// checkWriter parts if the snapshot comes from a twin, or from a higher history which lacks the log's last final batch. That log would
// otherwise be replayed on it. Such a snapshot may only be ahead of the log, or be a rival's, so this runs as the log grows.
func (l *lineage) checkWriter(final Position) {
	if Twins(l.history, l.writer) || EraOf(l.writer.Began) > EraOf(l.history.Began) && !l.writer.Keeps(final) {
		l.parted = new(l.writer)
	}
}

func fromLeader(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgApp || m.GetType() == raftpb.MsgHeartbeat || m.GetType() == raftpb.MsgSnap
}

// provenMajorityIn reports whether a majority of the voters has lately been proven, with terms of the given era.
func (n *Node) provenMajorityIn(era Era) bool {
	count := 0
	for id := range n.Voters().All() {
		p := n.peers[id]
		if id == n.cfg.Self {
			p.term, p.heardAt = n.hard.Term, n.ticks
		}
		if p.Standing == Proven && EraOf(p.term) == era && n.ticks-p.heardAt <= leaseTicks+n.slack {
			count++
		}
	}
	return count >= n.Voters().Majority()
}

// checkOutcast is the second half of rule 4.
func (n *Node) checkOutcast() {
	era := EraOf(n.hard.Term)
	voters := make([]peer, 0, 8) // a learner's word on the term and the history is not taken
	for id := range n.Voters().All() {
		if id != n.cfg.Self {
			voters = append(voters, n.peers[id])
		}
	}
	at := slices.IndexFunc(voters, func(p peer) bool {
		ignored := p.history.Began != n.history.Began || n.Standing().onOperatorsWord() || n.vouchedInVain() || n.learning()
		return ignored && EraOf(p.term) < era && n.provenMajorityIn(EraOf(p.term))
	})
	// Nobody can have ignored an era that its founder has yet to save: see spreadsEra.
	if at < 0 || n.foundedInVain() && len(n.writes) > 0 {
		n.outcast = 0
		return
	}
	theirs := voters[at]
	for _, p := range voters { // the first may be a laggard
		if EraOf(p.term) == EraOf(theirs.term) {
			theirs.term = max(theirs.term, p.term)
		}
	}
	switch n.outcast++; {
	case n.outcast <= outcastTicks:
	case max(n.history.Began, n.log.position(n.log.last).Term, n.snapshot.Term, n.snapshot.Decided) > theirs.term:
		n.parted = &theirs.history
	case n.vouchedInVain() && !n.servesWithout(theirs.term) && n.outcast <= yieldTicks+n.saving:
		// That majority may include an excused voter, and need the override.
	case len(n.writes) == 0:
		n.startOver(theirs.term)
	}
}

// startOver goes back to a lower term. That forgets promises, as an old disk does, so it takes a new boot with a void witness.
func (n *Node) startOver(term uint64) {
	n.cfg.Log.Warn("giving up an override that came to nothing, since a majority serves without it")
	n.noteGivingUp()
	cfg, snapshot := n.cfg, n.snapshot
	cfg.Boot, cfg.ReadLog = cfg.Rand.Uint64()|1, n.log.cached
	cfg.Saved = Saved{
		HardState: HardState{Term: term, Commit: n.hard.Commit}, Blank: cfg.Saved.Blank && n.Standing() != Proven, Doubt: n.Doubt(),
		History: n.history.withNotes(n.vain.notes), Rolls: n.rolls.pack(), Base: n.log.base, Terms: n.log.terms, Last: n.log.last, LeftWitness: n.LeftWitness(),
	}
	if n.cfg.Saved.Witness != nil {
		cfg.Saved.Witness = &Witness{}
	}
	*n = *New(cfg)
	n.SetSnapshot(snapshot)
	n.save(Write{History: new(n.history)})
}

// Meet takes the history of a replica that offers to feed this observer, from a voter that
// serves. It reports whether the observer may take batches from it.
func (f *Follower) Meet(h History) bool {
	differs := Twins(f.history, h) || h.Began != f.history.Began && !f.history.follows(h)
	if f.parted == nil && differs && f.join(h, f.log.position(f.log.last)) {
		f.save(Write{History: new(f.history)})
	}
	return f.parted == nil && h.Began == f.history.Began
}
