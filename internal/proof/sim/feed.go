package sim

import (
	"cmp"
	"errors"
	"fmt"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica/recent"
)

// feeds is what the replicas' windows have shown. Looking draws no random number, so it changes no run.
type feeds struct {
	writes map[indexIn]string // empty for an index that was passed without a write
	// flaw is the first contradiction. The audit reports it, since any other check tells its cause better.
	flaw string
}

func describeWrite(method string, args []byte, version uint32, time int64, outcome string, reply []byte) string {
	return fmt.Sprintf("%s %x under version %d at %d, %s %x", method, args, version, time, outcome, reply)
}

// readFeed takes what a host has released since it was last read. Every host must show the same at each index.
func (w *world) readFeed(h *host) {
	r, c := h.boot.replica, &h.boot.feed
	for c.Window = r.Recent(); c.After < r.Index(); {
		after, got := c.After, map[uint64]string{}
		err := c.Read(r.Index(), r.Catalog(), func(v *feed.Write) bool {
			got[v.Index] = describeWrite(v.Method, v.Args.Wire, v.Version, v.Time.UnixNano(), string(v.Outcome), v.Reply.Wire)
			return true
		})
		if gone, ok := errors.AsType[*recent.Gone](err); ok {
			c.After = gone.Oldest
			continue
		} else if c.After == after {
			w.fail("wrong feed", "%s has released index %d, and its feed ends at %d", h.who.Name, r.Index(), after)
		}
		for index := after + 1; index <= c.After; index++ {
			w.noteWrite(w.indexIn(r.History(), index), got[index], h.who.Name+"'s feed")
		}
	}
}

func (w *world) noteWrite(at indexIn, write, source string) {
	if known, ok := w.feeds.writes[at]; ok && known != write {
		w.feeds.flaw = cmp.Or(w.feeds.flaw, fmt.Sprintf("at index %d, %s has %q, and an earlier feed %q", at.index, source, write, known))
	}
	w.feeds.writes[at] = write
}

// checkFeeds holds the feeds to the answers.
func (w *world) checkFeeds() {
	var history string // the audit has settled, so all that run have the same
	w.each(func(h *host) {
		if h.boot != nil {
			w.readFeed(h)
			history = h.boot.replica.History()
		}
	})
	for _, r := range w.requests {
		told, got := "", r.receipt
		if r.Kind() == command.KindCall && r.call().Method != "balance" && got.Outcome <= machine.Failed {
			told = describeWrite(r.call().Method, r.call().Args, got.Version, got.Time, got.Outcome.String(), got.Reply)
		}
		w.noteWrite(w.indexIn(history, got.Index), told, "a client's answer")
	}
	if w.feeds.flaw != "" {
		w.fail("wrong feed", "%s", w.feeds.flaw)
	}
}
