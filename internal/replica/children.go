package replica

import (
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica/tree"
	"example.com/rulebook/internal/replica/wire"
)

// Any replica may feed a few observers. Their parcels join its own, so the
// leader gets no more packets for them.

const (
	// feedGap is how long a voter gathers batches for its children. Observers pass a feed on at once.
	feedGap = 4 * time.Millisecond
	// testifyTicks keeps observers from taking a replica's time with inquiries. They ask again.
	testifyTicks = 20
	// mostCarriedBytes is several times what an honest child sends at once, and less than a parent takes.
	mostCarriedBytes = 6 << 20
)

func (r *Replica) newFeeder(fanout int, gap time.Duration) *tree.Feeder {
	return tree.NewFeeder(tree.FeederConfig{
		Site: r.who.Site, Fanout: fanout, Gap: gap, Batches: r.ordered.Batches, History: r.ordered.History, Send: r.World.SendDown,
		Stock: func() tree.Stock {
			s := r.role.stock()
			s.Limit, s.Time, s.Snapshot = r.advice.Limit(), r.clock.AgreedAt(r.loop.Elapsed()), r.keeper.Snapshots.OnDisk().Index
			s.Smallest, s.DisksFull = r.advice.Room().Smallest, r.advice.DisksFull()
			s.Reluctant = s.Reluctant || r.reads.trouble() != ""
			return s
		},
	})
}

// FromChild takes a message from an observer, whose name the connection has proved.
func (r *Replica) FromChild(name string, u tree.Up) {
	if r.broken {
		return
	}
	if u.Subscription != nil && u.Subscription.From.Name == name {
		_, seal := r.role.supply()
		r.feeder.Hear(r.loop.Elapsed(), *u.Subscription, seal)
	}
	if u.Leave {
		r.feeder.Drop(name)
	}
	if u.Term != 0 && wire.ValidParcels(u.Parcels, mayComeFromObserver) {
		r.intake.Carry(wire.Parcels{Term: u.Term, Data: wire.Stamp(u.Parcels, command.AppendStamp(nil, name), mostCarriedBytes)})
	}
	if u.Aside == nil || r.loop.Ticks() < r.testifyAt {
		return
	}
	r.testifyAt = r.loop.Ticks() + testifyTicks // whatever it says, since reading it takes time too
	if n := parseAside(u.Aside); n.Inquiry != nil {
		r.keeper.Forks.Inquest.Testify(*n.Inquiry, func(steps []machine.Step) {
			r.World.SendDown(name, tree.Down{History: r.ordered.History(), Aside: (&Note{Testimony: steps}).aside()})
		})
	}
}

// mayComeFromObserver gives an observer a caller's rights, and no more. It cannot change
// the rules, halt the voters with a command that they cannot read, or pass for one of them.
func mayComeFromObserver(boot uint64, cmd []byte) bool {
	return wire.IsObserverBoot(boot) && command.IsCallOrPing(cmd)
}

// LostChild reports that an observer's connection has ended.
func (r *Replica) LostChild(name string) { r.feeder.Drop(name) }

func (r *Replica) feed(now time.Duration) (wait time.Duration) {
	if r.feeder.Idle() {
		return 0
	}
	last, seal := r.role.supply()
	return r.feeder.Feed(now, r.ordered.Base(), last, seal)
}
