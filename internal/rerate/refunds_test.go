package rerate_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/rerate"
)

// An office refunds a shop's customers with no agreement at all. The right price is 1, and a ledger that always had it says what each should have.
type office struct {
	*testing.T
	*rand.Rand
	ledger, right *ledger
	prices        map[int]rerate.Rules
	began         []uint64 // each version's index, from version 2
	unpaid        [][]model.AdjustArgs
	seen          *sync.Map
}

const customers = 6

func (o *office) trade() {
	for range 12 {
		o.ledger.now++
		method, args := []string{"charge", "charge", "bundle", "use", "use"}[o.IntN(5)], map[string]any{"account": fmt.Sprint(o.IntN(customers)), "amount": 1 + o.IntN(3)}
		o.ledger.call(method, args)
		o.right.call(method, args)
	}
}

// replay writes a file. Its rules may still be too dear, but are never dearer than those that they replace.
func (o *office) replay(versions []uint32, price int, options rerate.Options) []model.AdjustArgs {
	under := map[uint32]rerate.Rules{}
	for _, v := range versions {
		under[v] = o.prices[price]
	}
	r, err := o.ledger.replay(options, under, 0)
	if err == rerate.ErrNoCommands || must(r, err).CheckRefunds() != nil {
		return nil
	}
	if slices.ContainsFunc(r.Differences, func(d rerate.Difference) bool { return d.Doubt != "" }) {
		o.seen.Store("doubt", true)
	}
	return refundsOf(r)
}

func (o *office) replayAnyhow() {
	var versions []uint32
	for v := range o.began[:len(o.began)-1] {
		if o.IntN(2) == 0 {
			versions = append(versions, uint32(v+2))
		}
	}
	var options rerate.Options
	if first := o.began[0]; o.IntN(3) == 0 {
		options.FromIndex = first + o.Uint64N(o.began[len(o.began)-1]-first)
	}
	if versions != nil {
		o.unpaid = append(o.unpaid, o.replay(versions, 1+o.IntN(2), options))
	}
}

func (o *office) pay(file []model.AdjustArgs, percent int) {
	for _, refund := range file {
		if o.ledger.now++; o.IntN(100) < percent {
			reason := o.ledger.call("adjust", refund).Reason
			o.seen.Store(fmt.Sprint(reason, ", a remainder: ", len(refund.After) > 0), true)
		}
	}
}

// restore goes back to the state after some batches.
func (o *office) restore(batches int) {
	old := o.ledger
	o.ledger = newLedgerOf(o, o.prices[1], old.genesis.Seed)
	o.ledger.now, o.ledger.log = old.now+1, slices.Clone(old.log[:batches])
	must(0, o.ledger.ApplyAll(o.ledger.log))
	o.ledger.Settle(o.ledger.Index())
}

// move imports all entries into a new ledger. The rules have no tables or timers that would need more than that.
func (o *office) move() {
	old, reader := o.ledger, o.ledger.NewReader()
	keys := map[string]bool{}
	for i := range customers {
		keys[fmt.Sprint(i)] = true
	}
	for _, refund := range slices.Concat(o.unpaid...) {
		for _, name := range append(refund.Covers, refund.Incident) {
			keys["the incident "+name+" is settled for the account "+refund.Account] = true
		}
	}
	o.ledger = newLedgerOf(o, o.prices[1], old.genesis.Seed+1)
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if r := reader.Get([]byte(key)); r.Key != nil {
			must(0, o.ledger.Import(table.Record{Key: []byte(key), Value: slices.Clone(r.Value), Layout: r.Layout}))
		}
	}
	o.ledger.EndImport()
}

func balanceIn(l *ledger, account int) int64 { return balanceOf(l, fmt.Sprint(account)) }

func balanceOf(l *ledger, account string) int64 {
	r := l.call("look", map[string]any{"account": account})
	var balance int64
	fmt.Sscanf(string(must(l.Catalog().Active().Description.Find("look").Reply.ToJSON(nil, r.Reply))), `{"balance":%d`, &balance)
	return balance
}

func (o *office) check(when string, exactly bool) {
	for i := range customers {
		if has, due := balanceIn(o.ledger, i), balanceIn(o.right, i); has > due || exactly && has != due {
			o.Fatalf("%s, %d has %d, and should have %d", when, i, has, due)
		}
	}
}

func search(t *testing.T, seed uint64, prices map[int]rerate.Rules, seen *sync.Map) {
	o := &office{T: t, Rand: rand.New(rand.NewPCG(seed, 1)), ledger: newLedger(t, prices[1]), right: newLedger(t, prices[1]), prices: prices, seen: seen}
	for _, l := range []*ledger{o.ledger, o.right} {
		for i := range customers {
			l.call("set", map[string]any{"account": fmt.Sprint(i), "amount": 10_000})
		}
	}
	wrong := []uint32{2, 3, 4, 5}
	for _, v := range append(wrong, 6) {
		switch {
		case v == 6:
			o.ledger.upgrade(prices[1], command.Activate{})
		case v >= 4 && o.IntN(2) == 0:
			o.ledger.rollBack()
		default:
			o.ledger.upgrade(prices[int(v)], command.Activate{})
		}
		o.began = append(o.began, o.ledger.Index())
		if o.trade(); v > 2 && o.IntN(2) == 0 { // Some are paid while a later mistake is still being made.
			o.replayAnyhow()
			o.pay(slices.Concat(o.unpaid...), 50)
			o.trade()
		}
	}
	traded := len(o.ledger.log)
	for step := range 16 {
		switch n := o.IntN(8); {
		case n < 3 || len(o.unpaid) == 0:
			o.replayAnyhow()
			o.pay(slices.Concat(o.unpaid[max(0, len(o.unpaid)-1):]...), 50*o.IntN(3))
		case n < 7:
			o.pay(o.unpaid[o.IntN(len(o.unpaid))], 70)
		default:
			o.restore(traded + o.IntN(1+(len(o.ledger.log)-traded)/2))
		}
		o.check(fmt.Sprint("after step ", step), false)
	}
	last := o.replay(wrong, 1, rerate.Options{})
	if o.unpaid = append(o.unpaid, last); seed%2 == 0 {
		o.pay(last, 50)
		o.move()
	}
	o.pay(last, 100)
	o.pay(slices.Concat(o.unpaid...), 100)
	o.check("in the end", true)
}

// The rules remember a refund by its account, so they cannot tell that two accounts' refunds are for the same charge.
func TestWhatIsOwedIsPaidOnceThoughItPassesToAnotherKey(t *testing.T) {
	l, under := overcharged(t, func(l *ledger) { l.call("charge", order{Account: "ada", Amount: 1}) })
	first := refundsOf(must(l.replay(rerate.Options{}, under, 0)))
	l.call("transfer", order{"ada", "bo", 1})
	at := l.call("transfer", order{Account: "ada", To: "cy"}).Index // all that she has
	for _, refund := range first {
		l.call("adjust", refund)
	}
	wantListed(t, must(l.replay(rerate.Options{}, under, 0)),
		"ada -9 false transfer at index %d would have taken 9 more from it, so a refund of the rest may not be all that it is owed\n"+
			"cy 9 false transfer at index %[1]d would have changed it otherwise, and also used \"ada\", which is in doubt", at)
}

func TestARefundForMoreVersionsPutsOnlyItsKeyInDoubt(t *testing.T) {
	l, under := overcharged(t, func(l *ledger) {
		l.call("charge", order{Account: "ada", Amount: 1})
		l.call("charge", order{Account: "bo", Amount: 1})
	})
	l.call("adjust", model.AdjustArgs{Account: "ada", Amount: 1, Incident: "version-2+3"})
	wantListed(t, must(l.replay(rerate.Options{}, under, 0)),
		"ada 9 false the refund version-2+3 may have paid for the same calls, and only a replay of the whole of its versions together with these can tell what is still owed\nbo 9 true")
}

func TestNoOrderOfReplaysPaymentsAndRestoresPaysTwice(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it runs hundreds of replays")
	}
	prices, seen := map[int]rerate.Rules{}, new(sync.Map)
	for price := 1; price <= 5; price++ {
		prices[price] = shop(t, 1, fmt.Sprint("price,", price))
	}
	var audited auditedRules
	for layout := range 2 {
		audited.right[layout], audited.wrong[layout] = shop(t, layout, "price,1 fee,2"), shop(t, layout, "price,3 fee,7")
	}
	t.Run("seeds", func(t *testing.T) {
		for seed := range uint64(40) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				search(t, seed, prices, seen)
			})
		}
		for seed := range uint64(80) {
			t.Run(fmt.Sprint("nor too little ", seed), func(t *testing.T) {
				t.Parallel()
				searchForUnderpayment(t, seed, audited, seen)
			})
		}
	})
	outcomes := []string{", a remainder: true", "already_adjusted, a remainder: true", "out_of_turn, a remainder: true", "doubt"}
	for _, outcome := range slices.Concat(outcomes, auditedDoubts, []string{"a refund with a late total: true", "a refund with a late total: false"}) {
		if _, came := seen.Load(outcome); !came {
			t.Errorf("%q never came up", outcome)
		}
	}
}
