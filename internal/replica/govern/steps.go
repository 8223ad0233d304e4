package govern

import (
	"cmp"
	"time"
)

const (
	// MostSteps is the most steps that the background publishes in a second. Each goes to the feed, whose readers must keep up.
	MostSteps = 50_000
	// These are steps for each gap between batches: those that run before any report shows what one costs, and those that run even in an overload.
	firstSteps, fewestSteps = 10, 1
	// Calls settle what they touch, so steps are in no hurry. They give way once a batch waits feltWait more than half a gap
	// to be executed, or execution takes feltBusy of the time: the longest waits grow well before the mean does.
	feltWait, feltBusy = 2 * time.Millisecond, 0.65
)

// stepRate is rule 7. It returns the steps a second that follow the last tick's.
func (c *Cluster) stepRate(last float64, p *Plan) float64 {
	gap := c.Gap.Seconds()
	first := firstSteps / gap
	rate := cmp.Or(last, first)
	wait := c.usual((*Voter).wait)
	switch {
	case p.overload > 0 || wait > tooLong*gap:
		return max(rate*(1-4*gain), fewestSteps/gap)
	case wait > bearable*gap:
		return max(rate*(1-gain), fewestSteps/gap)
	case rate < first:
		return min(rate*(1+gain), first)
	case c.stepsAreFelt() || !c.StepsWait:
		return max(rate*(1-gain), first)
	}
	return min(rate*(1+gain), MostSteps)
}

func (c *Cluster) stepsAreFelt() bool {
	return c.usual((*Voter).wait) > (feltWait+c.Gap/2).Seconds() || c.usual((*Voter).busy) > feltBusy || c.worstWait() > ahead.Seconds()
}
