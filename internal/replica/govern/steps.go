package govern

import "cmp"

const (
	// MostSteps is the most timers and steps of a job that the background runs in a second. Each is a line of the feed, whose readers must keep up.
	MostSteps = 50_000
	// These are steps for each gap between batches: those that run before any report shows what one costs, and those that run even in an overload.
	firstSteps, fewestSteps = 10, 1
	// felt is the wait of a batch to be executed, in gaps, from which steps give way. Calls settle what they touch, so steps are in no hurry.
	felt = 1.5
)

// stepRate is rule 7. It returns the steps a second that follow the last tick's.
func (c *Cluster) stepRate(last float64, p *Plan) float64 {
	gap := c.Gap.Seconds()
	first := firstSteps / gap
	rate := cmp.Or(last, first)
	wait := c.usual((*Voter).wait)
	switch {
	case p.overload > 0 || p.Surge || wait > tooLong*gap:
		return max(rate*(1-4*gain), fewestSteps/gap)
	case wait > bearable*gap:
		return max(rate*(1-gain), fewestSteps/gap)
	case rate < first:
		return min(rate*(1+gain), first)
	case wait > felt*gap || c.worstWait() > ahead.Seconds() || !c.StepsWait:
		return max(rate*(1-gain), first)
	}
	return min(rate*(1+gain), MostSteps)
}
