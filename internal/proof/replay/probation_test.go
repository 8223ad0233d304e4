package replay

import (
	"flag"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/release"
)

var probationCalls = flag.Int("probation.calls", 0, "measure the limits of a probation on so many calls of every workload")

// An ending is how one call of a workload ended, by Lanterna's model.
type ending struct {
	kind            workload.Kind
	account, client uint32
	protocol.Outcomes
}

func (e ending) opinion(keepsLayout bool) outcomes.Opinion {
	switch {
	case !keepsLayout:
		return outcomes.CannotRun
	case e.OK() > 0:
		return outcomes.WouldAccept
	}
	return outcomes.WouldNotAccept
}

// endings returns those of a workload's first calls, under one version.
func endings(t *testing.T, f workload.File, label string, calls int) (all []ending) {
	f.Accounts = min(f.Accounts, calls)
	people, began := f.Population(), time.Date(2027, 3, 1, 12, 0, 0, 0, time.UTC)
	ledger := model.NewFor(people.First(), uint64(people.Accounts))
	for op := range people.Provision() {
		ledger.Apply(began, people.Args(op))
	}
	for _, next := range []string{"v2", "v3"} {
		if v, _ := model.ParseVersion(next); next <= label {
			if err := ledger.Activate(v, began); err != nil {
				t.Fatal(err)
			}
		}
	}
	for c := range f.Commands() {
		e := ending{c.Kind, c.Account, uint32(c.Client), protocol.Outcomes{Calls: 1}}
		if ledger.Apply(began.Add(c.Due), people.Args(c.Op)).Outcome == model.Declined {
			e.Declined = 1
		}
		if all = append(all, e); len(all) == calls {
			break
		}
	}
	return all
}

// A defect says how a call ends under faulty rules. The number picks their victims.
type defect func(e ending, victims uint32) protocol.Outcomes

func noDefect(e ending, _ uint32) protocol.Outcomes { return e.Outcomes }

func declinesCharges(e ending, _ uint32) protocol.Outcomes {
	if e.kind == workload.Charge {
		return protocol.Outcomes{Calls: 1, Declined: 1}
	}
	return e.Outcomes
}

func declinesHalfTheCharges(e ending, victims uint32) protocol.Outcomes {
	if rand.NewPCG(uint64(e.account)<<32|uint64(e.client), uint64(victims)).Uint64()%2 == 0 {
		return declinesCharges(e, victims)
	}
	return e.Outcomes
}

func failsACohort(e ending, victims uint32) protocol.Outcomes {
	if rand.NewPCG(uint64(e.account), uint64(victims)).Uint64()%100 == 0 {
		return protocol.Outcomes{Calls: 1, Failed: 1}
	}
	return e.Outcomes
}

func failsChargesOfACohort(e ending, victims uint32) protocol.Outcomes {
	if e.kind == workload.Charge {
		return failsACohort(e, victims)
	}
	return e.Outcomes
}

// failsRarely is about what Lanterna's bad variant does, which the drill needs to stay active.
func failsRarely(e ending, victims uint32) protocol.Outcomes {
	if rand.NewPCG(uint64(e.account)<<32|uint64(e.client), uint64(victims)).Uint64()%997 == 0 {
		return protocol.Outcomes{Calls: 1, Failed: 1}
	}
	return e.Outcomes
}

// rollbacks upgrades from old to next after every 5,000 calls, and counts the jumps. The clients have one trusted name, two others, or one each, by turns.
// If the layout is kept, the rules without the defect give the second opinions.
func rollbacks(old, next []ending, d defect, l outcomes.Limits, keepsLayout bool) (jumps, upgrades int) {
	const every, methods = 5000, 256
	positions := make([]int, methods)
	for i := range positions {
		positions[i] = i
	}
	window := int(protocol.UsualTerms.Window)
	for at := every; at+window <= len(next); at += every {
		names := []uint32{1, 2, 1 << 20}[upgrades%3]
		upgrades++
		counts := outcomes.Counts{Recent: make([]outcomes.Split, methods)}
		partyOf := func(e ending) outcomes.Party {
			if names == 1 {
				return outcomes.Trusted
			}
			return counts.PartyOf(outcomes.Caller(1 + e.client%names))
		}
		for _, e := range old[max(at-100_000, 0):at] {
			counts.Remember(int(e.kind), partyOf(e), e.Outcomes)
		}
		counts = counts.NextOnProbation(l, 0, positions, release.Highest)
		for _, e := range next[at : at+window] {
			p, by, call, finding := counts.Probation, partyOf(e), d(e, uint32(at)), outcomes.Nothing
			p.Count(int(e.kind), by, call)
			if call.Declined > 0 {
				finding = p.Declined(int(e.kind), by, func() outcomes.Opinion { return e.opinion(keepsLayout) })
			} else if call.Failed > 0 {
				finding, _ = p.Failed(int(e.kind), by, outcomes.Failure{Source: by, Counts: true}, protocol.UsualTerms, release.Highest)
			}
			if finding == outcomes.AtFault {
				jumps++
				break
			}
		}
	}
	return jumps, upgrades
}

// probationWorkloads returns those to try, and how many calls of each.
func probationWorkloads(t *testing.T) (files []*workload.File, calls int) {
	pattern, calls := "smoke", 40_000
	if *probationCalls > 0 {
		pattern, calls = "*", *probationCalls
	}
	for _, path := range must(filepath.Glob("../../../workloads/" + pattern + ".json"))(t) {
		files = append(files, must(workload.Read(path))(t))
	}
	if len(files) == 0 {
		t.Fatal("there are no workloads")
	}
	return files, calls
}

// With -probation.calls it runs every workload, and logs what other limits would do: see journal/watching-declines.md.
func TestTheUsualLimitsOnTheWorkloads(t *testing.T) {
	limits := []outcomes.Limits{outcomes.Usual}
	if *probationCalls > 0 {
		limits = append(limits, []outcomes.Limits{{Declined: 2500, Failed: 50}, {Declined: 5000, Failed: 30}, {Declined: 7500, Failed: 10}}...)
	}
	files, calls := probationWorkloads(t)
	for _, f := range files {
		rush := func(share float64) []ending {
			poor := *f
			poor.LowBalanceShare = share
			return endings(t, poor, "v2", calls)
		}
		v1, v2 := endings(t, *f, "v1", calls), endings(t, *f, "v2", calls)
		for _, c := range []struct {
			name          string
			next          []ending
			defect        defect
			never, always bool
			keepsLayout   bool
		}{
			{"v2", v2, noDefect, true, false, false},
			{"v3", endings(t, *f, "v3", calls), noDefect, true, false, false},
			{"half-empty", rush(0.5), noDefect, true, false, false},
			{"all-empty", rush(1), noDefect, false, false, false},
			{"declines-charges", v2, declinesCharges, false, true, false},
			{"declines-charges-asked", v2, declinesCharges, false, true, true},
			{"declines-half-asked", v2, declinesHalfTheCharges, false, true, true},
			{"fails-cohort", v2, failsACohort, false, true, false},
			{"fails-cohort-charges", v2, failsChargesOfACohort, false, false, false},
			{"fails-rarely", v2, failsRarely, false, false, false},
		} {
			for _, l := range limits {
				jumps, upgrades := rollbacks(v1, c.next, c.defect, l, c.keepsLayout)
				t.Logf("%s %s %d/%d: %d of %d", f.Name, c.name, l.Declined, l.Failed, jumps, upgrades)
				if l == outcomes.Usual && (c.never && jumps > 0 || c.always && jumps < upgrades) {
					t.Errorf("in %s, %s was rolled back after %d of %d upgrades", f.Name, c.name, jumps, upgrades)
				}
			}
		}
	}
}
