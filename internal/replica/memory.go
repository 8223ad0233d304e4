package replica

import (
	"fmt"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/replica/govern"
	"example.com/rulebook/internal/replica/members"
)

// The quotas are set where the machines are not known, so they may allow more than a voter can hold. Every
// replica therefore compares the state with the smallest voter's memory.

// holding adds to a voter's machine what the state has beside its quotas.
func (r *Replica) holding(m status.Machine) status.Machine {
	m.Other = r.keeper.CatalogBytes()
	return m
}

// limitOfMemory stops new records and long-lived receipts where the machine counts as full. Charges, which lengthen records
// and keep short-lived receipts, share the room beyond. Some receipts always fit, since a delete needs one.
func limitOfMemory(m status.Machine, quotas []status.Quota) limit {
	if alarm, _ := m.Shortage(quotas); alarm == "" {
		return limit{forCatalog: govern.Plenty}
	}
	records, receipts, long := status.Each(quotas)
	untilFull := func(q status.Quota) int64 { return max(m.Reaching(status.MemoryFull, quotas, q.Name), 1) }
	forCharges := func(q status.Quota) int64 {
		last := m.Reaching(status.MemoryLast, quotas, q.Name)
		return max(untilFull(q), min(last, (q.Used+last)/2))
	}
	l := limit{voter: m.Voter, within: m.Memory / 1000, forCatalog: m.ForOther(quotas)}
	l.NewRecords, l.Records = untilFull(records), forCharges(records)
	l.Receipts, l.LongReceipts = max(forCharges(receipts), m.Memory/100), max(untilFull(long), m.Memory/100)
	return l
}

// smallestVoter leaves out those that are out of reach, so that the others go on if the smallest is stopped.
// It also leaves out one that the state has outgrown: no refusal could save it, and it may keep restarting.
func (r *voting) smallestVoter() status.Machine {
	var smallest status.Machine
	consider := func(voter int, memory int64) {
		if memory != 0 && (smallest.Memory == 0 || memory < smallest.Memory) {
			smallest = status.Machine{Voter: r.roster.Name(voter), Memory: memory}
		}
	}
	state := r.footprint()
	if r.roster.VotesHere() && !state.outgrows(r.roster.Own()) {
		consider(r.Self, r.Memory)
	}
	for voter, p := range r.roster.InReach() {
		if !state.outgrows(p.Report) {
			consider(voter, p.Report.Memory)
		}
	}
	return smallest
}

// NoteMemory takes a measurement of the memory that is really in use.
func (r *Replica) NoteMemory(use status.MemoryUse) {
	r.memoryUse = use
	r.warn(&r.shortOfMemory, "short of memory", use.Alarm())
	r.warn(&r.outgrowsMemory, "short of memory", r.advice.Room().MemoryAlarm)
}

// memoryAlarms speak for the members that cannot: one that keeps being killed is hardly ever there to be asked.
func (r *voting) memoryAlarms() (alarms []string) {
	state := r.footprint()
	for member, p := range r.roster.Everyone() {
		switch name := r.roster.Name(member); {
		case p.Report == nil:
		case state.outgrows(p.Report):
			alarms = append(alarms, fmt.Sprintf("%s is short of memory: it has %d MiB, and the state needs %d. Give it more", name, p.Report.Memory>>20, state.needed>>20))
		case p.Report.ShortOfMemory && !r.roster.Reachable(member):
			alarms = append(alarms, fmt.Sprintf("%s was short of memory when it was last heard, and may have been killed for that. Its log says more", name))
		}
	}
	return alarms
}

// footprint is the bytes of the state, and the memory that a replica usually needs for it.
type footprint struct{ held, needed int64 }

func (r *Replica) footprint() footprint {
	records, receipts, long := status.Each(r.quotas())
	other := r.holding(status.Machine{}).Other
	return footprint{other + records.Used + receipts.Used + long.Used, other + int64(status.MemoryFor(records.Used, receipts.Used, long.Used))}
}

// outgrows reports whether a member is too small already. One that serves has shown that it can do with less than is usual.
func (f footprint) outgrows(member *members.Report) bool {
	return member.Memory != 0 && (member.Memory < f.held || member.Memory < f.needed && !member.Serving)
}
