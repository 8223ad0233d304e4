//go:build long

package sim

// This file compares settings of the patience over many years of outages. The real replicas run through
// every spell of trouble that touches half of the voters. The calm between spells is skipped, and so is the rest of
// any wait that has outlasted the patience. The rates are our assumptions: see journal/healing-after-a-lost-site.md.

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica/consensus"
)

var (
	years     = flag.Uint64("years", 20, "how many years of outages to simulate")
	patiences = flag.String("patiences", "5m,forever", "the settings to compare over those years")
)

type harm int

const (
	processEnds harm = iota // the others see it end, and its witness stays
	powerFails              // in silence
	machineDies             // in silence, and an empty one replaces it
	linkFails               // in silence
)

// A hazard is one kind of outage. Its lengths are log-normal.
type hazard struct {
	harm    harm
	strikes string  // a "machine", a "site", or "many" machines at once
	perYear float64 // for each of those
	median  time.Duration
}

const day = 24 * time.Hour

var machineHazards = []hazard{
	{processEnds, "machine", 2, 10 * time.Second},
	{powerFails, "machine", 2, 5 * time.Minute},
	{machineDies, "machine", .1, day},
	{machineDies, "site", .01, 7 * day},
}

var climates = map[string][]hazard{
	"usual": slices.Concat(machineHazards, []hazard{
		{linkFails, "site", 2, 20 * time.Minute},
		{powerFails, "site", .3, time.Hour},
		{powerFails, "many", .1, 5 * time.Minute},
	}),
	// This one is unkind to excusal: sites are often cut off, seldom lose power, and never reboot together.
	"bad-links": slices.Concat(machineHazards, []hazard{
		{linkFails, "site", 12, 20 * time.Minute},
		{powerFails, "site", .05, time.Hour},
	}),
}

type outage struct {
	harm        harm
	victims     consensus.Set
	from, until time.Duration
}

// targets returns the sets of voters that a hazard strikes, each on its own.
func (h hazard) targets(rng *rand.Rand, size int) []consensus.Set {
	sets := make([]consensus.Set, map[string]int{"machine": size, "site": 3, "many": 1}[h.strikes])
	for i := range size {
		if h.strikes != "many" || rng.IntN(3) > 0 {
			sets[i%len(sets)] = sets[i%len(sets)].With(i + 1)
		}
	}
	return sets
}

// drawYear returns a year's outages, in order.
func drawYear(rng *rand.Rand, climate []hazard, size int) (outages []outage) {
	for _, h := range climate {
		for _, victims := range h.targets(rng, size) {
			for at := rng.ExpFloat64() / h.perYear; at < 1; at += rng.ExpFloat64() / h.perYear {
				from, lasts := time.Duration(at*float64(year)), float64(h.median)*math.Exp(1.2*rng.NormFloat64())
				outages = append(outages, outage{h.harm, victims, from, from + time.Duration(lasts)})
			}
		}
	}
	slices.SortFunc(outages, func(a, b outage) int { return cmp.Compare(a.from, b.from) })
	return outages
}

// riskySpells groups outages that overlap, and returns the groups that leave no majority untouched.
func riskySpells(outages []outage, size int) (spells [][]outage) {
	for len(outages) > 0 {
		n, until, touched := 0, outages[0].until, consensus.Set(consensus.Set{})
		for ; n < len(outages) && outages[n].from <= until; n++ {
			until, touched = max(until, outages[n].until), touched.Or(outages[n].victims)
		}
		if 2*touched.Len() >= size {
			spells = append(spells, outages[:n])
		}
		outages = outages[n:]
	}
	return spells
}

// operatorTakes is how long a person may need to decide on an override.
const operatorTakes = 30 * time.Minute

// downtime is the time for which a cluster was stopped.
type downtime struct {
	spells       int
	noMajority   time.Duration // which no policy can help
	waits        int           // the stops in which a majority was up and connected
	waiting      time.Duration // if nobody acts
	untilVouched time.Duration // if an operator ends each wait
}

func (d downtime) String() string {
	yearly := func(total time.Duration) float64 { return total.Minutes() / float64(*years) }
	return fmt.Sprintf("%d spells, %d waits beside a majority. Minutes a year: %.1f without a majority, and %.2f waiting, or %.2f with an operator",
		d.spells, d.waits, yearly(d.noMajority), yearly(d.waiting), yearly(d.untilVouched))
}

func TestYearsOfOutages(t *testing.T) {
	t.Parallel()
	for name, climate := range climates {
		for _, size := range []int{7, 9} {
			for text := range strings.SplitSeq(*patiences, ",") {
				t.Run(fmt.Sprint(name, "/", size, "/", text), func(t *testing.T) {
					t.Parallel()
					var patience voters.Patience
					if err := patience.UnmarshalText([]byte(text)); err != nil {
						t.Fatal(err)
					}
					t.Log(t.Name(), liveYears(t, climate, size, patience))
				})
			}
		}
	}
}

// liveYears requires the cluster to get over each spell by itself, with nothing lost.
func liveYears(t *testing.T, climate []hazard, size int, patience voters.Patience) (total downtime) {
	for seed := range *years {
		for _, spell := range riskySpells(drawYear(rand.New(rand.NewPCG(seed, 7)), climate, size), size) {
			if losesMostDisks(spell, size) {
				continue
			}
			s := newStory(t, fmt.Sprint("voters ", size), seed)
			if err := s.open(func() { s.liveThrough(spell, patience, &total) }); err != nil {
				t.Errorf("year %d, %+v: %v", seed, spell, err)
			}
		}
	}
	return total
}

// losesMostDisks reports whether a spell may need a restore, whatever the policy.
func losesMostDisks(spell []outage, size int) bool {
	var lost consensus.Set
	for _, o := range spell {
		if o.harm == machineDies {
			lost = lost.Or(o.victims)
		}
	}
	return 2*lost.Len() > size
}

// liveThrough runs a spell so much faster that the patience takes ten seconds. Each stage gets the time for an election, however short it is.
func (s *story) liveThrough(spell []outage, patience voters.Patience, total *downtime) {
	const scaled, leastStage = 10 * time.Second, 500 * time.Millisecond
	speed, longestStage := time.Duration(patience)/scaled, scaled+time.Second
	if patience == voters.Forever {
		speed, longestStage = 1, time.Second
		s.setPatience(patience)
	} else {
		s.setPatience(voters.Patience(scaled))
	}
	s.do("pay 1")
	var times []time.Duration
	for _, o := range spell {
		times = append(times, o.from, o.until)
	}
	slices.Sort(times)
	var waited time.Duration
	for i, at := range times[:len(times)-1] {
		lasts, connected := times[i+1]-at, s.enact(spell, at)
		s.runFor(leastStage)
		for left := min(lasts/speed, longestStage) - leastStage; left > 0 && !s.excusesJust(s.voters()-connected); left -= leastStage {
			s.runFor(min(left, leastStage))
		}
		switch {
		case connected < s.majority():
			total.noMajority += lasts
		case !s.answersAPing():
			waited += lasts
		}
	}
	s.enact(spell, times[len(times)-1])
	s.forgetOldKeys()
	s.audit()
	if total.spells++; waited > 0 {
		total.waits++
		total.waiting += waited
		total.untilVouched += min(waited, operatorTakes)
	}
}

// enact brings the hosts and links to their state at one time in a spell, and returns how many voters are up and not cut off.
func (s *story) enact(spell []outage, at time.Duration) (connected int) {
	var down, cutOff consensus.Set
	clear(s.cut)
	for _, o := range spell {
		switch {
		case at < o.from || at >= o.until:
		case o.harm == linkFails:
			cutOff = cutOff.Or(o.victims)
			s.sever(o.victims)
		default:
			down = down.Or(o.victims)
			for voter := range o.victims.All() {
				s.inflict(o.harm, s.machines[voter])
			}
		}
	}
	s.each(func(h *host) {
		if !down.Has(h.voter) {
			h.start()
		}
	})
	return s.voters() - down.Or(cutOff).Len()
}

// sever adds to the links that are cut.
func (s *story) sever(site consensus.Set) {
	s.hold = false
	for voter := range s.cut {
		if site.Has(voter) {
			s.cut[voter] |= ^site[0]
		} else {
			s.cut[voter] |= site[0]
		}
	}
}

func (s *story) inflict(harm harm, h *host) {
	switch {
	case harm == processEnds && h.boot != nil:
		h.stop()
		s.hangUp(h)
	case harm == powerFails:
		h.crash()
	case harm == machineDies:
		h.crash()
		h.swapDisk(image{blank: true})
	}
}

// excusesJust reports whether a voter that serves has excused so many, and waits for no other. More time would change nothing.
func (s *story) excusesJust(away int) bool {
	return slices.ContainsFunc(s.machines[1:], func(h *host) bool {
		if h.boot == nil {
			return false
		}
		said := h.boot.replica.Status()
		return said.Margin != nil && said.Margin.PowerCut && len(said.Excused) == away
	})
}

// answersAPing gives the cluster a few seconds to answer at any replica.
func (s *story) answersAPing() (answered bool) {
	ping := command.Encode(command.Ping{})
	for try := 0; try < 20 && !answered; try++ {
		s.each(func(h *host) {
			if b := h.boot; b != nil && b.replica.Status().State == status.Serving {
				b.on(0, func() {
					b.replica.Submit(ping, func(_ machine.Receipt, err error) { answered = answered || err == nil })
				})
			}
		})
		s.runUntil(200*time.Millisecond, func() bool { return answered })
	}
	return answered
}
