package govern

import (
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
	// overloadTicks is how long an overload lasts after a queue last stood at the leader.
	overloadTicks = 100
	// NoLimit is more than any client has unanswered.
	NoLimit = 1 << 16

	halfBusy, saturated = 0.5, 0.9 // of a voter's time
	yielded             = 2.0 / 3  // of the speed of a voter that is to catch up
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

// admit is rules 1 to 3.
func (c *Cluster) admit(p *Plan, last Plan) {
	usual, busy, wait := c.usual((*Voter).cost), c.usual((*Voter).busy), c.usual((*Voter).wait)
	var costs []float64
	var farthest time.Duration
	var chasing float64 // the speed of the fastest voter that is behind
	waiting, queued := c.waiting(), 0
	for i := range c.Voters {
		v := &c.Voters[i]
		queued = max(queued, v.Queued)
		switch {
		case v.SlowDisk || v.Busy > saturated && v.cost() > 2*usual:
		case v.Serving && (v.wait() < wait+ahead.Seconds() || slices.Contains(last.Pacers, v.Number)): // nobody waits for one to finish catching up
			p.Pacers, costs = append(p.Pacers, v.Number), append(costs, v.cost())
			farthest = max(farthest, c.self().RoundTrips[v.Number])
		case (v.Serving || v.Replaying) && v.Busy > saturated: // otherwise something else holds it back
			chasing = max(chasing, v.Speed)
		}
	}

	cost := usual
	if len(costs) >= c.majority() {
		slices.Sort(costs)
		p.Quorum = min(c.majority()+1, len(costs))
		cost = costs[p.Quorum-1]
	} else {
		farthest += c.Saving // commands that wait for a slow disk are on their way, and in no queue
	}
	lead := ahead + farthest
	if p.Window = 1; cost > 0 {
		p.Window += int(min(lead.Seconds()/cost, math.MaxInt32))
	}
	if p.overload = max(last.overload-1, 0); queued > p.Window/2 {
		p.overload, waiting = overloadTicks, max(waiting, queued+p.Window)
	}
	if p.overload == 0 {
		p.Window += int(burst * max(1-busy, 0))
	}

	if p.Quorum == c.majority() && p.overload > 0 && (last.TopSpeed > 0 || busy > saturated && c.self().Speed > saturated*chasing) {
		p.TopSpeed = yielded * chasing
	}
	c.limit(p, last, waiting, windows*lead)
}

// limit scales the largest client's unanswered commands by the factor that would bring
// the total to what is wanted. Smaller clients never feel that, and those that want more get equal shares.
//
// A client's rate is its limit over its wait. So a voter that lags
// behind the majority, beyond the intended wait, allows its own clients more.
func (c *Cluster) limit(p *Plan, last Plan, waiting int, intended time.Duration) {
	usual := c.usual((*Voter).wait)
	allowance := func(v *Voter) float64 { return clamp(1+(v.wait()-usual)/intended.Seconds(), 1, windows) }
	largest := 1.0
	for i := range c.Voters {
		v := &c.Voters[i]
		largest = max(largest, float64(v.Largest)/allowance(v))
	}
	p.share = clamp(largest*float64(max(windows*p.Window, burst))/float64(max(waiting, 1)), 1, NoLimit)
	if last.overload > 0 {
		// The largest client takes up a rise before the total shows it, which would call for another.
		p.share = min(p.share, last.share*(1+gain))
	}
	p.Limit = int(min(math.Round(p.share*allowance(c.self())), NoLimit))
}
