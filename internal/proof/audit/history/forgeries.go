package history

import (
	"slices"
	"time"
)

// A forgery spoils a copy of a sound record, at a top-up that was answered and at a later read of its account. The named check must catch it.
type forgery struct {
	name, check string
	spoil       func(h *History, write, read *Command)
}

func eachAnswer(c *Command, spoil func(*Answer)) {
	for _, a := range c.Attempts {
		if a.Answer != nil {
			spoil(a.Answer)
		}
	}
}

var forgeries = []forgery{
	{"a lost write", "replay", func(_ *History, write, read *Command) { read.Answer().Reply.Balance -= write.Args.Amount }},
	{"a write that was applied twice", "replay", func(_ *History, write, read *Command) { read.Answer().Reply.Balance += write.Args.Amount }},
	{"a record that was converted twice", "replay", func(_ *History, _, read *Command) { read.Answer().Reply.Layout++ }},
	{"a refused write that ran", "replay", func(_ *History, write, _ *Command) { write.Attempts = []Attempt{{Code: "overloaded"}} }},
	{"a stale read", "order", func(_ *History, write, read *Command) { read.Answer().Index = write.Answer().Index - 1 }},
	{"a copy that ran again", "once", func(_ *History, write, _ *Command) {
		again := *write.Answer()
		again.Index++
		write.Attempts = append(write.Attempts, Attempt{Answer: &again})
	}},
	{"an answer from a first copy that was undone", "order", func(_ *History, write, read *Command) {
		eachAnswer(write, func(a *Answer) { a.Index = read.Answer().Index })
	}},
	{"a wrong version", "version", func(_ *History, write, _ *Command) { eachAnswer(write, func(a *Answer) { a.Version++ }) }},
	{"a key that was not kept", "kept", func(_ *History, write, _ *Command) { write.Attempts[0].KeptUntil = 0 }},
	{"an answer from a minority", "minority", func(h *History, _, read *Command) {
		a := read.Attempts[0]
		h.Cuts = append(slices.Clip(h.Cuts), Cut{a.Replica, a.Sent - time.Millisecond, a.Ended + time.Millisecond})
	}},
	{"another history with no override", "history", func(h *History, _, read *Command) { h.Overrides, read.Attempts[0].History = nil, "another" }},
	{"a fork", "digest", func(h *History, _, _ *Command) {
		forked := h.Statuses[len(h.Statuses)-1]
		forked.Digest.Value += "0"
		h.Statuses = append(slices.Clip(h.Statuses), forked)
	}},
	{"a hole in the feed", "feed", func(h *History, write, _ *Command) {
		h.Readings = append(slices.Clip(h.Readings), Reading{After: write.Answer().Index - 1, Through: write.Answer().Index})
	}},
}

// Forge plants violations in copies of a sound record, one at a time. It returns how many, and the names of those that the check missed.
func Forge(h *History) (planted int, missed []string) {
	// The last top-up of an opened account that was answered at once, and the final read of that account.
	var write, read int
	reads := map[string]int{}
	for i, c := range slices.Backward(h.Commands) {
		if len(c.Attempts) != 1 || c.Answer() == nil || c.Loose || c.OwnID {
			continue
		}
		if later, found := reads[c.Args.Account]; found && c.Method == "topup" && c.Attempts[0].Ended < h.Commands[later].Attempts[0].Sent {
			write, read = i, later
			break
		}
		if c.Method == "read" && c.Answer().Reply.Found {
			reads[c.Args.Account] = i
		}
	}
	if read == 0 {
		return 0, []string{"every one, since no top-up was read back"}
	}
	lean := *h // which is quicker to check
	lean.Readings, lean.Exports, lean.Statuses = nil, nil, h.Statuses[len(h.Statuses)-1:]
	if Check(&lean) != nil {
		return 0, []string{"every one, since the record fails without them"}
	}
	for _, f := range forgeries {
		forged := lean
		forged.Commands = slices.Clone(h.Commands)
		for _, i := range []int{write, read} {
			c, attempt, answer := *h.Commands[i], h.Commands[i].Attempts[0], *h.Commands[i].Answer()
			attempt.Answer = &answer
			c.Attempts, forged.Commands[i] = []Attempt{attempt}, &c
		}
		f.spoil(&forged, forged.Commands[write], forged.Commands[read])
		if !slices.ContainsFunc(Check(&forged), func(v Violation) bool { return v.Check == f.check }) {
			missed = append(missed, f.name)
		}
	}
	return len(forgeries), missed
}
