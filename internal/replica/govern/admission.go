package govern

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// ahead is the work that may be ordered and not yet executed, beyond what is on the wire.
	// It lets the voters ride out each other's short pauses.
	ahead = 80 * time.Millisecond
	// burst is the commands that an idle cluster takes on trust, since only work shows what it can do.
	burst = 4000
	// windows is how many of them may be unanswered in all. The rest of that is the leader's queue.
	windows = 3
	// overloadWait is about how long those take, with the usual distances.
	overloadWait = 300 * time.Millisecond
	// mostHandicap bounds what a voter that has fallen behind adds to its clients' limit, since they should rather leave it.
	mostHandicap = 2
	// fewest may be unanswered even in an overload, so that a slow moment does not turn away a few dozen callers.
	fewest = 256
	// overloadTicks is how long an overload lasts after a queue last stood at the leader.
	overloadTicks = 100
	// congestedTicks outlasts an election, after which the next leader finds the same.
	congestedTicks = 200
	// longestBacklog bounds that estimate, since the speeds that it rests on fall towards zero during one long turn.
	longestBacklog = time.Second
	// NoLimit is more than any client has unanswered.
	NoLimit = 1 << 16

	halfBusy, saturated = 0.5, 0.9 // of a voter's time
	yielded             = 2.0 / 3  // of the speed of a voter that replays its log to become the spare
)

// cost returns the seconds that a command takes a voter, or 0 if it has had none.
func (v *Voter) cost() float64 {
	if v.Speed == 0 {
		return 0
	}
	return v.Busy / v.Speed
}

func (v *Voter) busy() float64 { return v.Busy }
func (v *Voter) wait() float64 { return v.Wait.Seconds() }
func (v *Voter) peak() float64 { return max(v.Wait, v.Peak).Seconds() }

// admit is rules 1 to 3.
func (c *Cluster) admit(p *Plan, last Plan) {
	behind := c.setWindow(p)
	waiting, queued, largest := 0, 0, 1
	usualWait := c.usual((*Voter).wait)
	for i := range c.Voters {
		v := &c.Voters[i]
		waiting += int(float64(v.Waiting) / v.handicap(usualWait))
		largest = max(largest, int(math.Round(float64(v.Largest)/v.handicap(usualWait))))
		queued = max(queued, v.Queued)
	}
	if p.congested = max(last.congested-1, 0); slices.ContainsFunc(c.Voters, func(v Voter) bool { return v.Congested }) {
		p.congested = congestedTicks
	}
	p.Patient = p.congested > 0
	if p.overload = max(last.overload-1, 0); queued > p.Window/2 {
		p.overload, waiting = overloadTicks, max(waiting, queued+p.Window)
	}
	wanted := max(windows*p.Window, fewest)
	if p.overload == 0 {
		trusted := min(burst, cmp.Or(c.Fit, burst))
		p.Window += int(float64(trusted) * max(1-c.usual((*Voter).busy), 0))
		wanted = max(windows*p.Window, trusted, fewest)
	} else {
		p.TopSpeed = c.topSpeed(p, last, behind)
	}

	if p.overload > 0 || c.usual((*Voter).busy) > halfBusy {
		seconds := min(float64(waiting)*c.usual((*Voter).cost), longestBacklog.Seconds())
		p.Backlog = time.Duration(seconds * float64(time.Second)).Round(time.Millisecond)
	}

	// Scale the largest client's unanswered commands by the factor that would bring the total
	// to what is wanted. Smaller clients never feel that, and those that want more get equal shares.
	p.share = clamp(float64(largest)*float64(wanted)/float64(max(waiting, 1)), 1, NoLimit)
	if last.overload > 0 {
		// The largest client takes up a rise before the total shows it, which would call for another.
		p.share = min(p.share, last.share*(1+gain))
	}
	p.Limit = min(int(math.Round(p.share*c.self().handicap(usualWait))), NoLimit)
}

// handicap returns how many times as many commands a voter's clients need unanswered in an overload, to be answered as often as the others'.
func (v *Voter) handicap(usualWait float64) float64 {
	return clamp(1+(v.wait()-usualWait)/overloadWait.Seconds(), 1, mostHandicap)
}

// setWindow is rule 1. It returns the voters that have fallen out of the window, and execute as fast as they can.
func (c *Cluster) setWindow(p *Plan) (behind []*Voter) {
	cost, wait := c.usual((*Voter).cost), c.usual((*Voter).wait)
	var costs []float64
	var farthest time.Duration
	for i := range c.Voters {
		switch v := &c.Voters[i]; {
		case v.SlowDisk || c.away(v):
		case v.Serving && v.wait() < wait+2*ahead.Seconds(): // waiting for one that is further behind would stop the service
			p.Pacers, costs = append(p.Pacers, v.Number), append(costs, v.cost())
			farthest = max(farthest, c.self().RoundTrips[v.Number])
		case (v.Serving || v.Replaying) && v.Busy > saturated:
			behind = append(behind, v)
		}
	}
	if len(costs) >= c.majority() {
		slices.Sort(costs)
		p.Quorum = min(c.majority()+1, len(costs))
		cost = costs[p.Quorum-1]
	} else {
		farthest += min(c.Saving, longestBacklog) // commands that wait for a slow disk are on their way, and in no queue
	}
	if p.Window = 1; cost > 0 {
		p.Window += int(min((ahead+farthest).Seconds()/cost, math.MaxInt32))
	}
	p.Window = min(p.Window, cmp.Or(c.Fit, p.Window))
	return behind
}

// topSpeed is rule 3. It returns 0 unless a voter must be allowed to catch up.
func (c *Cluster) topSpeed(p *Plan, last Plan, behind []*Voter) float64 {
	var serving, replaying float64 // the speeds of the slowest, and of the fastest
	bare := p.Quorum == c.majority()
	for _, v := range behind {
		if !v.Serving {
			replaying = max(replaying, v.Speed)
		} else if bare || 2*v.Waiting*len(c.Voters) > c.waiting() { // it still has half of an equal share of the callers
			serving = min(cmp.Or(serving, v.Speed), v.Speed)
		}
	}
	switch {
	case serving > 0: // It is less than a second behind, which is worth a fifth of the usual speed at most.
		return saturated * max(serving, saturated/c.usual((*Voter).cost))
	case bare && (last.TopSpeed > 0 || c.usual((*Voter).busy) > saturated && c.self().Speed > saturated*replaying):
		return yielded * replaying
	}
	return 0
}
