package history

import (
	"slices"
	"sort"
	"time"
)

// Write is one line of the feed.
type Write struct {
	Answer
	Caller, Method string
	Args           Args
	Keys           []string
}

// Reading is a stretch of the feed, which claims to hold every write after one index and through another.
type Reading struct {
	Via            string
	After, Through uint64
	Writes         []Write
	Precision      time.Duration `json:",omitempty"` // to which its times are cut
}

// Record is an account as it is stored. Its money is multiplied by its layout.
type Record struct {
	Balance, Held, Spent, Layout int64
	Chain                        uint64
}

// Export claims to be every record as of one index.
type Export struct {
	Via     string
	Index   uint64
	Version uint32
	Money   int64
	Records map[string]Record
}

// looseDoubts returns the top-ups that may have run once, by their accounts.
func (c *checker) looseDoubts() map[string]*Command {
	doubts := map[string]*Command{}
	for _, command := range c.Commands {
		if command.Loose && command.InDoubt() {
			doubts[command.Args.Account] = command
		}
	}
	return doubts
}

// feed checks that each reading holds the writes of its stretch as they were answered, in order, and no others.
// A top-up in doubt may appear at one index, if a read found its money. Then every reading of that index must have it.
func (c *checker) feed(ran []execution) {
	doubts, absent := c.looseDoubts(), map[string]uint64{}
	for _, e := range ran {
		if e.Reads() && !e.answer.Reply.Found {
			absent[e.Args.Account] = e.answer.Index
		}
	}
	writes := slices.DeleteFunc(slices.Clone(ran), execution.Reads)
	writes = append(writes, c.knocks()...)
	for _, r := range c.Readings {
		for _, w := range r.Writes {
			if doubt := doubts[w.Args.Account]; doubt != nil && absent[w.Args.Account] < w.Index {
				writes = append(writes, execution{Command: doubt, answer: w.Answer})
				delete(doubts, w.Args.Account)
			}
		}
	}
	sort.SliceStable(writes, func(i, j int) bool { return writes[i].answer.Index < writes[j].answer.Index })
	upTo := func(index uint64) int {
		return sort.Search(len(writes), func(i int) bool { return writes[i].answer.Index > index })
	}
	for _, r := range c.Readings {
		if r.Through < r.After {
			c.fail("feed", "%s went back from %d to %d", r.Via, r.After, r.Through)
			continue
		}
		c.reading(r, writes[upTo(r.After):upTo(r.Through)])
	}
}

// knocks returns those that ran: each that was answered, and no more from the feed than were left in doubt.
func (c *checker) knocks() (ran []execution) {
	knock, seen, doubts := &Command{Method: "charge", Args: Args{Account: "nobody", Amount: 1}}, map[uint64]bool{}, 0
	for _, a := range c.Knocks {
		if a.Unknown {
			doubts++
		} else if a.Answer != nil && !seen[a.Answer.Index] {
			seen[a.Answer.Index], ran = true, append(ran, execution{Command: knock, answer: *a.Answer})
		}
	}
	for _, r := range c.Readings {
		for _, w := range r.Writes {
			if w.Args == knock.Args && w.Outcome == "declined" && !seen[w.Index] && doubts > 0 {
				seen[w.Index], ran, doubts = true, append(ran, execution{Command: knock, answer: w.Answer}), doubts-1
			}
		}
	}
	return ran
}

func (c *checker) reading(r Reading, want []execution) {
	for i := range max(len(want), len(r.Writes)) {
		switch {
		case i == len(r.Writes) || i < len(want) && want[i].answer.Index < r.Writes[i].Index:
			c.fail("feed", "%s, from %d to %d, lacks index %d, token %d", r.Via, r.After, r.Through, want[i].answer.Index, want[i].Args.Token)
		case i == len(want) || want[i].answer.Index > r.Writes[i].Index:
			c.fail("feed", "%s, from %d to %d, has a write that did not run there: %+v", r.Via, r.After, r.Through, r.Writes[i])
		case !want[i].fedAs(r.Writes[i], r.Precision):
			c.fail("feed", "%s has %+v for %s %+v, which was answered %+v", r.Via, r.Writes[i], want[i].Method, want[i].Args, want[i].answer)
		default:
			continue
		}
		return
	}
}

func (e execution) fedAs(w Write, precision time.Duration) bool {
	e.answer.Time -= e.answer.Time % max(int64(precision), 1)
	touched := len(w.Keys) > 0 && w.Keys[0] == e.Args.Account && (e.Method != "transfer" || slices.Contains(w.Keys, e.Args.To))
	return touched && w.Answer == e.answer && w.Method == e.Method && w.Args == e.Args && (e.Caller == "" || w.Caller == e.Caller)
}

// exports checks that each export is the model's state at its index, in the active layout, and that its total adds up.
func (c *checker) exports(ran []execution) {
	exports, doubts := slices.Clone(c.Exports), c.looseDoubts()
	sort.SliceStable(exports, func(i, j int) bool { return exports[i].Index < exports[j].Index })
	m := newModel(c.Versions)
	for _, x := range exports {
		for ; len(ran) > 0 && ran[0].answer.Index <= x.Index; ran = ran[1:] {
			m.run(ran[0].Command, c.versionAt(ran[0].answer.Index), ran[0].answer.Time)
		}
		if !c.ruled(x.Version, x.Index) {
			c.fail("export", "%s names version %d at index %d", x.Via, x.Version, x.Index)
			continue
		}
		v, money, known := c.Versions[x.Version-1], int64(0), 0
		for key, got := range x.Records {
			a, found := m.get(key, v)
			if found {
				known++
			} else if doubt := doubts[key]; doubt != nil {
				a.balance, a.chain, found = doubt.Args.Amount, got.Chain, true
			}
			if want := (Record{a.balance * a.layout, a.held * a.layout, a.spent * a.layout, a.layout, a.chain}); !found || got != want {
				c.fail("export", "%s at index %d has %s as %+v, want %+v", x.Via, x.Index, key, got, want)
			}
			money += a.balance + a.held + a.spent
		}
		if known != len(m.accounts) || money != x.Money {
			c.fail("export", "%s at index %d has %d of %d records, and a total of %d for %d", x.Via, x.Index, known, len(m.accounts), x.Money, money)
		}
	}
}
