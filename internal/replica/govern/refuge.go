package govern

import (
	"slices"
	"time"
)

const (
	// margin is the least gain that is worth moving clients for, and lagTicks how long a lag must last.
	margin   = 15 * time.Millisecond
	lagTicks = 15
)

// Side says whether a voter hears a majority. It is zero for one that does, but does not serve.
type Side int32

// The sides.
const (
	InMajority Side = iota + 1
	CutOff
)

func (c *Cluster) side() Side {
	switch {
	case len(c.Voters) < c.majority():
		return CutOff
	case c.self().Serving:
		return InMajority
	}
	return 0
}

// shelter is rule 6. It finds the nearest site with voters that would serve this one's clients better.
func (c *Cluster) shelter(p *Plan, last Plan) {
	self := c.self()
	// Most voters lag a little when the cluster is busy.
	usual := time.Duration(c.usual((*Voter).wait) * float64(time.Second))
	if self.Wait > 2*usual+margin {
		p.lagging = last.lagging + 1
	}
	var better func(v *Voter) bool
	switch {
	case self.Ending != "" || c.starved(self):
		better = func(*Voter) bool { return true }
	case p.overload > 0: // the queue dwarfs any stall, and whoever took on the clients would lag next
		return
	case p.lagging >= lagTicks:
		better = func(v *Voter) bool { return 2*(v.Wait+distance(self, v)) < self.Wait-margin }
	case c.stalling(self): // any other site is further away than a stall is long
		better = func(v *Voter) bool { return v.Site == self.Site }
	default:
		return
	}
	havens := slices.DeleteFunc(slices.Clone(c.Voters[1:]), func(v Voter) bool { return !c.fit(&v) || !better(&v) })
	slices.SortStableFunc(havens, func(a, b Voter) int { return int(distance(self, &a) - distance(self, &b)) })
	site := self.Site
	if len(havens) > 0 && !slices.ContainsFunc(havens, func(v Voter) bool { return v.Site == site }) {
		site = havens[0].Site
	}
	for _, v := range havens {
		if v.Site == site {
			p.Elsewhere = append(p.Elsewhere, v.Number)
		}
	}
	slices.Sort(p.Elsewhere)
	p.Lags = p.Elsewhere != nil && self.Serving && p.lagging >= lagTicks
	// A balancer opens new connections and repeats calls. A lag is worth that only if it lasts, and the others have time to spare.
	lasting := p.lagging >= settleTicks && c.usual((*Voter).busy) < halfBusy
	p.Unready = p.Elsewhere != nil && (self.Ending != "" || c.stalling(self) || lasting)
}
