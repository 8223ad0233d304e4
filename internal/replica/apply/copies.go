package apply

import (
	"slices"
	"time"

	"example.com/rulebook/internal/machine"
)

// A client that leaves a stalled replica sends its calls again. Most of their first copies are in the log by then, or nearly.
// So the replica that gets a second copy looks for the first one's receipt after each turn, and answers with that once it
// has been released. The second copy goes to the leader all the same, and whichever comes sooner is the answer.
// See journal/hiding-stalls.md.

const (
	// Each search takes a little of every turn, so they are few and brief.
	mostSearches, searchLasts = 4096, 100 * time.Millisecond
	// An older receipt is given only through the log, since a replica that lags may not know that its caller is revoked.
	oldestFirstCopy = time.Second
)

// A search is for the receipt of a command's first copy.
type search struct {
	command []byte
	since   int64 // the earliest logged time that it accepts

	// These are the loop's.
	until  time.Duration
	found  machine.Receipt // or zero
	answer func(machine.Receipt)
}

type finding struct {
	*search
	receipt machine.Receipt
}

// Search may call answer, on the loop, with the released receipt of a command's earlier copy. It takes the cluster's time.
// The caller stops the search if it gets its answer by other means.
func (a *Applier) Search(command []byte, now time.Time, answer func(machine.Receipt)) (stop func()) {
	s := &search{command: slices.Clone(command), since: now.Add(-oldestFirstCopy).UnixNano(), until: a.cfg.Loop.Elapsed() + searchLasts, answer: answer}
	if len(a.searches) < mostSearches {
		a.searches = append(a.searches, s)
	}
	return func() { s.answer = nil }
}

// openSearches returns those that have found nothing yet, in a list that a job may keep.
func (a *Applier) openSearches() (open []*search) {
	for _, s := range a.searches {
		if s.found.Index == 0 {
			open = append(open, s)
		}
	}
	return open
}

func searchIn(m *machine.Machine, searches []*search) (findings []finding) {
	for _, s := range searches {
		if receipt, ok := m.AnswerAgain(s.command); ok && receipt.Time >= s.since {
			findings = append(findings, finding{s, receipt})
		}
	}
	return findings
}

// forgetFindings is for when the commands after an index are undone.
func (a *Applier) forgetFindings(after uint64) {
	for _, s := range a.searches {
		if s.found.Index > after {
			s.found = machine.Receipt{}
		}
	}
}

// AnswerSearches ends those whose receipts have been released, and those that have had their time.
func (a *Applier) AnswerSearches() {
	if len(a.searches) == 0 {
		return
	}
	now, released := a.cfg.Loop.Elapsed(), a.Base().Command
	a.searches = slices.DeleteFunc(a.searches, func(s *search) bool {
		if s.answer != nil && now < s.until && s.found.Index != 0 && s.found.Index <= released {
			s.answer(s.found)
			return true
		}
		return s.answer == nil || now >= s.until
	})
}
