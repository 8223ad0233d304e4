package replica

import (
	"cmp"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/govern"
)

// This file decides whether the state and the log may grow. The disks (space.go) and the memory (memory.go) each give a limit.
// The leader puts the lower into the state, as its ceiling, and the state machine holds calls, wakes and sweeps to it, since
// only that knows which of them add bytes. What it cannot refuse must stay out of the log, and for that all go by one govern.Room.

const (
	// ceilingTicks is the least time between two changes of the ceiling.
	ceilingTicks = 50
	// expiryTicks is the time between the pings that let receipts expire while writes are refused.
	expiryTicks = 100
	// blameTicks is longer than a ceiling outlasts its cause, even if the leader changes.
	blameTicks = 3000
)

// A limit is what the disks, or the memory, allow.
type limit struct {
	settings.Ceiling
	voter  string // whose room it goes by; empty if it has no ceiling
	within int64  // a ceiling that differs by no more bytes will do
	// forCatalog is the bytes that new modules and jobs may take.
	forCatalog int64
}

// lower returns what both allow.
func lower(a, b limit) limit {
	if a.voter == "" || b.voter != "" && b.NewRecords < a.NewRecords {
		a, b = b, a
	}
	for i, part := range a.Parts() {
		*part = lowerPart(*part, *b.Parts()[i])
	}
	a.within, a.forCatalog = lowerPart(a.within, b.within), min(a.forCatalog, b.forCatalog)
	return a
}

// lowerPart takes zero for no bound.
func lowerPart(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

func (r *voting) watchRoom() {
	quotas, smallest := r.quotas(), r.smallestVoter()
	disks, full := r.limitOfDisks(quotas)
	wanted := lower(disks, limitOfMemory(r.holding(smallest), quotas))
	room := r.publishRoom(govern.Room{Smallest: smallest, DisksFull: full, DisksShort: disks.voter != "", ForCatalog: wanted.forCatalog}, quotas)
	if !r.raft.Leads() || !r.serving() {
		return
	}
	r.moveCeiling(wanted)
	// Receipts expire by logged time, which moves only with commands. On full disks each of those takes room.
	pings := room.MemoryFull && r.loop.Ticks()%expiryTicks == 0
	if full {
		pings = r.applier.Shown().Usage.Receipts > 0 && r.loop.Ticks()%(10*expiryTicks) == 0
	}
	if pings {
		r.intake.Admit(command.Encode(command.Ping{}), func(machine.Receipt, error) {})
	}
}

// publishRoom completes what a voter has found, or an observer was told, with how the state fits the smallest voter.
func (r *Replica) publishRoom(room govern.Room, quotas []status.Quota) govern.Room {
	m := r.holding(room.Smallest)
	room.MemoryAlarm, room.MemoryFull = m.Shortage(quotas)
	room.Unbounded = room.MemoryFull && !m.Fits(r.applier.Shown().Catalog.Ceiling.Cap(quotas))
	switch {
	case room.DisksShort && !room.MemoryFull:
	case room.MemoryAlarm != "":
		room.MemoryBlame, r.blamesUntil = room.MemoryAlarm, r.loop.Ticks()+blameTicks
	case r.loop.Ticks() < r.blamesUntil:
		room.MemoryBlame = r.advice.Room().MemoryBlame
	}
	r.advice.SetRoom(room)
	return room
}

// quotas says what the state holds. It is empty while there is none.
func (r *Replica) quotas() []status.Quota {
	if s := r.applier.Shown(); s.Catalog != nil {
		return s.Usage.Quotas(&s.Catalog.Limits)
	}
	return nil
}

func (r *voting) moveCeiling(wanted limit) {
	catalog := r.applier.Shown().Catalog
	if r.loop.Ticks() < r.ceilingAt || !release.DiskCeiling.At(catalog.Level) {
		return
	}
	if held := catalog.Ceiling.NewRecords; held > 0 && r.awaitsShortDisk() {
		wanted.NewRecords = lowerPart(wanted.NewRecords, held)
	}
	if near(catalog.Ceiling, wanted.Ceiling, wanted.within) && !r.wouldResumeSweep(wanted.Ceiling) {
		return
	}
	if catalog.Ceiling == (settings.Ceiling{}) {
		r.Log.Info("putting a ceiling on the state, so that it fits a voter's disk and memory", "voter", wanted.voter, "record_bytes", wanted.NewRecords)
	}
	r.ceilingAt = r.loop.Ticks() + ceilingTicks
	r.intake.Admit(command.Encode(command.SetCeiling{Ceiling: wanted.Ceiling}), func(machine.Receipt, error) {})
}

// wouldResumeSweep reports whether a sweep awaits room that a ceiling leaves, as deletes may make without moving it.
func (r *voting) wouldResumeSweep(c settings.Ceiling) bool {
	if g := r.Catalog().Migration; g == nil || !g.AwaitsRoom {
		return false
	}
	records, _, _ := status.Each(r.quotas())
	return records.Used < min(c.NewRecords, records.Limit+records.Limit/status.Overdraft)
}

// near reports whether two ceilings bound the same things, and differ by no more than some bytes.
func near(a, b settings.Ceiling, within int64) bool {
	for i, part := range a.Parts() {
		low, high := min(*part, *b.Parts()[i]), max(*part, *b.Parts()[i])
		if high-low > within || low <= 1 && high != low { // 0 allows all, and 1 nothing
			return false
		}
	}
	return true
}

// ceilingAlarm is raised by every replica, whatever its own room is like.
func (r *Replica) ceilingAlarm() string {
	records, _, _ := status.Each(r.quotas())
	if c := r.Catalog(); c != nil && c.Ceiling.NewRecords > 0 && records.Used >= c.Ceiling.NewRecords*99/100 {
		return "new records are refused, and a migration that adds bytes pauses, until every voter that is short of disk or memory has more"
	}
	return ""
}
