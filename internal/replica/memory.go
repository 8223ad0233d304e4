package replica

import (
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/govern"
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
// It also leaves out one that is smaller than the state already: no refusal could save it, and it may keep restarting.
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
	var held int64
	for _, q := range r.quotas() {
		held += q.Used
	}
	for voter, p := range r.roster.InReach() {
		if p.Report.Memory >= held {
			consider(voter, p.Report.Memory)
		}
	}
	// Receipts expire by logged time, which moves only with commands.
	if r.watchMemory(smallest) && r.raft.Leads() && r.serving() && r.loop.Ticks()%expiryTicks == 0 {
		r.intake.Admit((&machine.Command{Kind: machine.Ping}).Append(nil), func(machine.Receipt, error) {})
	}
}
