package rerate_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/rerate"
)

// A carrier keeps two of Lanterna's independent models beside its ledger: of what happened, and of what should have.
type carrier struct {
	*ledger
	*rand.Rand
	was, should *model.Ledger
}

const subscribers = 192

func lanterna(t testing.TB, version int) rerate.Rules {
	return built(t, fmt.Sprint("../../examples/lanterna/v", version))
}

func (c *carrier) send(args model.Args) {
	at, r := time.Unix(0, c.now), c.call(args.Method(), args)
	c.was.Advance(at)
	c.should.Advance(at)
	if c.was.Apply(at, args); r.Outcome == machine.OK {
		c.should.Apply(at, args)
	}
}

func (c *carrier) activate(real, other int) {
	c.sweep()
	c.upgrade(lanterna(c.t, real), command.Activate{})
	at := time.Unix(0, c.now)
	for l, version := range map[*model.Ledger]int{c.was: real, c.should: other} {
		l.Advance(at)
		must(0, l.Activate(model.Version{Number: version}, at))
	}
}

func (c *carrier) trade(calls int) {
	for range calls {
		account, service := fmt.Sprint(c.IntN(subscribers)), []string{"voice", "sms", "data"}[c.IntN(3)]
		switch n := c.IntN(100); {
		case n < 5:
			c.now += int64(time.Duration(c.IntN(600)) * time.Minute)
		case n < 15:
			c.send(&model.TopupArgs{Account: account, Amount: c.Int64N(15e6)})
		case n < 20:
			c.send(&model.BuyArgs{Account: account, Offer: "talk-month"})
		case n < 22:
			c.send(&model.TransferArgs{Account: account, To: fmt.Sprint(c.IntN(subscribers)), Amount: c.Int64N(3e6)})
		case n < 50:
			c.send(&model.ChargeArgs{Account: account, Service: service, Units: c.Int64N(200), Zone: "europe"})
		case n < 70:
			c.send(&model.CreditControlArgs{Account: account, Kind: "event", Session: c.Uint64(), Made: c.now / 1e9, Kept: 300, Services: []model.ServiceUse{{Service: service, Want: 9}}})
		case n < 80 && c.was.Version().HasSteps():
			c.send(&model.SubscribeArgs{Account: account, Offer: "text-month"})
		default:
			c.send(&model.UsageArgs{Account: account, ID: 1, Service: service, Used: c.Int64N(100), Want: 50})
		}
	}
}

func TestARefundOfLanternaIsAsItsModelSaysAndIsPaidOnce(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it compiles four versions of Lanterna")
	}
	c := &carrier{newLedger(t, lanterna(t, 2)), rand.New(rand.NewPCG(1, 2)), model.New().StartOn(model.Version{Number: 2}), model.New().StartOn(model.Version{Number: 2})}
	for first := uint64(0); first < subscribers; first += 32 {
		c.send(&model.ProvisionArgs{First: first, Count: 32, Seed: 1, LowPPM: 300_000})
	}
	c.activate(1, 2) // The old prices have come back by mistake.
	c.trade(1500)
	for _, version := range []int{2, 3, 6} {
		c.activate(version, version)
		c.trade(600)
	}
	c.send(&model.BalanceArgs{Account: "0"})
	under := map[uint32]rerate.Rules{2: lanterna(t, 2)}
	r := must(c.replay(rerate.Options{}, under, 0))
	balance := func(l *model.Ledger, account string) int64 {
		return l.Apply(time.Unix(0, c.now), &model.BalanceArgs{Account: account}).Reply.(*model.BalanceReply).Balance
	}
	if !slices.IsSortedFunc(r.Differences, func(a, b rerate.Difference) int { return strings.Compare(a.Key, b.Key) }) {
		t.Error("the keys are out of order")
	}
	got := money(r)
	for account := range c.was.Names() {
		if want := balance(c.should, account) - balance(c.was, account); got[account] != want {
			t.Errorf("%s would have %d more, and the models say %d", account, got[account], want)
		}
	}

	refunds := refundsOf(r)
	for _, d := range r.Differences { // Only an event that got fewer units is another service. An overrun, a locked price and a rounding are not.
		if strings.Contains(d.Doubt, "would have taken") && !strings.HasPrefix(d.Doubt, "credit_control") {
			t.Errorf("%s is in doubt: %s", d.Key, d.Doubt)
		}
	}
	if len(refunds) < subscribers/2 || len(refunds) == len(r.Differences) {
		t.Fatalf("%d keys differ, and %d are owed money", len(r.Differences), len(refunds))
	}
	refunds[0].Amount-- // as if the first replay had had the wrong rules
	for _, want := range []string{"", "already_adjusted"} {
		for _, refund := range refunds {
			if got := c.call("adjust", refund).Reason; got != want {
				t.Fatalf("%v got %q, and not %q", refund, got, want)
			}
		}
	}
	r = must(c.replay(rerate.Options{}, under, 0))
	rest := refundsOf(r)
	if len(rest) != 1 || rest[0].Account != refunds[0].Account || rest[0].Amount != 1 || !strings.HasPrefix(rest[0].Covers[0], "version-2.2@") || r.Refunds != uint64(len(refunds)) {
		t.Fatalf("after %d refunds, these are still owed: %v", r.Refunds, rest)
	}
	c.call("adjust", rest[0])
	if r = must(c.replay(rerate.Options{}, under, 0)); refundsOf(r) != nil || len(r.Differences) != len(got) {
		t.Errorf("%d keys differ, where %d did. These are still owed: %v", len(r.Differences), len(got), refundsOf(r))
	}
}

// An import brings the old cluster's notes of refunds, and starts again at version 1. The old cluster's file may also be paid only in the new one.
func TestAnotherLedgersRefundsNeitherBlockNorCount(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it compiles two versions of Lanterna")
	}
	right := lanterna(t, 2)
	owed := func(l *ledger) []model.AdjustArgs {
		return refundsOf(must(l.replay(rerate.Options{}, map[uint32]rerate.Rules{2: right}, 0)))
	}
	overcharge := func(seed uint64) *ledger {
		l := newLedgerOf(t, right, seed)
		l.call("open", model.OpenArgs{Account: "ann"})
		l.call("topup", model.TopupArgs{Account: "ann", Amount: 1e6})
		l.upgrade(lanterna(t, 1), command.Activate{})
		l.call("charge", model.ChargeArgs{Account: "ann", Service: "sms", Units: 1, Zone: "europe"})
		l.rollBack()
		l.call("balance", model.BalanceArgs{Account: "ann"})
		return l
	}
	old, moved := overcharge(1), overcharge(2)
	moved.call("adjust", owed(old)[0])
	refunds := owed(moved)
	if len(refunds) != 1 || refunds[0].Amount != 10_000 {
		t.Fatalf("after the other ledger's refund, these are owed: %v", refunds)
	}
	if r := moved.call("adjust", refunds[0]); r.Outcome != machine.OK || owed(moved) != nil {
		t.Errorf("the refund got %q, and these are still owed: %v", r.Reason, owed(moved))
	}
}

func TestReplaysOfOverlappingVersionsPayOnce(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it compiles two versions of Lanterna")
	}
	right := lanterna(t, 2)
	l := newLedger(t, right)
	l.call("open", model.OpenArgs{Account: "ann"})
	l.call("topup", model.TopupArgs{Account: "ann", Amount: 1e6})
	l.upgrade(lanterna(t, 1), command.Activate{})
	l.call("charge", model.ChargeArgs{Account: "ann", Service: "sms", Units: 1, Zone: "europe"})
	l.rollBack()
	l.call("balance", model.BalanceArgs{Account: "ann"})
	one := refundsOf(must(l.replay(rerate.Options{}, map[uint32]rerate.Rules{2: right}, 0)))
	both := refundsOf(must(l.replay(rerate.Options{}, map[uint32]rerate.Rules{2: right, 3: right}, 0)))
	var paid int64
	for _, refund := range slices.Concat(one, both) {
		if l.call("adjust", refund).Outcome == machine.OK {
			paid += refund.Amount
		}
	}
	if paid != 10_000 {
		t.Errorf("she was paid %d of the 10000 that she was owed", paid)
	}
}

func refundsOf(r *rerate.Report) (calls []model.AdjustArgs) {
	for i := range r.Differences {
		if refund, owed := r.Refund(&r.Differences[i]); owed {
			calls = append(calls, model.AdjustArgs{Account: refund.Account, Amount: refund.Amount.Int64(), Incident: refund.Incident, Covers: refund.Covers, After: refund.After})
		}
	}
	return calls
}
