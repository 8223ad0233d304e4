package upgrade

import (
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/replica/apply"
	"example.com/rulebook/internal/replica/loop"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/replica/wire"
)

const (
	scanEvery = 10 * time.Millisecond
	// passedOver is how many due entries a scan finds at a replica that wakes none. That is twice the fastest pace of the one that does.
	passedOver = 1024
	// The wakes that are unanswered at once are at most this much of the pace.
	mostAhead = 250 * time.Millisecond
	lately    = 50 * time.Millisecond
	// An entry that is still due after its wake gets another after a rest, which doubles each time.
	firstRest, longestRest = 2 * time.Second, time.Minute
	// Each wake that finds the state full puts that off further. It does not slow the others, which may need no room, or even make some.
	refusalPause, longestPause = 2 * time.Millisecond, 10 * time.Minute
)

// Entries are where a Waker looks. An *apply.Applier is such.
type Entries interface {
	Head() *apply.Batch
	Scan(s machine.Scan, then func(machine.Found))
}

// Waker finds the entries whose timers are due, and on the leader orders a wake for each.
// The others scan too, which tells them how late the timers are, and which old modules those still need.
//
// A scan offers each entry once, so a wake that changes nothing is not repeated until there is a reason.
type Waker struct {
	Entries Entries
	Admit   func(order.Bundle)

	now     time.Duration
	setting setting

	scanning bool
	nextScan time.Duration
	behind   bool // the last scan left some that were due

	keys       [][]byte // found, and not yet ordered
	nextOrder  time.Duration
	unanswered int
	orderedAt  time.Duration
	rate       float64 // of steps, as it was then

	again       bool  // what is still due must be offered again, once all the rest has been
	oldest      int64 // the earliest time at which an entry is due,
	oldestSince time.Duration
	rest        time.Duration
	pausedUntil time.Duration // for want of room
}

// WakePace says how fast a replica may wake entries. It is zero at one that must wake none.
type WakePace struct {
	Term uint64
	Rate float64 // steps a second
}

// setting is what may give a wake another result than the last.
type setting struct {
	term                uint64
	versions, level     int
	quota, ceiling      int64
	passing, passPaused bool
}

func settingOf(term uint64, c *lifecycle.Catalog) setting {
	return setting{term, len(c.Versions), c.Level, c.Limits.StateBytes, c.Ceiling.Records, c.Migration != nil, c.Migration != nil && c.Migration.Paused}
}

// Behind reports whether it would wake more at a faster pace.
func (w *Waker) Behind() bool { return w.behind && w.setting.term != 0 }

// Rate returns the steps that it has lately ordered in a second.
func (w *Waker) Rate(now time.Duration) float64 {
	return w.rate * max(1-float64(now-w.orderedAt)/float64(lately), 0)
}

// Step scans and orders what is due by the cluster's time. It returns how soon it wants to run again, or 0 if the next tick will do.
func (w *Waker) Step(now time.Duration, logged int64, pace WakePace, batchGap time.Duration) (wait time.Duration) {
	head := w.Entries.Head()
	if head.Contents.Earliest > logged {
		w.keys, w.behind = nil, false
		return 0
	}
	w.now = now
	w.follow(settingOf(pace.Term, head.Catalog))
	w.watchOldest(&head.Contents)
	rate := pace.Rate / head.Contents.WakeYield
	wait = w.order(rate, head.Contents.WakeYield, batchGap)
	if head.Contents.Next <= logged || w.again {
		wait = loop.Sooner(wait, w.scan(logged, rate, batchGap))
	}
	return wait
}

// follow begins afresh in a new setting.
func (w *Waker) follow(s setting) {
	if s.term != w.setting.term {
		w.keys, w.nextOrder, w.behind = nil, 0, false
	}
	if s != w.setting {
		w.setting, w.again = s, s.term != 0
		w.oldest, w.pausedUntil = 0, 0
	}
}

// watchOldest notices that the entry which is longest overdue has been offered, and has not moved on.
func (w *Waker) watchOldest(c *lifecycle.Contents) {
	switch {
	case c.Earliest != w.oldest:
		w.oldest, w.oldestSince, w.rest = c.Earliest, w.now, firstRest
	case c.Earliest == c.Next || w.again || w.setting.term == 0:
		w.oldestSince = w.now
	case w.now >= max(w.oldestSince+w.rest, w.pausedUntil):
		w.again, w.oldestSince, w.rest = true, w.now, min(2*w.rest, longestRest)
	}
}

func (w *Waker) scan(logged int64, rate float64, batchGap time.Duration) (wait time.Duration) {
	s := machine.Scan{Now: logged, Most: passedOver, Again: w.again && !w.behind}
	if rate > 0 {
		s.Most, s.Keys = int(2*rate*scanEvery.Seconds())+1-len(w.keys), true
	}
	if w.scanning || s.Most <= 0 || s.Again && w.unanswered+len(w.keys) > 0 {
		return 0
	}
	if w.now < w.nextScan {
		return w.nextScan - w.now
	}
	began, term := w.now, w.setting.term
	w.scanning, w.again, w.nextScan = true, w.again && !s.Again, began+scanEvery
	w.Entries.Scan(s, func(found machine.Found) {
		w.scanning = false
		if found.More && !found.Enough { // they are scattered, so it takes more slices to find as many
			w.nextScan = began + batchGap
		}
		if term == w.setting.term {
			w.keys, w.behind = append(w.keys, found.Keys...), found.More
		}
	})
	return 0
}

// order orders one batch's share of the wakes, if that is due.
func (w *Waker) order(rate, yield float64, batchGap time.Duration) (wait time.Duration) {
	if len(w.keys) == 0 || float64(w.unanswered) >= rate*mostAhead.Seconds() {
		return 0
	}
	if w.now < w.nextOrder {
		return w.nextOrder - w.now
	}
	n := min(len(w.keys), max(int(rate*batchGap.Seconds()), 1))
	var commands, encoded []byte
	for _, key := range w.keys[:n] {
		wake := command.Command{Body: command.Wake{Key: key}}
		encoded = wake.Append(encoded[:0])
		commands = wire.AppendSized(commands, encoded)
	}
	w.keys, w.unanswered = w.keys[n:], w.unanswered+n
	w.rate, w.orderedAt = w.Rate(w.now)+yield*float64(n)/lately.Seconds(), w.now
	w.nextOrder = max(w.nextOrder, w.now-batchGap/2) + time.Duration(float64(n)/rate*float64(time.Second))
	w.Admit(order.Bundle{Commands: commands, Count: n, Done: func(receipts []machine.Receipt, _ error) {
		w.unanswered -= n
		w.heed(receipts)
	}})
	return max(w.nextOrder-w.now, batchGap/2)
}

func (w *Waker) heed(receipts []machine.Receipt) {
	for i := range receipts {
		if receipts[i].Reason == protocol.StateFull {
			w.pausedUntil = min(max(w.pausedUntil, w.now)+refusalPause, w.now+longestPause)
		}
	}
}
