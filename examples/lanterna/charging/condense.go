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
	uses, entries := c.Args.Services, c.entries
	// The rules judge a sum as one report, so one that may be impossible stays apart. If those are too many, only the larger ones do.
	for leeway := int64(1); ; leeway *= 4 {
		apart := func(use tariff.ServiceUse) bool { return use.Used/leeway > tariff.AlwaysPossible(use.Service) }
		c.Args.Services, c.entries = uses, slices.Clone(entries)
		c.fit(apart)
		if len(c.Args.Services) <= tariff.MaxServices || !slices.ContainsFunc(c.Args.Services, apart) {
			break
		}
	}
	if last := uses[len(uses)-1]; last.Hint() != 0 && len(c.Args.Services) < tariff.MaxServices {
		c.Args.Services = append(c.Args.Services, last)
	}
}

// fit adds up the entries of each name, and then those of as few rating groups as will do, since a sum ends no grant, and does not say which it has used.
func (c *Call) fit(apart func(tariff.ServiceUse) bool) {
	c.sum(apart)
	stays := func(use tariff.ServiceUse) bool { return apart(use) || use.Part == tariff.OfflinePart }
	sizes := map[uint32]int{}
	for _, use := range c.Args.Services {
		if !stays(use) {
			sizes[use.Group]++
		}
	}
	chosen, excess := map[uint32]bool{}, len(c.Args.Services)-tariff.MaxServices
	for _, group := range slices.SortedFunc(maps.Keys(sizes), func(a, b uint32) int { return cmp.Or(sizes[b]-sizes[a], cmp.Compare(a, b)) }) {
		chosen[group] = excess > 0
		excess -= sizes[group] - 1
	}
	for i, use := range c.Args.Services {
		if chosen[use.Group] && !stays(use) {
			c.Args.Services[i].Part = tariff.SumPart
		}
	}
	c.sum(apart)
}

// sum leaves in the arguments one entry for each name that has usage, and none that wants anything. A rating group has only one service.
func (c *Call) sum(apart func(tariff.ServiceUse) bool) {
	type name struct {
		group uint32
		part  uint64
		alone int
	}
	var sums []tariff.ServiceUse
	places, moved := map[name]int{}, make([]int, len(c.Args.Services))
	for i, use := range c.Args.Services {
		if !reports(use) {
			moved[i] = leftOut
			continue
		}
		its := name{group: use.Group, part: use.Part}
		if apart(use) {
			its.alone = i + 1
		}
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
