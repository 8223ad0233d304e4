package main

import "math/bits"

// This file is the model: rules 2 to 7 of trust.go and rules 11 to 13 of
// internal/proof/spec/README.md, on top of Raft. It is rules.pml again, with simplifications that can
// only help the adversary:
//
//   - Leaders and candidates are not voters, and never stop. That covers every
//     late packet, and every attestation that is counted after a leader has gone.
//     A candidate may have any log that has existed.
//   - A voter that restarts on its true disk, or on one that passes the test of
//     rule 10, can do nothing that it could not have done by staying up. So such
//     restarts are left out, except with -plain, and only a voter that moves
//     between machines is ever witnessed.
//   - An empty disk grants and acknowledges whatever an old one would. So a lost
//     disk is always empty, and is not marked blank.
//   - Whatever is committed is known to all who are in that term or a later one.

const (
	maxVoters = 9
	maxTerms  = 5
	perTerm   = 6
)

// An entry is numbered by its term and then its place in that term, so the
// greater of two last entries belongs to the more up-to-date log. A log is
// named by its last entry, and 0 is the log that all begin with.
type entry uint8

func nth(term, n uint8) entry { return entry((term-1)*perTerm + n) }
func (e entry) term() uint8   { return max(1, (uint8(e)+perTerm-1)/perTerm) }
func (e entry) set() set      { return 1 << e &^ 1 }

type set uint32 // of entries

func before(term uint8) set { return nth(term, 1).set() - 1 }
func (s set) size() int     { return bits.OnesCount32(uint32(s)) }
func (s set) last() entry   { return entry(bits.Len32(uint32(s|1)) - 1) }
func (s set) each(yield func(entry) bool) {
	for ; s != 0 && yield(entry(bits.TrailingZeros32(uint32(s)))); s &= s - 1 {
	}
}

// A world is all that is not in a voter. It only ever grows.
type world struct {
	reigns    [maxTerms + 1]reign
	campaigns [maxTerms]campaign // slot 0 is for a rival in a term, and slot t-1 for term t
	begun     uint8              // campaigns, won or not
}

type reign struct {
	led                 bool
	inherited           entry
	appended, committed uint8
}

type campaign struct {
	term uint8 // 0 for an unused slot
	log  entry
}

func (w *world) tip(term uint8) entry {
	if r := w.reigns[term]; r.appended > 0 {
		return nth(term, r.appended)
	}
	return w.reigns[term].inherited
}

func (w *world) used(term uint8) bool { return w.reigns[term].led || w.campaigns[term-1].term != 0 }

func (w *world) lastTerm() uint8 {
	t := uint8(maxTerms)
	for !w.used(t) {
		t--
	}
	return t
}

type disk struct {
	term  uint8
	voted bool
	log   entry
}

// A witness holds what its voter had saved, and 1 + its commit index when last proven.
type witness struct {
	disk
	commit uint8 // 0 if there is no witness
}

// How much a vote or an acknowledgement is worth.
const (
	nothing = iota
	asked   // rule 2: this boot was alive when the campaign began, and has yet to vote
	unproven
	proven
)

// A voter holds everything that is known about it, so that voters can be sorted.
type voter struct {
	disk
	unproven  bool
	away      bool    // it is excused in the log that all begin with
	old       bool    // its disk counts toward the minority
	claim     uint8   // the commit of the witness under which this boot began, until it is proven
	elsewhere witness // on the machine that it has left
	ballots   [maxTerms]uint8

	fresh   set // appended since this boot began, while it is old
	named   set // entries at which the latest roll names this boot
	doubted set // rolls that name a boot of this voter as unproven, while a witness could care
	about   set // excusals and readmissions of this voter, which alternate
	saved   set // acknowledged in a way that counts for rule 7
	sure    set // and as proven or witnessed
}

// facts are what follows from a world.
type facts struct {
	world
	path      [maxTerms*perTerm + 1]set // each entry with all before it
	known     [maxTerms + 1]set         // what can be known in each term to be committed
	all, open set                       // open entries are not yet committed in their own term
	spent     bool                      // the bounds allow no more entries and no more campaigns
}

func study(w world) *facts {
	f := &facts{world: w}
	for t := uint8(1); t <= maxTerms; t++ {
		r := w.reigns[t]
		f.known[t] = f.known[t-1]
		path := f.path[r.inherited]
		for n := uint8(1); n <= r.appended; n++ {
			e := nth(t, n)
			path |= e.set()
			f.path[e], f.all = path, f.all|e.set()
			if n <= r.committed {
				f.known[t] |= path
			} else {
				f.open |= e.set()
			}
		}
	}
	if f.spent = !f.mayAppend() && !f.mayCampaign(); f.spent {
		f.open &= before(f.lastTerm()) // no later leader is left to contradict the others
	}
	return f
}

func (f *facts) mayAppend() bool   { return f.all.size() < *entries }
func (f *facts) mayCampaign() bool { return int(f.begun) < *campaigns }

// violation checks that each leader holds all that was committed in its term or before.
func (f *facts) violation() string {
	for t := uint8(1); t <= maxTerms; t++ {
		if f.reigns[t].led && f.known[t]&^f.path[f.tip(t)] != 0 {
			return "a leader lacks a committed entry"
		}
	}
	return ""
}

// harmless reports that no violation could follow, even if every tally that is left completed.
func (f *facts) harmless() bool {
	lacks := func(term uint8, log entry) bool { return f.all&before(term)&^f.path[log] != 0 }
	for slot, c := range f.campaigns {
		if c.term != 0 && (slot == 0 || f.reigns[c.term].led || lacks(c.term, c.log)) {
			return false
		}
	}
	for t := uint8(2); t <= maxTerms; t++ {
		if f.reigns[t].led && lacks(t, f.reigns[t].inherited) {
			return false
		}
	}
	return f.spent
}

// A tally is the count of one campaign's votes, or of one entry's acknowledgements.
type tally struct {
	slot int   // of the campaign, or -1
	term uint8 // the last whose commits the counter may know of
	log  entry
}

// excusedIn reports whether some entries leave the voter excused.
func (v *voter) excusedIn(log set) bool { return v.away != ((v.about&log).size()%2 == 1) }

// seat is rules 12 and 13.
func (f *facts) seat(v *voter, t tally) (barred, waived bool) {
	about := v.about & f.path[t.log]
	if about == 0 {
		return v.away, v.away
	}
	excused, settled := v.excusedIn(about), about.last().set()&f.known[t.term] != 0
	barred, waived = excused || !settled, excused && settled
	switch *without {
	case "12_APPEND":
		barred = excused == settled
	case "12_COMMIT":
		barred = excused
	case "12_VOTES":
		barred = barred && t.slot < 0
	case "12_ACKS":
		barred = barred && t.slot >= 0
	case "13_COMMIT":
		waived = excused
	case "13_APPEND":
		waived = waived || !excused
	}
	return barred, waived
}

// worth is rule 11: what this boot's word is worth to one who holds this log.
func (f *facts) worth(v *voter, log entry) uint8 {
	doubtedAt := f.path[(v.doubted & f.path[log]).last()].size()
	if !v.unproven || v.claim != 0 && (doubtedAt < int(v.claim) || *without == "11_STALE") {
		return proven
	}
	return unproven
}

func (v *voter) gave(t tally) uint8 {
	switch {
	case t.slot >= 0:
		return v.ballots[t.slot]
	case v.sure&t.log.set() != 0:
		return proven
	case v.saved&t.log.set() != 0:
		return unproven
	}
	return nothing
}

// learn is rule 6. A disk stops being old once it has caught up with its own boot.
func (f *facts) learn(v voter) voter {
	final := f.path[v.log] & f.known[v.term]
	if final&v.fresh != 0 {
		v.old, v.fresh = false, 0
	}
	if final&v.named != 0 {
		v.unproven, v.claim, v.named = false, 0, 0
	}
	return v
}

// steps lists what one voter can do next, short of a fault.
func (f *facts) steps(v voter) (next []voter) {
	add := func(n voter) {
		if n = f.tidy(n); n != v {
			next = append(next, n)
		}
	}
	add(f.learn(v))
	for slot, c := range f.campaigns {
		if v.ballots[slot] == asked && c.log >= v.log { // tidy has seen to rule 5
			n := v
			n.term, n.voted, n.ballots[slot] = c.term, true, f.worth(&v, c.log)
			add(n)
		}
	}
	for t := max(v.term, 1); t <= maxTerms; t++ {
		for e := range f.path[f.tip(t)].each {
			n := v
			n.term, n.voted = t, v.voted && v.term == t
			if f.path[v.log]&e.set() == 0 {
				n.log = e
			}
			n = f.learn(n)
			for own := range (f.path[e] & f.open &^ before(t)).each {
				if !n.unproven || n.named&own.set() != 0 || n.claim != 0 && *without == "11_NAMED" {
					n.saved |= own.set()
					if f.worth(&n, own) == proven {
						n.sure |= own.set()
					}
				}
			}
			add(n)
		}
	}
	return next
}

// tidy forgets what can no longer matter.
func (f *facts) tidy(v voter) voter {
	v.saved, v.sure = v.saved&f.open, v.sure&f.open
	if f.spent && !bootsAnyTime() {
		v.old, v.fresh, v.elsewhere = false, 0, witness{}
	}
	if v.claim == 0 && v.elsewhere.commit == 0 {
		v.doubted = 0
	}
	for slot, c := range f.campaigns {
		if c.term == 0 || v.ballots[slot] == asked && (v.term > c.term || v.term == c.term && v.voted) {
			v.ballots[slot] = nothing
		}
	}
	return v
}

// bootsAnyTime reports that a rule is removed which binds what a boot says to what began after it.
func bootsAnyTime() bool { return *without == "2" || *without == "11_NAMED" }

// reboot is rules 1 and 2. What the last boot said stays on record.
func reboot(v voter) voter {
	v.unproven, v.claim, v.fresh, v.named = true, 0, 0, 0
	for slot, b := range v.ballots {
		if *without == "2" {
			v.ballots[slot] = max(b, asked)
		} else if b == asked {
			v.ballots[slot] = nothing
		}
	}
	return v
}

func wipe(v voter) voter {
	v = reboot(v)
	v.disk, v.old = disk{}, true
	return v
}

// leave starts a voter on another machine, with a true copy of its disk.
func (f *facts) leave(v voter) voter {
	v.elsewhere = witness{}
	if !v.unproven {
		v.elsewhere = witness{v.disk, uint8(f.known[maxTerms].size()) + 1}
	} else if v.claim != 0 {
		v.elsewhere = witness{v.disk, v.claim}
	}
	return reboot(v)
}

// comeBack starts it on the machine that it left, where an old witness vouches for an old disk.
func (f *facts) comeBack(v voter) voter {
	w := v.elsewhere
	v = f.leave(v)
	v.disk, v.old, v.claim = w.disk, true, w.commit
	return v
}

// hear lists what a new entry, which follows parent, may say of a voter's boot.
func (f *facts) hear(v voter, parent, e entry) []voter {
	if v.old {
		v.fresh |= e.set()
	}
	named := v
	named.named |= e.set()
	switch {
	case !v.unproven:
		return []voter{v}
	case v.elsewhere.commit == 0 || v.named&parent.set() != 0 || f.worth(&v, parent) == proven:
		return []voter{named}
	}
	named.doubted |= e.set()
	return []voter{v, named}
}
