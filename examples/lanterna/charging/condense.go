package charging

import (
	"cmp"
	"maps"
	"slices"

	"example.com/rulebook/examples/lanterna/tariff"
)

// fewEntries are too few to be why a command ran out of fuel.
const fewEntries = 16

// mayLighten reports whether a request that ran out of fuel might not if it were condensed.
func (x *exchange) mayLighten() bool {
	return !x.lightened && x.request.Kind != Event && len(x.Args.Services) > fewEntries
}

// condense fits a session's request into as many entries as the rules take. Its usage is charged, and it is granted nothing.
func (c *Call) condense() {
	r := c.request
	for i := range c.entries {
		if r.Services[i].Asks && r.Kind != Termination {
			c.entries[i].refusal = cmp.Or(c.entries[i].refusal, tooManyServices)
		}
	}
	c.Args.Former = nil
	c.sum()
	summed := c.groupsToSum()
	for i := range c.Args.Services {
		if use := &c.Args.Services[i]; summed[use.Group] {
			use.Part = tariff.SumPart
		}
	}
	c.sum()
}

// groupsToSum chooses as few rating groups as will do, since a sum ends no grant, and does not say which it has used.
func (c *Call) groupsToSum() map[uint32]bool {
	sizes := map[uint32]int{}
	for _, use := range c.Args.Services {
		sizes[use.Group]++
	}
	chosen, excess := map[uint32]bool{}, len(c.Args.Services)-tariff.MaxServices
	for _, group := range slices.SortedFunc(maps.Keys(sizes), func(a, b uint32) int { return cmp.Or(sizes[b]-sizes[a], cmp.Compare(a, b)) }) {
		chosen[group] = excess > 0
		excess -= sizes[group] - 1
	}
	return chosen
}

// sum leaves in the arguments one entry for each name that has usage, and none that wants anything. A rating group has only one service.
func (c *Call) sum() {
	type name struct {
		group uint32
		part  uint64
	}
	var sums []tariff.ServiceUse
	places, moved := map[name]int{}, make([]int, len(c.Args.Services))
	for i, use := range c.Args.Services {
		if !reports(use) {
			moved[i] = leftOut
			continue
		}
		its := name{use.Group, use.Part}
		if _, found := places[its]; !found {
			places[its] = len(sums)
			sums = append(sums, tariff.ServiceUse{Group: use.Group, Part: use.Part, Service: use.Service})
		}
		moved[i] = places[its]
		addUsage(&sums[moved[i]], use)
	}
	c.Args.Services = sums
	for i, e := range c.entries {
		if e.place != leftOut {
			c.entries[i].place = moved[e.place]
		}
	}
}

func reports(use tariff.ServiceUse) bool {
	return use.Used > 0 || slices.ContainsFunc(use.Others, func(other tariff.Count) bool { return other.Used > 0 })
}

func addUsage(sum *tariff.ServiceUse, use tariff.ServiceUse) {
	sum.Used += use.Used
	for _, other := range use.Others {
		if i := slices.IndexFunc(sum.Others, func(c tariff.Count) bool { return c.Service == other.Service }); i >= 0 {
			sum.Others[i].Used += other.Used
		} else {
			sum.Others = append(sum.Others, other)
		}
	}
}
