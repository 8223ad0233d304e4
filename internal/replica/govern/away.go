package govern

import "slices"

// A voter that is short of processor time hears the others late or not at all, and the leader worst, which sends it most.
// That looks like a bad link, but no other leader would do better. So it counts against that voter alone.

// StarvedShare is how much more of its time a starved voter stands still, beyond twice what most do.
const StarvedShare = 0.2

// starved reports whether a voter's host leaves it far less time than the others have.
func (c *Cluster) starved(v *Voter) bool {
	return v.Stood > StarvedShare && v.Stood > StarvedShare+2*c.usual(func(v *Voter) float64 { return v.Stood })
}

// away reports whether the others should go on as if a voter were not there.
func (c *Cluster) away(v *Voter) bool {
	return c.starved(v) || v.Busy > saturated && v.cost() > 2*c.usual((*Voter).cost)
}

// Reach counts the voters that do not count as away.
func (c *Cluster) Reach() (reach int) {
	for i := range c.Voters {
		if !c.away(&c.Voters[i]) {
			reach++
		}
	}
	return reach
}

// attending returns the cluster without the other voters that count as away, if a majority is left.
func (c *Cluster) attending() *Cluster {
	if reach := c.Reach(); reach == len(c.Voters) || reach < c.majority() {
		return c
	}
	rest := *c
	rest.Voters = slices.DeleteFunc(slices.Clone(c.Voters), func(v Voter) bool { return v.Number != c.self().Number && c.away(&v) })
	return &rest
}
