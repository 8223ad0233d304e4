package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica/consensus"
)

// changes is what a run keeps once its voters may change. The world's file then lists every member that there has been.
type changes struct {
	founders    cluster.File
	memberships []consensus.Set // all that an operator has asked for
	// notes has the voters note their lists outside their disks, and shake hands before their first packet.
	// Without it, every folder of credentials is read-only, and a packet may overtake a handshake.
	notes bool
}

// RunChanges is Run with an operator who keeps adding and removing voters, heedless of the storm.
// Disks go old as far as rule 16 allows, and a removed voter may return on one that knows nothing of its removal.
func RunChanges(rules *Rules, seed uint64, trace io.Writer) (Stats, error) {
	return runChanges(rules, seed, trace, false)
}

// RunChangesWithNotes is the same, with voters that note their lists outside their disks. No note may keep them from serving.
func RunChangesWithNotes(rules *Rules, seed uint64, trace io.Writer) (Stats, error) {
	return runChanges(rules, seed, trace, true)
}

func runChanges(rules *Rules, seed uint64, trace io.Writer, notes bool) (Stats, error) {
	rng := rand.New(rand.NewPCG(seed, 2))
	least := 1 + rng.IntN(5)
	w := newWorld(rules, rng, least+rng.IntN(3), trace)
	sizes := w.pickSizes()
	sizes.Away = pick(w, 0, 300*time.Millisecond)
	return w.stats, w.play(sizes, func() {
		w.weather = fairWeather
		w.allowChanges()
		w.notes = notes
		w.brewStorm()
		w.spares = pick(w, 0, .5)
		w.keepStriking(pick(w, 30*time.Millisecond, 200*time.Millisecond), func() { w.changeAtRandom(least, least+2) })
		w.startClients()
		w.runFor(stormLasts)
		w.endStorm()
		w.audit()
		w.awaitSettled(calmLasts)
	})
}

// fixedVoters is false once they may change. The faults whose budgets assume one membership then stay away:
// wrong clocks, wrong results, old hosts and damaged snapshots.
func (w *world) fixedVoters() bool { return w.memberships == nil }

// allowChanges plays the transport's part in telling who the voters are, from now on.
func (w *world) allowChanges() {
	if !w.fixedVoters() {
		return
	}
	w.founders, w.memberships = w.file, []consensus.Set{votersOf(w.file.Voters())}
	w.settle("before the first change of voters")
	w.every(20*time.Millisecond, func() {
		w.each(w.shakeHands)
		w.each(w.followFile)
		for _, o := range w.observers {
			w.each(func(h *host) { w.sight(h, o) })
		}
	})
}

// shakeHands has a host call another that it can reach, if it knows where that is. One that serves calls removed voters too.
func (w *world) shakeHands(h *host) {
	other := w.anyHost()
	if h.boot != nil && other.boot != nil && h != other && !w.isCut(h.voter, other.voter) && !w.isCut(other.voter, h.voter) {
		w.shakeHandsWith(h, other)
	}
}

// greet reports whether a packet may pass from one boot to another. If they have yet to shake hands, it begins that.
func (w *world) greet(from, to *host) bool {
	caller, called := from.boot, to.boot
	if !w.notes || slices.Contains(caller.greeted, called) {
		return true
	}
	if called != nil && !w.isCut(from.voter, to.voter) {
		w.shakeHandsWith(from, to)
		called.on(0, func() { caller.on(0, func() { caller.greeted = append(caller.greeted, called) }) })
	}
	return false
}

func (w *world) shakeHandsWith(h, other *host) {
	caller, called := h.boot, other.boot
	greeting, verdict := caller.replica.Book.Word(), called.replica.Book.Word()
	if h.knows(other.voter) || greeting.Serves != nil && caller.replica.File.Removed(other.who.Name) {
		called.replica.Book.Observers.Hear(caller.replica.Book.Observers.All())
		called.on(0, func() { called.replica.Book.Hear(h.who.Name, cluster.Word{Voters: greeting.Voters}) })
		caller.on(0, func() { caller.replica.Book.Hear(other.who.Name, verdict) })
	}
}

// sight has the voter that feeds an observer note its address, and one that has it call there once the founders have gone.
func (w *world) sight(h, observer *host) {
	if h.boot == nil || observer.boot == nil || w.isCut(h.voter, observer.home) || w.isCut(observer.home, h.voter) {
		return
	}
	book, called, name := h.boot.replica.Book, observer.boot, observer.who.Name
	if line := called.replica.Status().FedBy; len(line) > 0 && line[0] == h.who.Name {
		book.Observers.See(name, name+":2")
	}
	if word := book.Word(); word.Serves != nil && book.Own().FoundersGone() && book.Observers.All()[name] != "" {
		called.on(0, func() { called.replica.Book.Hear(h.who.Name, cluster.Word{Voters: word.Voters}) })
	}
}

// knows reports whether a running host takes a voter for a member.
func (h *host) knows(voter int) bool {
	if h.w.fixedVoters() {
		return true
	}
	f := h.boot.replica.Book.File()
	return voter <= len(f.Replicas) && f.Voter(voter).Stage != voters.Removed
}

// followFile saves what a host knows of the voters, and stops it if it was removed. It starts the newcomers that it is the first to know of.
func (w *world) followFile(h *host) {
	if h.boot == nil {
		return
	}
	list := h.boot.replica.File.Voters()
	h.disk.voters, h.disk.orders = list, h.boot.replica.File.Orders
	if w.notes && !h.readOnly {
		h.note = list
		h.note.Orders = h.disk.orders
	}
	if h.boot.replica.Removed() {
		w.note("stopped, being removed", h.voter)
		h.disk.removed, h.notedRemoval = true, w.notes && !h.readOnly
		h.stop()
		w.hangUp(h)
	}
	for w.file = w.file.Following(list); len(w.machines) <= len(w.file.Replicas); {
		voter := len(w.machines)
		blank := image{blank: true}
		joined := &host{w: w, voter: voter, home: voter, who: w.file.Voter(voter), told: w.file.Voters(), disk: blank, images: []image{blank}, sizes: h.sizes}
		w.machines, w.cut, w.byName[joined.who.Name] = append(w.machines, joined), append(w.cut, w.cut[0]), joined
		w.note("newcomer", voter)
		joined.start()
	}
}

// ownFile returns the cluster file that a host starts with.
func (h *host) ownFile() cluster.File {
	if h.w.fixedVoters() {
		return h.w.file
	}
	f := h.w.founders.Following(h.told).Following(h.disk.voters)
	if f.Orders = h.disk.orders; h.note.Changes > 0 && h.note.After(f.Revision) {
		f = f.Following(h.note)
		f.Orders = h.note.Orders
	}
	return f
}

func votersOf(l voters.List) (set consensus.Set) {
	for i, m := range l.Members {
		if m.Stage.Votes() {
			set = set.With(i + 1)
		}
	}
	return set
}

// withinRule16 reports whether one more disk, if next is not nil, may lose something. Half of every membership
// may have, but fewer than half may be blank, or the cluster would rightly wait for an operator.
func (w *world) withinRule16(next *host, memberships ...consensus.Set) bool {
	return !slices.ContainsFunc(memberships, func(members consensus.Set) bool {
		old, blank := 0, 0
		for voter := range members.All() {
			if h := w.machines[voter]; h == next || h.disk.blank {
				blank++
			} else if h.stale {
				old++
			}
		}
		return 2*(old+blank) > members.Len() || 2*blank >= members.Len()
	})
}

// listAt returns the voters as a host has released them.
func listAt(b *boot) voters.List {
	if c := b.replica.Catalog(); c != nil && c.Voters.Changes > 0 {
		return c.Voters
	}
	return b.replica.File.FirstVoters()
}

// change gives one replica one step, once. It reports whether that would change anything.
func (w *world) change(b *boot, step voters.Step, voter int) bool {
	name, list := fmt.Sprint("r", voter), listAt(b)
	member := voters.Member{Name: name, Site: siteOf(voter), Client: name + ":1", Peer: name + ":2"}
	next, err := list.Apply(voters.Change{Step: step, Member: member, Force: true})
	if err != nil || next.Changes == list.Changes || step != voters.Admit && (voter >= len(w.machines) || !w.withinRule16(nil, votersOf(next))) {
		return false
	}
	if !slices.Contains(w.memberships, votersOf(next)) {
		w.memberships = append(w.memberships, votersOf(next))
	}
	if step != voters.Admit {
		next = next.Ordered(voters.Order{Step: step, Name: name, Era: b.replica.File.Era})
	}
	cmd := command.Command{Body: command.SetVoters{Voters: next}}
	b.on(0, func() {
		b.replica.Submit(cmd.Append(nil), func(r machine.Receipt, err error) {
			if err == nil && r.Outcome == machine.OK {
				w.note(string(step), name)
			}
		})
	})
	return true
}

func (w *world) changeAtRandom(least, most int) {
	b := w.anyHost().boot
	if b == nil {
		return
	}
	list := listAt(b)
	count := len(list.Voting())
	learner := 1 + slices.IndexFunc(list.Members, func(m voters.Member) bool { return m.Stage == voters.Learner })
	switch m, unsettled := list.Unsettled(); {
	case m.Stage == voters.Promoting && w.chance(.05):
		w.change(b, voters.Remove, unsettled)
	case learner == 0 && len(list.Members) < 12:
		w.change(b, voters.Admit, len(list.Members)+1)
	case learner != 0 && count < most && (count <= least || w.chance(.5)):
		w.change(b, voters.Promote, learner)
	case count > least:
		w.change(b, voters.Remove, w.victim().voter)
	}
}

// awaitSettled requires that every host which runs has the same list, with no change under way, and counts by it.
func (w *world) awaitSettled(limit time.Duration) {
	var waiting string
	if !w.runUntil(limit, func() bool {
		list := w.file.Voters()
		m, _ := list.Unsettled()
		waiting = m.Name
		w.each(func(h *host) {
			if h.boot == nil {
				return
			}
			rolls := h.disk.rolls
			if h.boot.replica.File.Revision != list.Revision || len(rolls) == 0 || rolls[len(rolls)-1].Unpack(w.file.Founders()).Voters() != votersOf(list) {
				waiting = h.who.Name
			}
		})
		return waiting == ""
	}) {
		w.fail("stuck", "the change of voters has not ended for %s", waiting)
	}
}
