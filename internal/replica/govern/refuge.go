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

// shelter is rule 6. It finds the nearest site with voters that would serve this one's clients better.
func (c *Cluster) shelter(p *Plan, last Plan) {
	self := c.self()
	// Most voters lag a little when the cluster is busy, and whoever took on more would lag next.
	usual := time.Duration(c.usual((*Voter).wait) * float64(time.Second))
	lag := self.Wait - 2*usual - margin
	if lag > 0 {
		p.lagging = last.lagging + 1
	}
	var better func(v *Voter) bool
	switch {
	case self.Ending != "":
		better = func(*Voter) bool { return true }
	case p.lagging >= lagTicks:
		better = func(v *Voter) bool { return 2*(v.Wait+distance(self, v)) < self.Wait-margin }
	case p.overload == 0 && c.stalling(self): // any other site is further away than a stall is long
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
	// A balancer opens new connections and repeats calls, which would only add to an overload.
	p.Unready = p.Elsewhere != nil && (self.Ending != "" || p.overload == 0 && (c.stalling(self) || p.lagging >= settleTicks))
}
