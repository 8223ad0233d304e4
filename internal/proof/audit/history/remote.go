package history

import (
	"slices"
	"time"
)

// Span is a stretch of the run.
type Span struct{ From, To time.Duration }

// Remote is what the audit knows of a run whose faults someone else dealt.
type Remote struct {
	Members []string
	Load    Span
	Duties  []Span // in each, a majority was left alone
	Skews   []Note // of voters whose clocks were wrong
}

// Note says that something held of some replicas for a time.
type Note struct {
	Span
	Replicas []string
}

// Names reports whether the replica is one of them.
func (n Note) Names(replica string) bool { return slices.Contains(n.Replicas, replica) }

// The longest that the cluster, and any one member, may go without answering. These count the faults themselves.
const outage, absence = 45 * time.Second, 90 * time.Second

// remote judges from the history alone what an episode would have asked for at the time.
func (c *checker) remote() {
	for _, gap := range c.Gaps("", outage) {
		c.fail("majority", "nothing was answered from %v to %v", gap.From, gap.To)
	}
	for _, member := range c.Remote.Members {
		for _, gap := range c.Gaps(member, absence) {
			c.fail("recovery", "%s answered nothing from %v to %v", member, gap.From, gap.To)
		}
	}
	for _, duty := range c.Remote.Duties {
		served := func(command *Command) bool {
			return !command.Reads() && command.Made > duty.From &&
				slices.ContainsFunc(command.Attempts, func(a Attempt) bool { return a.Answer != nil && a.Ended < duty.To })
		}
		if !slices.ContainsFunc(c.Commands, served) {
			c.fail("majority", "no new write was answered from %v to %v", duty.From, duty.To)
		}
	}
	for _, s := range c.Statuses {
		if s.Forks > 0 || s.State == "halted" {
			c.fail("innocent", "%+v", s)
		}
	}
}

// Gaps returns the times under load, longer than the limit, in which a replica answered nothing. With no name, none did.
func (h *History) Gaps(replica string, limit time.Duration) (gaps []Span) {
	load := h.Remote.Load
	times := []time.Duration{load.From, load.To}
	for _, command := range h.Commands {
		for _, a := range command.Attempts {
			if a.Answer != nil && (replica == "" || a.Replica == replica) && a.Ended > load.From && a.Ended < load.To {
				times = append(times, a.Ended)
			}
		}
	}
	slices.Sort(times)
	for i, to := range times[1:] {
		if to-times[i] > limit {
			gaps = append(gaps, Span{times[i], to})
		}
	}
	return gaps
}
