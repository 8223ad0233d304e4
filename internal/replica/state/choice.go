package state

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/rulebook/internal/replica/attest"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/members"
)

// lapseTicks is how long an order outlasts those that it needs.
const lapseTicks = int(5 * time.Second / consensus.TickInterval)

// Choice carries out an operator's order to make one voter's results the cluster's. No majority has
// attested those, so they must neither pass for final too soon, nor replace results that have become so.
//
//  1. The order names the boots that were in reach. Each of them heeds it: it gives and counts no attestations.
//     A boot that has ceased to heed an order never heeds it again, and counts only attestations that were made since.
//  2. Once all have heeded it at one moment, and none had released more by then, the chosen voter saves its state beside its snapshot.
//  3. A voter copies that state only while it heeds the order, and keeps it beside its own snapshot too.
//  4. A voter that holds such a state attests nothing, in any boot. It lets go of that once it has a final state that reaches as far.
//     So holders that were too few cannot become a majority as voters are removed, since that takes the attestation of one.
//  5. Once a majority holds it, no other results can find a majority. So it is final, and becomes their snapshot.
//
// Until then nothing loads it, shows it, or gives it to a reader. If the order lapses, those who do not hold the state
// may still agree among themselves. Otherwise the operator gives another order, whose state replaces this one.
type Choice struct {
	cfg    *Config
	keeper *Keeper

	held     consensus.SnapshotMeta // the chosen state on the disk, or zero
	adopting bool                   // that is becoming the snapshot
	retryAt  int                    // tick

	heeds     uint64   // an order, or 0
	heeded    []uint64 // all so far
	giver     int      // the voter that has that order, unless it is this one
	lapsing   int      // ticks
	freshness freshness

	order *order // if this voter is the chosen one
}

// order is what only the chosen voter knows.
type order struct {
	named    consensus.Set // those that it waits for, and this voter
	boots    []uint64      // of the others
	released uint64        // the furthest batch that any was known to have released
	heededAt time.Duration // when all had first said that they heed it. One may have ceased before the last began, so each must say so again
	cleared  bool          // by rule 2
	saved    attest.Attestation
}

// Chosen reports whether an operator chose this replica's results, and the others have yet to follow.
func (c *Choice) Chosen() bool { return c.order != nil }

// Heeds reports whether rule 1 keeps this replica from counting attestations.
func (c *Choice) Heeds() bool { return c.heeds != 0 }

// Abstains reports whether rule 1 or 4 keeps it from giving any.
func (c *Choice) Abstains() bool { return c.Heeds() || c.bound() }

func (c *Choice) bound() bool { return c.held.Index != 0 }

// outgrown reports whether this replica has released as much as the state that it holds.
func (c *Choice) outgrown() bool {
	return c.keeper.Live() && c.cfg.Applier.Base().Index >= c.held.Index
}

// Report returns its part of this replica's.
func (c *Choice) Report() *members.Choice {
	r := &members.Choice{Heeds: c.heeds, Holds: c.held.Order, Adopted: c.keeper.Snapshots.onDisk.Order}
	if c.Heeds() && c.heeds != r.Holds {
		r.Holds = 0 // it may be replaced at any moment
	}
	if c.Chosen() {
		r.Boots = c.order.boots
	}
	return r
}

// Give takes the order, under a number that no other has. A learner can only have answered, and decides nothing.
// So with acceptLoss it is asked to heed the order, but is neither awaited nor believed.
func (c *Choice) Give(number uint64, acceptLoss bool) error {
	roster := c.cfg.Roster
	if !roster.VotesHere() {
		return fmt.Errorf("replica %s is a learner, and has no say: name a voter", c.cfg.Name)
	}
	o := &order{named: consensus.SetOf(roster.Self())}
	for member, p := range roster.Everyone() {
		if p.Report == nil {
			continue
		}
		asked := roster.Reachable(member) && p.Report.Choice != nil
		if asked {
			o.boots = append(o.boots, p.Boot())
		}
		if acceptLoss && !roster.Votes(member) {
			continue
		}
		if o.released = max(o.released, p.Report.Released, p.Report.Offered); asked {
			o.named = o.named.With(member)
		}
	}
	if !c.cfg.Others.Majority(o.named) {
		return errors.New("nothing was changed, since a majority of the voters must be in reach. Start more of them")
	}
	c.cfg.Loop.Log.Warn("an operator chose this replica's results")
	if k := c.keeper; k.phase == Halted {
		k.phase, k.halt = Empty, ""
	}
	c.heed(number, 0)
	c.order, c.keeper.Forks.pastFork = o, 0
	return nil
}

func (c *Choice) heed(number uint64, giver int) {
	c.heeds, c.heeded, c.giver, c.lapsing = number, append(c.heeded, number), giver, 0
	if c.keeper.Live() {
		c.cfg.Applier.VoidAttestations()
	}
}

// withdraw ends this voter's own order, if it has one. It heeds that until its disk is at rest.
func (c *Choice) withdraw(why string) {
	if c.Chosen() {
		c.order = nil
		c.cfg.Loop.Log.Error("the operator's choice has lapsed; run `rulebook resolve` again if the cluster does not serve", "why", why)
	}
}

// tick takes whether the replica serves.
func (c *Choice) tick(serving bool) {
	switch {
	case c.Chosen():
		c.pursue()
	case c.Heeds():
		if c.lapsing++; c.stands() && c.cfg.Roster.Reachable(c.giver) {
			c.lapsing = 0
		}
		// A copy that is under way may yet bind it.
		if s := c.keeper.Snapshots; (!c.stands() || c.lapsing > lapseTicks || s.onDisk.Order == c.heeds) && !s.copying {
			c.cease()
		}
	case !serving && !c.adopting:
		for voter, p := range c.cfg.Roster.InReach() {
			if r := p.Report.Choice; r != nil && slices.Contains(r.Boots, c.cfg.Roster.Boot()) && !slices.Contains(c.heeded, r.Heeds) {
				c.heed(r.Heeds, voter)
				return
			}
		}
	}
}

// stands reports whether the voter whose order this replica heeds still had it, when it was last heard.
func (c *Choice) stands() bool {
	r := c.cfg.Roster.Peer(c.giver).Report
	return r != nil && r.Chosen && r.Choice != nil && r.Choice.Heeds == c.heeds
}

// pursue is the chosen voter's tick.
func (c *Choice) pursue() {
	o, s, roster := c.order, c.keeper.Snapshots, c.cfg.Roster
	following, furthest := consensus.SetOf(roster.Self()), uint64(0)
	for member, p := range roster.Following() {
		if r := p.Report; o.named.Has(member) && c.heededIn(r) {
			following, furthest = following.With(member), max(furthest, r.Released, r.Offered, r.Snapshot)
		}
	}
	all := following.And(o.named) == o.named
	if all && o.heededAt == 0 {
		o.heededAt = c.cfg.Loop.Elapsed()
		return
	}
	if c.lapsing++; all || o.cleared && c.cfg.Others.Majority(following) {
		c.lapsing = 0
	}
	switch {
	case c.lapsing > lapseTicks:
		c.withdraw("replicas that it needs are out of reach, have restarted, or serve")
	case s.copying || !c.keeper.Live() || !c.inNewHistory(c.cfg.Applier.Head().Position):
	case o.saved.Index != 0 && c.cfg.Disk.Chosen().Order != c.heeds:
		c.withdraw("the chosen state could not be saved, or proved damaged")
	case o.cleared:
		s.due = s.due || o.saved.Index == 0 && (s.held == nil || !c.inNewHistory(s.held.Position))
	case all && furthest > max(o.released, c.cfg.Applier.Shown().Index):
		c.withdraw("a majority has agreed on more results meanwhile")
	default:
		o.cleared = all
	}
}

// heededIn reports whether a report says that its sender is bound by this voter's order, and is late enough for rule 2.
func (c *Choice) heededIn(r *members.Report) bool {
	if r.Choice == nil || c.order.heededAt != 0 && !r.Follows(c.order.heededAt) {
		return false
	}
	return r.Choice.Heeds == c.heeds || r.Choice.Holds == c.heeds
}

// inNewHistory reports whether a batch follows all the seals from before the order, any of which may prove the chosen results wrong.
func (c *Choice) inNewHistory(p consensus.Position) bool {
	return consensus.EraOf(p.Term) == consensus.EraOf(c.cfg.Log.Term())
}

// claim reports whether the state at a committed batch is the one to save by rule 2, and if so marks it.
func (c *Choice) claim(meta *consensus.SnapshotMeta) bool {
	o := c.order
	if o == nil || !o.cleared || o.saved.Index != 0 || !c.inNewHistory(meta.Position) {
		return false
	}
	o.saved, _ = c.cfg.Applier.Tally().Own(meta.Index)
	meta.Order, meta.Decided = c.heeds, c.cfg.Log.Term()
	return true
}

// advance gives the idle snapshot lane the next step, if there is one.
func (c *Choice) advance() {
	k, disk := c.keeper, c.cfg.Disk
	switch {
	case c.cfg.Loop.Ticks() < c.retryAt:
	case c.Heeds() && c.held.Order != c.heeds && k.Snapshots.onDisk.Order != c.heeds:
		if number := c.heeds; c.stands() && c.cfg.Roster.Peer(c.giver).Report.Choice.Holds == number && c.cfg.Roster.VotesHere() {
			from := c.cfg.Roster.Member(c.giver)
			c.cfg.Loop.Log.Info("fetching the chosen state", "from", from.Name)
			c.step("fetching the chosen state from "+from.Name, func() error { return disk.FetchChosen(from, number) }, func() {})
		}
	case c.held.Index == 0:
	case c.held.Index <= k.Snapshots.onDisk.Index:
		if k.Live() && !c.outgrown() {
			k.SkipAhead()
		}
		c.discard()
	case c.final():
		c.adopting = true
		c.step("making the chosen state its snapshot", disk.AdoptChosen, c.adopted)
	case c.Heeds():
	case c.outgrown():
		c.discard()
	default:
		if _, offered := k.source(c.held.Index); offered != 0 {
			k.fetch(c.held.Index)
		}
	}
}

func (c *Choice) discard() {
	c.step("removing a chosen state that is no longer needed", c.cfg.Disk.DiscardChosen, func() {})
}

func (c *Choice) step(what string, f func() error, then func()) {
	s := c.keeper.Snapshots
	s.copy(f, func(err error) {
		if c.adopting, s.alarm = false, ""; err == nil {
			then()
			return
		}
		c.retryAt = c.cfg.Loop.Ticks() + fetchRetryTicks
		s.alarm = fmt.Sprintf("%s failed, and will be tried again: %v", what, err)
		c.cfg.Loop.Log.Warn(what+" failed", "error", err)
	})
}

// final is rule 5. A voter that has heeded a later order has told that one's giver how far it is, and so counts holders no more.
func (c *Choice) final() bool {
	holders := consensus.SetOf(c.cfg.Roster.Self())
	for voter, p := range c.cfg.Roster.InReach() {
		switch r := p.Report.Choice; {
		case r == nil:
		case r.Adopted == c.held.Order:
			return true
		case r.Holds == c.held.Order && p.Report.Echo != 0: // so it was made after this boot began
			holders = holders.With(voter)
		}
	}
	return (len(c.heeded) == 0 || c.heeded[len(c.heeded)-1] == c.held.Order) && c.cfg.Others.Majority(holders)
}

// adopted goes on from the new snapshot. Only the voter that saved it has that state already.
func (c *Choice) adopted() {
	k, meta := c.keeper, c.keeper.Snapshots.onDisk
	c.cfg.Loop.Log.Info("a majority holds the chosen state, which is now the snapshot", "index", meta.Command)
	var saved attest.Attestation
	if k.Forks.pastFork = 0; c.heeds == meta.Order {
		if c.Chosen() {
			saved = c.order.saved
		}
		c.order = nil
		c.cease()
	}
	if !k.Live() || c.cfg.Applier.Base().Index >= meta.Index {
		return
	}
	if own, ok := c.cfg.Applier.Tally().Own(meta.Index); ok && own == saved {
		c.cfg.Applier.Tally().Confirm(meta.Index, saved.Hash, meta.Decided)
	} else {
		k.SkipAhead()
	}
}
