// Search visits every state of the model in rules.go within the given bounds. It checks
// the witness and the excusal, for more voters than
// Spin can manage. It knows nothing of snapshots, vouching or changes of voters.
//
// It gets to seven voters in three ways. Voters are sorted, so that states which
// differ only in their names are one. And a voter's steps are put off until they
// are needed: for a quorum that then completes, or before a fault of that voter.
// That loses nothing, since a vote or an acknowledgement stays possible until the
// voter itself does something else, and affects nobody until it is counted. In
// the same way, an unproven boot matters only to entries and campaigns that begin
// after it, so it starts just before one of them. Lastly, prune.go drops a state if
// another can do all that it can.
//
// With -plain every step is taken singly, at any time, and no state is dropped.
// Run both ways with -census, on a model that has violations, to check the shortcuts.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

var (
	voters    = flag.Int("voters", 7, "the number of voters")
	entries   = flag.Int("entries", 3, "entries in all, on every branch")
	campaigns = flag.Int("campaigns", 2, "campaigns in all; term 1 has its leader from the start")
	changes   = flag.Int("changes", 9, "how many of the entries may excuse or readmit")
	excused   = flag.Int("excused", 0, "voters that are excused from the start")
	movers    = flag.Int("movers", 0, "voters that may have a witness on another machine at once")
	without   = flag.String("without", "", "a rule to remove, or OLD to allow one more old disk")
	// -plain checks the search's shortcuts, -census counts violations, and -trace explains one. They are off because each takes more time or memory.
	// Set them after a change to the model, or when it fails. Their costs were not measured. See journal/a-majority-that-serves.md.
	plain  = flag.Bool("plain", false, "put off no steps, and restart on true disks too")
	sample = flag.Int("sample", 0, "keep only this many states of each world, at random, so that the search is not exhaustive")
	census = flag.Bool("census", false, "carry on after a violation, and count the worlds that have one")
	trace  = flag.Bool("trace", false, "print the way to a violation")
)

// A state holds indexes into its bucket's voters, in order.
type state struct {
	ids     [maxVoters]uint32
	booting bool // a boot has just started, so an entry or a campaign comes next
}

// A bucket holds all the states of one world.
type bucket struct {
	*facts
	sync.Mutex
	voters  []voter
	ids     map[voter]uint32
	states  map[state]struct{}
	origins map[state]origin // with -trace
}

type origin struct {
	bucket *bucket
	state  state
	what   string
}

var (
	mutex   sync.Mutex
	pending [64]map[world]*bucket // by the number of things that have happened in the world
	visited atomic.Int64
	broken  = map[world]bool{} // with -census
)

func newBucket(w world) *bucket {
	return &bucket{facts: study(w), ids: map[voter]uint32{}, states: map[state]struct{}{}, origins: map[state]origin{}}
}

func bucketOf(w world) *bucket {
	rank := int(w.begun)
	for _, r := range w.reigns {
		if r.led {
			rank += 1 + int(r.appended+r.committed)
		}
	}
	mutex.Lock()
	defer mutex.Unlock()
	if pending[rank] == nil {
		pending[rank] = map[world]*bucket{}
	}
	if pending[rank][w] == nil {
		pending[rank][w] = newBucket(w)
	}
	return pending[rank][w]
}

func (b *bucket) id(v voter) uint32 {
	v = b.tidy(v)
	id, ok := b.ids[v]
	if !ok {
		id = uint32(len(b.voters))
		b.ids[v], b.voters = id, append(b.voters, v)
	}
	return id
}

func (b *bucket) add(s state, from origin) (state, bool) {
	slices.Sort(s.ids[:*voters])
	if _, ok := b.states[s]; ok {
		return s, false
	}
	b.states[s] = struct{}{}
	if *trace {
		b.origins[s] = from
	}
	return s, true
}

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

func (b *bucket) count(s state, is func(*voter) bool) (n int) {
	for _, id := range s.ids[:*voters] {
		if is(&b.voters[id]) {
			n++
		}
	}
	return n
}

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

func main() {
	flag.Parse()
	var start world
	start.reigns[1].led = true
	first := bucketOf(start)
	first.id(voter{disk: disk{term: 1}})
	var all state
	for i := range *excused {
		all.ids[i] = first.id(voter{disk: disk{term: 1}, away: true})
	}
	first.add(all, origin{})
	worlds := 0
	for rank := range pending {
		work := make(chan *bucket)
		var workers sync.WaitGroup
		for range runtime.GOMAXPROCS(0) {
			workers.Go(func() {
				for b := range work {
					b.explore()
				}
			})
		}
		for _, b := range pending[rank] {
			if len(b.states) > 0 {
				worlds++
				work <- b
			}
		}
		close(work)
		workers.Wait()
		pending[rank] = nil
	}
	if *census {
		fmt.Printf("%d sound worlds and %d broken ones\n", worlds, len(broken))
	} else {
		fmt.Printf("no violation in %d states\n", visited.Load())
	}
}

func report(b *bucket, s state, violation string) {
	mutex.Lock()
	defer mutex.Unlock()
	if *census {
		broken[b.world] = true
		return
	}
	var story []string
	for o := b.origins[s]; o.bucket != nil; o = b.origins[s] {
		line := "  " + o.what
		for _, id := range s.ids[:*voters] {
			line += fmt.Sprintf("\n      %v", b.voters[id])
		}
		story, b, s = append(story, line), o.bucket, o.state
	}
	slices.Reverse(story)
	fmt.Println(strings.Join(append(story, "violation: "+violation), "\n"))
	os.Exit(0)
}

func (e entry) String() string {
	return fmt.Sprintf("%d.%d", e.term(), e-nth(e.term(), 0))
}

func (v voter) String() string {
	text := fmt.Sprintf("term %d, log %v", v.term, v.log)
	note := func(is bool, what string) {
		if is {
			text += ", " + what
		}
	}
	note(v.voted, "voted")
	note(v.unproven, "unproven")
	note(v.old, "old")
	note(v.moved(), "moved")
	note(v.claim != 0, "under an old witness")
	note(v.about != 0, fmt.Sprint("excused and readmitted in turn by ", slices.Collect(v.about.each)))
	note(v.saved != 0, fmt.Sprint("acknowledged ", slices.Collect(v.saved.each)))
	return text
}
