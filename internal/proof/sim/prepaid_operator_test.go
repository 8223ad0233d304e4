package sim

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/proof/audit/steps"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/consensus"
)

type amount struct{ Amount int64 }

func editionOf(v *lifecycle.Version) int { return must(strconv.Atoi(v.Description.Label)) }

// order sends an operator's command once, so that it may come to nothing. It never outlives a rewind.
func (p *business) order(c command.Command) *request {
	r := &request{Command: c}
	p.enter(r, true)
	p.tokens++
	copy(r.ID[8:], strconv.FormatInt(p.tokens, 10))
	p.orders[r.ID] = r.Command
	if b := p.anyHost().boot; b != nil {
		b.on(0, func() {
			b.replica.Submit(r.Append(nil), func(got machine.Receipt, err error) {
				if err == nil && got.Outcome == machine.OK {
					r.receipt, p.accepted = &got, append(p.accepted, r)
					p.note("ordered "+c.Kind().String(), "at index", got.Index)
				}
			})
		})
	}
	return r
}

// insist orders a command until it has succeeded.
func (p *business) insist(c command.Command) {
	for end := p.now + calmLasts; p.now < end; {
		if r := p.order(c); p.runUntil(patience, func() bool { return r.receipt != nil }) {
			return
		}
	}
	p.fail("stuck", "the operator's %v does not succeed", c.Kind())
}

func staging(edition int) (chunks []command.Command) {
	code := module(edition)
	for chunk := range slices.Chunk(code, protocol.ChunkSize) {
		offset := uint32(len(chunks) * protocol.ChunkSize)
		chunks = append(chunks, command.Command{Body: command.Stage{Module: protocol.HashOf(code), Size: uint32(len(code)), Offset: offset, Chunk: chunk}})
	}
	return chunks
}

func (p *business) activation(edition int, how command.Activate) command.Command {
	how.Module, how.Replaces = protocol.HashOf(module(edition)), p.catalog.Active().Number
	how.VoidsSchedule = release.SchedulesAreSpared.At(p.catalog.Level)
	return command.Command{Body: how}
}

func (p *business) activate(edition int, how command.Activate) {
	for _, chunk := range staging(edition) {
		p.insist(chunk)
	}
	p.insist(p.activation(edition, how))
}

func (p *business) rollback() command.Command {
	return command.Command{Body: command.Rollback{Replaces: p.catalog.Active().Number, VoidsSchedule: release.SchedulesAreSpared.At(p.catalog.Level)}}
}

// gift is a job whose id is its amount.
func (p *business) gift(n int64) command.Command {
	args := must(p.rules.programs[1].Description().Jobs[0].Args.Marshal(nil, &amount{n}))
	return command.Command{Body: command.Job{Name: "gift", JobID: strconv.FormatInt(n, 10), Args: args}}
}

const ampleQuota = 1 << 30

func (p *business) quota(records int64) command.Command {
	p.seen.Cramped = true
	return command.Command{Body: command.SetQuotas{Quotas: settings.Quotas{Records: records}}}
}

// operate has the operator do some kinds of things at random, while the storm lasts.
func (p *business) operate() {
	const ms = time.Millisecond
	either := func(bodies ...command.Body) func() {
		return func() { p.order(command.Command{Body: pick(p.world, bodies...)}) }
	}
	for _, habit := range []struct {
		share float64 // of runs
		gap   time.Duration
		act   func()
	}{
		{.7, 900 * ms, func() { p.tryUpgrade(command.Activate{KeepOld: p.chance(.7)}) }},
		{.7, 700 * ms, func() { p.tryUpgrade(command.Activate{KeepOld: p.chance(.7), At: p.midnight()}) }},
		{.3, 1500 * ms, func() { p.tryUpgrade(command.Activate{Repair: true, At: pick(p.world, 0, p.midnight())}) }},
		{.4, 900 * ms, func() { p.tryUpgrade(command.Activate{Probation: protocol.Terms{Window: 100}}) }},
		{.6, 600 * ms, func() { p.order(p.rollback()) }},
		{.7, 700 * ms, func() { p.order(p.gift(p.rng.Int64N(10))) }},
		{.5, 700 * ms, p.tryDrop},
		{.4, 800 * ms, either(command.PauseTimers{}, command.PauseTimers{}, command.ResumeTimers{})},
		{.2, 2000 * ms, either(command.Cancel{})},
		{.2, 1000 * ms, func() { p.order(p.quota(pick[int64](p.world, 1<<10, 4<<10, ampleQuota))) }},
	} {
		if p.chance(habit.share) {
			p.keepStriking(habit.gap, func() {
				if p.catalog != nil {
					habit.act()
				}
			})
		}
	}
}

// tryUpgrade chooses an edition of the same layout or the next.
func (p *business) tryUpgrade(how command.Activate) {
	first := (editionOf(p.catalog.Active())-1)/2*2 + 1
	edition := first + p.rng.IntN(min(4, lastVersion+1-first))
	for _, chunk := range staging(edition) {
		p.order(chunk)
	}
	activation := p.activation(edition, how)
	for range 3 {
		p.after(p.upTo(800*time.Millisecond), func() {
			if p.stormy {
				p.order(activation)
			}
		})
	}
}

// tryDrop waits for the mend, which needs the kept rows.
func (p *business) tryDrop() {
	if p.catalog.Active().Description.Layout == 3 {
		p.order(command.Command{Body: command.DropTable{Name: pick(p.world, "record@1", "record@2")}})
	}
}

// tidyUp lets any schedule come, and undoes what the operator has done to stop the background.
func (p *business) tidyUp() {
	p.runFor(2 * time.Second)
	p.insist(command.Command{Body: command.Ping{}})
	if p.seen.Cramped {
		p.insist(p.quota(ampleQuota))
	}
	if p.catalog.RepairNeeded || p.catalog.HoldsTimers() {
		p.note("repaired again")
		p.activate(twinOf(editionOf(p.catalog.Active())), command.Activate{Repair: true})
	}
	if p.catalog.TimersPaused {
		p.insist(command.Command{Body: command.ResumeTimers{}})
	}
	if !p.steered {
		p.steered = true
		p.keepResuming()
	}
}

// listDecisions gives the record the versions and the jobs. They must include all that the operator was told of.
func (p *business) listDecisions() {
	c := p.catalog
	p.seen.Versions, p.seen.Jobs = nil, nil
	for _, v := range c.Versions {
		asked, _ := p.orders[v.Request].Body.(command.Activate)
		p.seen.Versions = append(p.seen.Versions, steps.Version{
			First: v.First, ActivatedAt: v.ActivatedAt, Edition: int64(editionOf(&v)), ScheduledAt: asked.At, KeepOld: asked.KeepOld, Repair: asked.Repair, Restores: v.Restores,
		})
	}
	started := map[string]int{}
	for _, j := range c.Jobs {
		started[j.ID]++
		p.seen.Jobs = append(p.seen.Jobs, steps.Job{Index: j.Index, Time: j.StartedAt, Amount: must(strconv.ParseInt(j.ID, 10, 64)), Failed: j.Failed})
	}
	for _, r := range p.accepted {
		began := func(v lifecycle.Version) bool { return v.First == r.receipt.Index+1 && v.ActivatedAt == r.receipt.Time }
		job, isJob := r.Body.(command.Job)
		activate, isActivate := r.Body.(command.Activate)
		switch {
		case isJob && started[job.JobID] != 1:
			p.fail("wrong jobs", "the job %s was started %d times", job.JobID, started[job.JobID])
		case (r.Kind() == command.KindRollback || isActivate && activate.At == 0) && !slices.ContainsFunc(c.Versions, began):
			p.fail("lost", "no version follows the %v at index %d", r.Kind(), r.receipt.Index)
		}
	}
}

// endHistory cuts all power, and checks what has been seen so far, since some of it will be lost.
func (p *business) endHistory() {
	p.endStorm()
	p.calmObservers()
	for range 2 { // some were about to be started
		for _, h := range slices.Concat(p.machines[1:], p.observers) {
			h.crash()
			h.skew = 0
		}
		p.runFor(3 * time.Second)
	}
	p.check()
	p.seen.Rewind()
	p.catalog, p.accepted = nil, nil
}

// oldDisk returns one with a sound snapshot, at most so many writes old.
func (p *business) oldDisk(h *host, writes int) image {
	sound := slices.DeleteFunc(slices.Clone(h.images), func(d image) bool { return d.blank || d.damaged || d.state == nil })
	return sound[len(sound)-1-p.rng.IntN(min(len(sound), writes))]
}

// override restarts a bare majority on old disks and vouches for it, which loses answers. The others then return on their own disks.
func (p *business) override(disk func(*host) image) {
	p.endHistory()
	for _, c := range p.readers {
		if !slices.Contains(p.lost, c.history) {
			p.lost = append(p.lost, c.history)
		}
	}
	p.note("override")
	p.mistaken = true
	all := slices.Concat(p.machines[1:], p.observers)
	for _, h := range all {
		h.mayHalt = true
	}
	for _, i := range p.rng.Perm(p.voters())[:p.majority()] {
		h := all[i]
		h.swapDisk(disk(h))
		h.start()
		if err := h.boot.replica.Vouch(true); err != nil {
			p.fail("stuck", "%s cannot be vouched for: %v", h.who.Name, err)
		}
	}
	p.runFor(3 * time.Second)
	for _, h := range all {
		h.start()
	}
	p.mendHistories(all)
}

// restore replaces the world with a new cluster, which begins some time later from a disk's snapshot. It returns that cluster's first disk.
func (p *business) restore(backup image, voters int, later time.Duration) image {
	old := p.world
	p.world = newWorld(old.rules, old.rng, voters, old.trace)
	p.weather, p.watch, p.stats, p.requests, p.now = fairWeather, p.follow, old.stats, old.requests, old.now+later
	p.note("restore", backup.meta.Command)
	m := must(machine.Restore(bytes.NewReader(backup.state), machine.Options{Loader: &programs{rules: p.rules}, PartitionBits: 1}))
	defer m.Close()
	refounded := m.Refound(voters)
	view := m.Snapshot()
	defer view.Close()
	var state bytes.Buffer
	if _, err := view.WriteTo(&state); cmp.Or(refounded, err) != nil {
		panic(cmp.Or(refounded, err))
	}
	meta := backup.meta
	meta.Position, meta.Decided, meta.History, meta.Roll = consensus.Position{Term: 1, Index: 1}, 1, "", ""
	return image{HardState: consensus.HardState{Term: 1, Commit: 1}, base: meta.Position, level: p.rules.level, meta: meta, state: state.Bytes()}
}

// startFrom gives every voter another first disk.
func (p *business) startFrom(first image) {
	p.each(func(h *host) {
		h.crash()
		h.disk, h.images = first, []image{first}
		h.start()
	})
}
