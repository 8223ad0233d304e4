package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/replica/consensus"
)

// RunOldVoters changes the voters in fair weather, and copies every disk before each change. Then the power fails, again and again.
// The voters of some earlier set return first, and as many of their disks are old or empty as the present voters allow, whatever that set allowed.
// At least one of them has kept its note.
func RunOldVoters(rules *Rules, seed uint64, trace io.Writer) (Stats, error) {
	rng := rand.New(rand.NewPCG(seed, 19))
	w := newWorld(rules, rng, 1+rng.IntN(4), trace)
	return w.stats, w.play(w.pickSizes(), func() {
		w.weather = fairWeather
		w.allowChanges()
		w.notes = true
		w.call("open", args{Amount: accounts}, func() {})
		var pasts []yesterday
		for range 2 + w.rng.IntN(5) {
			pasts = append(pasts, w.copyDisks())
			w.changeOnce()
		}
		for range 3 {
			w.payAndWait()
			w.returnFirst(pasts[w.rng.IntN(len(pasts))])
		}
		w.audit()
		w.awaitSettled(calmLasts)
	})
}

// yesterday is an earlier set of voters, with their disks.
type yesterday struct {
	voters consensus.Set
	disks  map[*host]image
}

func (w *world) copyDisks() yesterday {
	w.payAndWait()
	p := yesterday{votersOf(w.file.Voters()), map[*host]image{}}
	w.each(func(h *host) { p.disks[h] = h.disk })
	return p
}

func (w *world) payAndWait() {
	w.call("pay", args{"1", "2", 1 + w.rng.Int64N(9)}, func() {})
	w.settle("after a payment")
}

// changeOnce mostly adds a voter, and otherwise removes one.
func (w *world) changeOnce() {
	present := slices.Collect(votersOf(w.file.Voters()).All())
	if len(present) > 2 && w.chance(.25) {
		w.insist(voters.Remove, pick(w, present...), voters.Removed)
	} else {
		newcomer := len(w.machines)
		w.insist(voters.Admit, newcomer, voters.Learner)
		w.insist(voters.Promote, newcomer, voters.Voter)
	}
	w.awaitSettled(calmLasts)
	w.runFor(100 * time.Millisecond) // for the notes
}

// insist repeats a step until its member has reached a stage.
func (w *world) insist(step voters.Step, member int, stage voters.Stage) {
	for range 100 {
		if b := w.anyHost().boot; b != nil {
			w.change(b, step, member)
		}
		if w.runUntil(300*time.Millisecond, func() bool { return member < len(w.machines) && w.file.Voter(member).Stage == stage }) {
			return
		}
	}
	w.fail("stuck", "r%d is not yet a %v", member, stage)
}

// returnFirst cuts the power, and gives the voters of a past the time to answer a payment by themselves.
func (w *world) returnFirst(p yesterday) {
	present := votersOf(w.file.Voters())
	w.each((*host).crash)
	first := slices.Collect(p.voters.All())
	noted := slices.DeleteFunc(slices.Clone(first), func(voter int) bool { return !present.Has(voter) && !w.machines[voter].notedRemoval })
	if p.voters == present || len(noted) == 0 {
		w.each((*host).start)
		return
	}
	keeper, spoilt := w.machines[pick(w, noted...)], 0
	for _, at := range w.rng.Perm(len(first)) {
		h := w.machines[first[at]]
		if h != keeper && w.chance(.7) {
			h.note, h.notedRemoval = voters.List{}, false
		}
		if present.Has(h.voter) {
			if spoilt++; 2*spoilt >= present.Len() {
				continue
			}
		}
		w.note("disk from before a change", h.voter)
		h.swapDisk(pick(w, p.disks[h], p.disks[h], p.disks[h], image{blank: true}))
	}
	for _, voter := range first {
		w.machines[voter].start()
	}
	w.call("pay", args{"1", "2", 1}, func() {})
	w.runFor(2 * time.Second)
	w.each((*host).start)
	w.settle("once all the voters are back")
	if !w.runUntil(calmLasts, func() bool {
		return !slices.ContainsFunc(slices.Collect(present.All()), func(voter int) bool {
			h := w.machines[voter]
			return h.stale || h.disk.blank || h.note.Revision != w.file.Revision
		})
	}) {
		w.fail("stuck", "an old disk has not caught up")
	}
}
