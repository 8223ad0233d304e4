package replica

import (
	"fmt"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/govern"
	"example.com/rulebook/internal/replica/members"
)

// The quotas are set where the machines are not known, so they may allow more than a voter can hold. Every
// replica therefore compares the state with the smallest voter's memory, and has its front door refuse writes in time.

// expiryTicks is the time between the pings that let receipts expire while writes are refused.
const expiryTicks = 100

// quotas says what the state holds. It is empty while there is none.
func (r *Replica) quotas() []status.Quota {
	if s := r.applier.Shown(); s.Catalog != nil {
		return s.Usage.Quotas(&s.Catalog.Limits)
	}
	return nil
}

// watchMemory takes the smallest voter's machine, and tells the front door and the operator whether the state fits it.
func (r *Replica) watchMemory(smallest status.Machine) (full bool) {
	alarm, full := smallest.Shortage(r.quotas())
	r.advice.SetMemory(govern.Memory{Smallest: smallest, Alarm: alarm, Full: full})
	return full
}

// watchVoters leaves out those that are out of reach, so that the others go on if the smallest is stopped.
// It also leaves out one that the state has outgrown: no refusal could save it, and it may keep restarting.
func (r *voting) watchVoters() {
	var smallest status.Machine
	consider := func(voter int, memory int64) {
		if memory != 0 && (smallest.Memory == 0 || memory < smallest.Memory) {
			smallest = status.Machine{Voter: r.roster.Name(voter), Memory: memory}
		}
	}
	if r.roster.VotesHere() {
		consider(r.Self, r.Memory)
	}
	state := r.footprint()
	for voter, p := range r.roster.InReach() {
		if !state.outgrows(p.Report) {
			consider(voter, p.Report.Memory)
		}
	}
	if r.watchMemory(smallest) {
		r.letReceiptsExpire(expiryTicks)
	}
}

// letReceiptsExpire orders a ping now and then, while calls are refused. Receipts expire by logged time, which moves only with commands.
func (r *voting) letReceiptsExpire(everyTicks int) {
	if r.raft.Leads() && r.serving() && r.loop.Ticks()%everyTicks == 0 {
		r.intake.Admit((&machine.Command{Kind: machine.Ping}).Append(nil), func(machine.Receipt, error) {})
	}
}

// NoteMemory takes a measurement of the memory that is really in use.
func (r *Replica) NoteMemory(use status.MemoryUse) {
	r.memoryUse = use
	r.warn(&r.shortOfMemory, "short of memory", use.Alarm())
	r.warn(&r.outgrowsMemory, "short of memory", r.advice.Memory().Alarm)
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

// footprint is the bytes of the records and the receipts, and the memory that a replica usually needs for them.
type footprint struct{ held, needed int64 }

func (r *Replica) footprint() footprint {
	records, receipts, long := status.Each(r.quotas())
	return footprint{records.Used + receipts.Used + long.Used, int64(status.MemoryFor(records.Used, receipts.Used, long.Used))}
}

// outgrows reports whether a member is too small already. One that serves has shown that it can do with less than is usual.
func (f footprint) outgrows(member *members.Report) bool {
	return member.Memory != 0 && (member.Memory < f.held || member.Memory < f.needed && !member.Serving)
}
