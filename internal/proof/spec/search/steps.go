package main

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
)

func memo[T any](compute func(uint32) T) func(uint32) T {
	var results []T
	var done []bool
	return func(id uint32) T {
		for int(id) >= len(done) {
			results, done = append(results, *new(T)), append(done, false)
		}
		if !done[id] {
			results[id], done[id] = compute(id), true
		}
		return results[id]
	}
}

// reach lists where a voter's own steps can take it. It goes no further than a goal.
func (f *facts) reach(v voter, goal func(*voter) bool) (found []voter) {
	seen := map[voter]bool{v: true}
	for queue := []voter{v}; len(queue) > 0; queue = queue[1:] {
		if goal == nil || goal(&queue[0]) {
			if found = append(found, queue[0]); goal != nil {
				continue
			}
		}
		if *plain {
			break
		}
		for _, n := range f.steps(queue[0]) {
			if !seen[n] {
				seen[n], queue = true, append(queue, n)
			}
		}
	}
	return found
}

// best changes each voter, and drops those that another outdoes.
func (b *bucket) best(list []voter, change func(voter) voter) (ids []uint32) {
	var all []voter
	for _, v := range list {
		if v = b.tidy(change(v)); !slices.Contains(all, v) {
			all = append(all, v)
		}
	}
	for _, v := range all {
		if !slices.ContainsFunc(all, func(o voter) bool { return o != v && b.outdoes(&o, &v) && !b.outdoes(&v, &o) }) {
			ids = append(ids, b.id(v))
		}
	}
	return ids
}

func (v *voter) moved() bool { return v.elsewhere.commit != 0 }

func same(v voter) voter { return v }

// faults adds all that can happen without changing the world, and returns every state.
func (b *bucket) faults() (queue []state) {
	type options struct{ wiped, healed, left, back, single []uint32 }
	useful := !b.spent || bootsAnyTime()
	optionsOf := memo(func(id uint32) (o options) {
		v := b.voters[id]
		all := b.reach(v, nil)
		o.wiped = b.best(all, wipe)
		if v.old {
			o.healed = b.best(b.reach(v, func(v *voter) bool { return !v.old }), same)
		}
		if v.moved() {
			o.back = b.best(all, b.comeBack)
		} else if *movers > 0 {
			o.left = b.best(slices.DeleteFunc(all, func(v voter) bool { return v.unproven && v.claim == 0 }), b.leave)
		}
		if *plain {
			for _, n := range append(b.steps(v), reboot(v)) {
				o.single = append(o.single, b.id(n))
			}
		}
		return o
	})
	minority := (*voters - 1) / 2
	if *without == "OLD" {
		minority++
	}
	sieve, queue := b.sift(thin(slices.Collect(maps.Keys(b.states))))
	for next := 0; next < len(queue) && (*sample == 0 || next < 4**sample); next++ {
		if *sample > 0 {
			other := next + rand.IntN(len(queue)-next)
			queue[next], queue[other] = queue[other], queue[next]
		}
		s := queue[next]
		try := func(i int, ids []uint32, what string) {
			for _, id := range ids {
				n := s
				n.ids[i], n.booting = id, !*plain && !bootsAnyTime()
				if n, added := b.add(n, origin{b, s, what}); added && sieve.admit(n) {
					queue = append(queue, n)
				}
			}
		}
		full := b.count(s, func(v *voter) bool { return v.old }) == minority
		mayLeave := b.count(s, (*voter).moved) < *movers
		for i, id := range s.ids[:*voters] {
			if i > 0 && id == s.ids[i-1] {
				continue
			}
			o := optionsOf(id)
			if useful && (!full || b.voters[id].old) {
				try(i, o.wiped, "a disk is lost")
				try(i, o.back, "a voter returns to its first machine")
			}
			if useful && full {
				try(i, o.healed, "an old disk catches up")
			}
			if useful && mayLeave {
				try(i, o.left, "a voter moves to another machine")
			}
			try(i, o.single, "a voter takes a step")
		}
	}
	return thin(queue)
}

func thin(states []state) []state {
	if *sample == 0 || len(states) <= *sample {
		return states
	}
	rand.Shuffle(len(states), func(i, j int) { states[i], states[j] = states[j], states[i] })
	return states[:*sample]
}

// product emits every way to choose one option for each voter.
func product(options *[maxVoters][]uint32, emit func(state)) {
	var s state
	var choose func(i, first int)
	choose = func(i, first int) {
		if i == *voters {
			emit(s)
			return
		}
		if i == 0 || !slices.Equal(options[i], options[i-1]) {
			first = 0
		}
		for k := first; k < len(options[i]); k++ {
			s.ids[i] = options[i][k]
			choose(i+1, k)
		}
	}
	choose(0, 0)
}

// complete ends a tally in every way that rule 3 allows, and moves to the world after.
func (b *bucket) complete(states []state, t tally, after world, what, violation string) {
	to := newBucket(after)
	if violation = cmp.Or(violation, to.violation()); violation == "" {
		if to = bucketOf(after); to.harmless() {
			return
		}
	}
	to.Lock()
	defer to.Unlock()
	type options struct {
		stay, sure, present []uint32
		barred, waived      bool
		gave                uint8
	}
	optionsOf := memo(func(id uint32) (o options) {
		v := b.voters[id]
		o.barred, o.waived = b.seat(&v, t)
		o.gave, o.stay = v.gave(t), []uint32{to.id(v)}
		o.sure = to.best(b.reach(v, func(v *voter) bool { return v.gave(t) == proven }), same)
		o.present = to.best(b.reach(v, func(v *voter) bool { return v.gave(t) >= unproven }), same)
		return o
	})
	for _, s := range states {
		if s.booting {
			continue
		}
		emit := func(n state) {
			if n, _ = to.add(n, origin{b, s, what}); violation != "" {
				report(to, n, violation)
			}
		}
		var each [maxVoters]options
		var choice [maxVoters][]uint32
		need := *voters/2 + 1
		for i, id := range s.ids[:*voters] {
			o := optionsOf(id)
			if each[i], choice[i] = o, o.present; o.waived {
				choice[i] = o.stay
			}
			if o.gave == proven && !o.barred {
				need--
			}
		}
		product(&choice, emit) // all voters

		var majority func(i, need int, skipped bool)
		majority = func(i, need int, skipped bool) {
			if i == *voters {
				if need <= 0 {
					product(&choice, emit)
				}
				return
			}
			o := &each[i]
			twinSkipped := skipped && s.ids[i] == s.ids[i-1]
			if need > 0 && !o.barred && o.gave != proven && len(o.sure) > 0 && !twinSkipped {
				choice[i] = o.sure
				majority(i+1, need-1, false)
			}
			if choice[i] = o.stay; need < *voters-i {
				majority(i+1, need, true)
			}
		}
		majority(0, need, false)
	}
}

func (b *bucket) campaign(states []state, c campaign) {
	after := b.world
	slot := int(c.term - 1)
	if b.used(c.term) {
		slot = 0
	}
	after.campaigns[slot], after.begun = c, after.begun+1
	// A shortest violation has no gap among its terms, and at most one rival campaign.
	gaps := 0
	for t := uint8(2); t < after.lastTerm(); t++ {
		if !after.used(t) {
			gaps++
		}
	}
	if b.campaigns[slot].term != 0 || gaps > *campaigns-int(after.begun) {
		return
	}
	to := bucketOf(after)
	if to.harmless() {
		return
	}
	to.Lock()
	defer to.Unlock()
	ask := memo(func(id uint32) uint32 {
		v := b.voters[id]
		v.ballots[slot] = asked
		return to.id(v)
	})
	what := fmt.Sprintf("a campaign begins for term %d, with log %v", c.term, c.log)
	for _, s := range states {
		var n state
		for i, id := range s.ids[:*voters] {
			n.ids[i] = ask(id)
		}
		to.add(n, origin{b, s, what})
	}
}

// append adds an entry, which may excuse or readmit any one voter, present or not, or readmit all at once.
func (b *bucket) append(states []state, term uint8) {
	after := b.world
	after.reigns[term].appended++
	parent, e := b.tip(term), after.tip(term)
	to := bucketOf(after)
	if to.harmless() {
		return
	}
	to.Lock()
	defer to.Unlock()
	type options struct{ bystander, subject []uint32 }
	optionsOf := memo(func(id uint32) (o options) {
		for _, v := range b.hear(b.voters[id], parent, e) {
			o.bystander = append(o.bystander, to.id(v))
			v.about |= e.set()
			o.subject = append(o.subject, to.id(v))
		}
		return o
	})
	excused := func(v *voter) bool { return v.excusedIn(b.path[parent]) }
	what := fmt.Sprintf("entry %v is appended after %v", e, parent)
	for _, s := range states {
		emit := func(n state) { to.add(n, origin{b, s, what}) }
		var choice [maxVoters][]uint32
		made := 0
		for i, id := range s.ids[:*voters] {
			choice[i] = optionsOf(id).bystander
			made += b.voters[id].about.size()
		}
		product(&choice, emit)
		room := b.count(s, excused) < (*voters-1)/2 || *without == "13_MINORITY"
		for i, id := range s.ids[:*voters] {
			if made < *changes && (room || excused(&b.voters[id])) && (i == 0 || id != s.ids[i-1]) {
				choice[i] = optionsOf(id).subject
				product(&choice, emit)
				choice[i] = optionsOf(id).bystander
			}
		}
		if made < *changes && b.count(s, excused) > 1 {
			for i, id := range s.ids[:*voters] {
				if excused(&b.voters[id]) {
					choice[i] = optionsOf(id).subject
				}
			}
			product(&choice, emit)
		}
	}
}

func (b *bucket) explore() {
	states := b.faults()
	visited.Add(int64(len(states)))
	for slot, c := range b.campaigns {
		if c.term != 0 {
			after, violation := b.world, ""
			if after.campaigns[slot] = (campaign{}); after.reigns[c.term].led {
				violation = "a term has two leaders"
			} else {
				after.reigns[c.term] = reign{led: true, inherited: c.log}
			}
			what := fmt.Sprintf("the campaign for term %d, with log %v, is won", c.term, c.log)
			b.complete(states, tally{slot, c.term - 1, c.log}, after, what, violation)
		}
	}
	for e := range b.open.each {
		after := b.world
		after.reigns[e.term()].committed = uint8(e - nth(e.term(), 0))
		b.complete(states, tally{-1, e.term(), e}, after, fmt.Sprintf("entry %v is committed", e), "")
	}
	for t := uint8(1); int(t) <= *campaigns+1; t++ {
		if b.mayAppend() && b.reigns[t].led && b.reigns[t].appended < perTerm {
			b.append(states, t)
		}
		for log := range (b.all | 1).each {
			if b.mayCampaign() && log.term() < t {
				b.campaign(states, campaign{t, log})
			}
		}
	}
	if !*trace {
		b.states, b.ids, b.voters = nil, nil, nil
	}
}
