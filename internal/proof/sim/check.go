package sim

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
)

// record keeps a request's first answer. Later ones to the same id must be the same.
func (w *world) record(r *request, got machine.Receipt) {
	first := r.receipt
	switch {
	case first == nil:
		w.stats["answer"]++
		r.receipt, r.answeredAt = &got, w.now
		if w.chance(w.ambush / 30) { // an answer is the thing most worth forgetting
			w.after(0, w.losePower)
		}
	case r.ID == (command.ID{}):
	case got.Index != first.Index || got.Version != first.Version || got.Time != first.Time ||
		got.Outcome != first.Outcome || !bytes.Equal(got.Reply, first.Reply):
		w.fail("lost", "%s %v was answered with %+v, and now with %+v", r.call().Method, r.args, *first, got)
	}
}

// audit waits for the cluster to finish, sends every write once more, reads
// every account, and checks the whole history.
func (w *world) audit() {
	w.settle("after the storm")
	for _, r := range w.requests {
		if r.ID != (command.ID{}) {
			w.persist(r, func() {})
		}
	}
	for account := range accounts {
		w.call("balance", args{From: strconv.Itoa(account)}, func() {})
	}
	for _, g := range w.gambles {
		w.checkGamble(g)
	}
	w.settle("during the audit")
	slices.SortFunc(w.requests, func(a, b *request) int { return cmp.Compare(a.receipt.Index, b.receipt.Index) })
	w.checkOrder()
	w.checkAnswers()
	w.checkFeeds()
}

func (w *world) checkGamble(g *gamble) {
	read, least := w.newCall("balance", args{From: g.account}), g.leastRuns
	w.persist(read, func() {
		if runs := (w.replyOf(read).Balance + stake - 1) / stake; runs < least || runs > g.mostRuns {
			w.fail("wrong answer", "%s ran %d times, and its client was told %d to %d", g.account, runs, least, g.mostRuns)
		}
	})
}

func (w *world) replyOf(r *request) (got reply) {
	if err := w.rules.programs[1].Description().Methods[0].Reply.Unmarshal(r.receipt.Reply, &got); err != nil {
		w.fail("wrong answer", "the reply at index %d is malformed: %v", r.receipt.Index, err)
	}
	return got
}

func (w *world) checkOrder() {
	var latestSent time.Duration
	for i, r := range w.requests {
		logged := time.Unix(0, r.receipt.Time).Sub(epoch)
		switch {
		case i > 0 && r.receipt.Index == w.requests[i-1].receipt.Index:
			w.fail("lost", "two commands were answered with index %d", r.receipt.Index)
		case r.answeredAt < latestSent:
			w.fail("out of order", "index %d was answered before a lower one was sent", r.receipt.Index)
		case i > 0 && r.receipt.Time < w.requests[i-1].receipt.Time:
			w.fail("wrong time", "time goes back at index %d", r.receipt.Index)
		case logged > r.answeredAt:
			w.fail("wrong time", "index %d was logged at %v, and answered at %v", r.receipt.Index, logged, r.answeredAt)
		}
		latestSent = max(latestSent, r.sentAt)
	}
}

// checkAnswers replays the history through a model of the bank, which knows
// nothing of layouts.
func (w *world) checkAnswers() {
	balances := map[string]int64{}
	for _, r := range w.requests {
		upgrades, _ := slices.BinarySearch(w.activations, r.receipt.Index)
		version := int64(upgrades + 1)
		if int64(r.receipt.Version) != version {
			w.fail("wrong version", "index %d ran under version %d, and belongs to %d", r.receipt.Index, r.receipt.Version, version)
		}
		outcome, want, a := machine.OK, reply{}, r.args
		switch r.call().Method {
		case "open":
			for account := range accounts {
				balances[strconv.Itoa(account)] = 1000
			}
		case "balance":
			want.Balance = balances[a.From]
		case "pay":
			if want.Balance = balances[a.From]; want.Balance < a.Amount+version {
				outcome = machine.Declined
				break
			}
			want.Balance -= a.Amount + version
			balances[a.From] = want.Balance
			balances[a.To] += a.Amount
		}
		if got := w.replyOf(r); got != want || r.receipt.Outcome != outcome {
			w.fail("wrong answer", "%v %s %v at index %d was %v (%s) %v, and should be %v %v",
				r.Kind(), r.call().Method, a, r.receipt.Index, r.receipt.Outcome, r.receipt.Reason, got, outcome, want)
		}
	}
}
