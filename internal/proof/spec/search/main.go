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
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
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
