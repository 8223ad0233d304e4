package replica

import (
	"time"

	"example.com/rulebook/api/status"
)

// spareTicks is how long a voter that is behind gets to show whether it is gaining.
const spareTicks = 300

// spare gets back a voter to spare. Those that serve an overload execute as fast as
// they can, so one that has fallen behind never gains on them. If they are a bare
// majority, the loss of any would stop the cluster. So they rest for a third of their time.
type spare struct {
	refused   bool   // for overload, since the last review
	worked    int    // ticks since then at which the machine lane had a job
	spareGap  uint64 // at the last review
	resting   bool
	restUntil time.Duration
}

func (r *voting) reviewSpare() {
	s := &r.spare
	if r.applier.Working() {
		s.worked++
	}
	if r.loop.Ticks()%spareTicks != 0 {
		return
	}
	// Clients that wait for their answers can take all its time, and never be refused.
	overloaded := s.refused || s.worked > spareTicks*9/10
	gap, before, rested := r.gapToSpare(), s.spareGap, s.resting
	if rested {
		s.resting = gap != 0 && gap < before // otherwise it is no help
	} else {
		s.resting = overloaded && before != 0 && gap > before*9/10
	}
	if s.spareGap, s.refused, s.worked = gap, false, 0; s.resting && !rested {
		r.Log.Warn("slowing down, so that another voter can catch up", "commands_behind", gap)
	}
}

// gapToSpare returns how many commands the nearest voter that is catching up
// has yet to replay, or 0 if there is none, or the majority can do without it.
func (r *Replica) gapToSpare() (gap uint64) {
	serving := 1
	for voter, p := range r.roster.Others() {
		switch {
		case !r.roster.Reachable(voter):
		case p.Report.State == status.Serving:
			serving++
		case p.Report.State == status.Joining && p.Report.Index < r.applier.Shown().Command && p.Report.Last > p.Report.Released:
			if behind := r.applier.Shown().Command - p.Report.Index; gap == 0 || behind < gap {
				gap = behind
			}
		}
	}
	if r.refusal != nil || serving > r.roster.Majority() {
		return 0
	}
	return gap
}

// restAfter follows a turn of the machine lane that began at the given time.
func (s *spare) restAfter(began, now time.Duration) {
	if s.resting {
		s.restUntil = now + (now-began)/2
	}
}
