package rerate_test

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/rerate"
)

type order struct {
	Account string `json:"account"`
	To      string `json:"to"`
	Amount  int64  `json:"amount"`
}

// A history takes a ledger through every kind of change. If it has a twin, that really runs the other rules.
type history struct {
	*rand.Rand
	real, twin *ledger
	asSent     bool
	under      map[uint32]rerate.Rules
	sent       []command.Command
	sequence   uint64
	seen       map[string]bool
}

func keys() (all []string) {
	for i := range 60 {
		all = append(all, fmt.Sprint("k", i))
	}
	return append(all, "agent0", "agent1", "agent2", "agent3", "agent4")
}

var shopKeys = keys()

func (h *history) key() string { return shopKeys[min(h.IntN(len(shopKeys)), h.IntN(len(shopKeys)))] }

func (h *history) both(do func(*ledger)) {
	if do(h.real); h.twin != nil {
		do(h.twin)
	}
}

func (h *history) wait(d time.Duration) { h.both(func(l *ledger) { l.now += int64(d) }) }

// catchUp does what the background would have done by now.
func (h *history) catchUp() {
	h.both(func(l *ledger) {
		l.sweep()
		for _, key := range shopKeys {
			for reason := protocol.CatchingUp; reason == protocol.CatchingUp; {
				r, _ := l.apply(command.Command{Body: command.Wake{Key: []byte(key)}})
				reason = r.Reason
			}
		}
	})
}

func (h *history) trade(calls int) {
	for range calls {
		switch n := h.IntN(100); {
		case n < 10:
			h.wait(time.Duration(h.IntN(20)) * time.Second)
		case n < 13:
			h.real.apply(command.Command{Body: command.Wake{Key: []byte(h.key())}})
		case n < 15:
			h.real.apply(command.Command{Body: command.Sweep{Records: 3}})
		case n < 20 && len(h.sent) > 0:
			h.send(h.sent[max(0, len(h.sent)-1-h.IntN(20))])
		default:
			h.call()
		}
	}
}

func (h *history) call() {
	methods := []string{"topup", "topup", "topup", "charge", "charge", "charge", "charge", "transfer", "transfer", "look", "leave"}
	method, args := methods[h.IntN(len(methods))], order{h.key(), h.key(), h.Int64N(30)}
	if method == "topup" {
		args.Amount *= 10
	}
	c := command.Command{Body: h.real.encode(method, args), Deadline: h.real.now + int64(time.Minute)}
	if c.ID[0], c.ID[1], c.ID[2] = 1, byte(len(h.sent)), byte(len(h.sent)>>8); method != "look" && h.IntN(4) == 0 {
		c.ID, c.Sequence = command.ID{2}, h.sequence+1
	}
	h.sent = append(h.sent, c)
	h.send(c)
}

func (h *history) send(c command.Command) {
	r, ran := h.real.apply(c)
	h.seen[r.Reason], h.seen[r.Outcome.String()] = true, true
	if ran && c.Sequence > 0 {
		h.sequence++
	}
	for again := h.twin != nil && ran && (h.asSent || r.Outcome == machine.OK); again; {
		r, _ := h.twin.apply(command.Command{Body: c.Body})
		again = r.Reason == protocol.CatchingUp
	}
}

func (h *history) upgrade(real rerate.Rules, a command.Activate) {
	other, replaced := h.under[h.real.Catalog().Active().Number+1]
	if h.real.upgrade(real, a); !replaced {
		other = real
	}
	if h.twin != nil {
		h.twin.upgrade(other, a)
	}
}

// versionsOfShop are the real ones. 4 and 9 are rollbacks.
func versionsOfShop(t *testing.T) map[uint32]rerate.Rules {
	return map[uint32]rerate.Rules{
		1: shop(t, 1, "price,2 fee,10"),
		2: shop(t, 1, "price,9 fee,40 gift,5"),
		3: shop(t, 1, "price,2 fee,10 timer_flaw,2"),
		5: shop(t, 2, "price,3 fee,20 welcome,7 conversion_flaw,2"),
		6: shop(t, 2, "price,3 fee,21 welcome,8"),
		7: shop(t, 2, "price,4 fee,5 commission,1 gift,3"),
		8: shop(t, 2, "price,1 fee,6"),
	}
}

// tell runs the history. A repair changes the steps that are outstanding, so a twin needs the background to have caught up by then.
func (h *history) tell(versions map[uint32]rerate.Rules) {
	job := func(id string) {
		h.both(func(l *ledger) { l.sweep(); l.order(command.Job{JobID: id, Name: "gift"}) })
	}
	repair := func(version uint32) {
		if h.twin != nil {
			h.catchUp()
		}
		h.upgrade(versions[version], command.Activate{Repair: true})
	}
	h.trade(300)
	h.upgrade(versions[2], command.Activate{At: h.real.now + int64(time.Minute)})
	h.trade(400)
	job("first")
	h.trade(100)
	h.upgrade(versions[3], command.Activate{})
	h.trade(300)
	h.both((*ledger).rollBack)
	h.trade(300)
	h.both((*ledger).sweep)
	h.upgrade(versions[5], command.Activate{KeepOld: true})
	h.trade(150)
	repair(6)
	h.trade(200)
	h.both((*ledger).sweep)
	h.both(func(l *ledger) { l.order(command.DropTable{Name: "record@1"}) })
	h.trade(100)
	h.upgrade(versions[7], command.Activate{})
	job("second")
	h.trade(300)
	h.both((*ledger).sweep)
	if h.twin == nil { // so that the repair finds keys that are part of the way through their timers
		h.wait(3 * 24 * time.Hour)
		h.trade(40)
	}
	repair(8)
	h.trade(20)
}

func newHistory(t *testing.T, seed uint64, first rerate.Rules) *history {
	return &history{Rand: rand.New(rand.NewPCG(seed, 1)), real: newLedger(t, first), seen: map[string]bool{}}
}

func TestUnchangedRulesLeaveNoByteDifferent(t *testing.T) {
	t.Parallel()
	versions := versionsOfShop(t)
	h := newHistory(t, 1, versions[1])
	h.tell(versions)
	h.real.rollBack()
	h.trade(40)
	for _, want := range []string{"poor", "failed", "expired", protocol.RecordStuck, protocol.CatchingUp, protocol.OutOfSequence} {
		if !h.seen[want] {
			t.Errorf("the history never met %s", want)
		}
	}
	for _, asSent := range []bool{false, true} {
		r := must(h.real.replay(rerate.Options{AsSent: asSent, Flows: asSent}, versions, 0))
		if len(r.Differences) > 0 || r.Calls < 1000 || r.NewlyOK+r.NewlyNotOK > 0 {
			t.Errorf("of %d calls, %d would newly be ok and %d not. These differ: %v", r.Calls, r.NewlyOK, r.NewlyNotOK, r.Differences)
		}
		for _, f := range r.Flows {
			if f.Was[0].Cmp(&f.Would[0]) != 0 {
				t.Errorf("%s moved money by %v, and would by %v", f.Cause, &f.Was[0], &f.Would[0])
			}
		}
	}
}

func TestTheDifferencesAreThoseOfASecondLedger(t *testing.T) {
	t.Parallel()
	versions := versionsOfShop(t)
	for name, under := range map[string]map[uint32]rerate.Rules{
		"the first version":                {1: shop(t, 1, "price,1 fee,30 delay,7000000000")},
		"a schedule, a job and a rollback": {2: shop(t, 1, "price,2 fee,10 gift,50")},
		"keys that were never used":        {2: shop(t, 1, "price,2 fee,10 commission,3")},
		"a timer that failed":              {3: versions[1]},
		"a conversion":                     {5: shop(t, 2, "price,1 fee,20 welcome,70 conversion_flaw,2")},
		"two repairs":                      {6: versions[8], 8: versions[6]},
		"keys that would not be used":      {7: versions[6]},
	} {
		for seed, asSent := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", as sent ", asSent), func(t *testing.T) {
				if t.Parallel(); testing.Short() && name != "keys that were never used" {
					t.Skip("one case has all the ways in which workers meet")
				}
				h := newHistory(t, uint64(len(name)+seed), versions[1])
				first, replaced := under[1]
				if !replaced {
					first = versions[1]
				}
				h.twin, h.under, h.asSent = newLedger(t, first), under, asSent
				h.tell(versions)
				h.catchUp()
				r := must(h.real.replay(rerate.Options{AsSent: asSent}, under, 0))
				alone := must(h.real.replay(rerate.Options{AsSent: asSent, Workers: 1}, under, 0))
				if fmt.Sprint(r.Differences) != fmt.Sprint(alone.Differences) || r.Calls != alone.Calls {
					t.Errorf("four workers found\n%v\nand one\n%v", r.Differences, alone.Differences)
				}
				h.compare(t, r)
			})
		}
	}
}

func (h *history) compare(t *testing.T, r *rerate.Report) {
	c, got, want := h.real.Catalog(), money(r), map[string]int64{}
	counter := machine.NewCounter(c, loader, c.Active().Number, r.Totals)
	defer counter.Close()
	read := func(l *ledger, key string) (stored []byte, share int64) {
		value, layout, found := l.Peek([]byte(key))
		if !found {
			return nil, 0
		}
		var e entry.Entry
		must(0, c.Decode(&e, table.Record{Value: value, Layout: layout}))
		must(counter.Count(&e))
		return fmt.Append(nil, layout, value), counter.Shares[0]
	}
	for _, d := range r.Differences {
		if d.Doubt != "" { // which is listed even if it is the same
			want[d.Key] = 0
		}
	}
	for _, key := range shopKeys {
		was, had := read(h.real, key)
		if would, has := read(h.twin, key); !bytes.Equal(was, would) {
			want[key] = has - had
		}
	}
	if !maps.Equal(got, want) || len(got) == 0 {
		t.Errorf("the replay found\n%v\nand the second ledger has\n%v", got, want)
	}
}

// overcharged has version 2 charge 10 where it should have charged 1, and then rolls it back.
func overcharged(t *testing.T, during func(l *ledger)) (*ledger, map[uint32]rerate.Rules) {
	right := shop(t, 1, "price,1 fee,50")
	l := newLedger(t, right)
	for _, key := range []string{"ada", "bo", "cy"} {
		l.call("topup", order{Account: key, Amount: 100})
	}
	l.upgrade(shop(t, 1, "price,10 fee,50"), command.Activate{})
	during(l)
	l.rollBack()
	return l, map[uint32]rerate.Rules{2: right}
}

func listed(r *rerate.Report) string {
	var lines []string
	for i, d := range r.Differences {
		_, owed := r.Refund(&r.Differences[i])
		lines = append(lines, strings.TrimSpace(fmt.Sprintln(d.Key, &d.Totals[0], owed, d.Doubt)))
	}
	return strings.Join(lines, "\n")
}

func wantListed(t *testing.T, r *rerate.Report, format string, args ...any) {
	t.Helper()
	if got, want := listed(r), fmt.Sprintf(format, args...); got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
}

func TestAKeyThatWouldHaveHadAnotherServiceIsInDoubtAndSoIsOneThatItWouldHavePaidOtherwise(t *testing.T) {
	l, under := overcharged(t, func(l *ledger) {
		l.call("charge", order{Account: "ada", Amount: 6}) // which leaves too little to renew
		l.call("charge", order{Account: "bo", Amount: 1})
		l.call("charge", order{Account: "cy", Amount: 1})
		l.call("charge", order{Account: "cy", Amount: 11}) // which is declined, and stays so
	})
	l.now += 101e9
	at := l.call("transfer", order{"ada", "cy", 1}).Index
	l.call("transfer", order{Account: "ada", To: "bo"})
	wantListed(t, must(l.replay(rerate.Options{}, under, 0)),
		"ada 0 false by index %d, timer:renew would have given renewed\n"+
			"bo 13 false transfer at index %d would have changed it otherwise, and also used \"ada\", which is in doubt\ncy 9 true", at, at+1)
}

func TestACallThatWouldBeDeclinedPutsItsKeyInDoubt(t *testing.T) {
	var at uint64
	l, _ := overcharged(t, func(l *ledger) {
		at = l.call("charge", order{Account: "ada", Amount: 6}).Index
		l.call("charge", order{Account: "bo", Amount: 1})
	})
	wantListed(t, must(l.replay(rerate.Options{}, map[uint32]rerate.Rules{2: shop(t, 1, "price,20")}, 0)),
		"ada 60 false charge at index %d was ok, and would be declined: poor\nbo -10 false", at)
}

func TestNoRefundRestsOnAWrongTimerThatHasYetToRun(t *testing.T) {
	l, _ := overcharged(t, func(l *ledger) {
		l.call("charge", order{Account: "ada", Amount: 1})
		l.now += 101e9
	})
	under := map[uint32]rerate.Rules{2: shop(t, 1, "price,1 fee,5")}
	wantListed(t, must(l.replay(rerate.Options{}, under, 0)), "ada 54 false %s\nbo 45 false %[1]s\ncy 45 false %[1]s",
		"it has timers, a job or a conversion of those rules still to run, which a repair could change")
	for _, key := range []string{"ada", "bo", "cy"} {
		l.order(command.Wake{Key: []byte(key)})
	}
	wantListed(t, must(l.replay(rerate.Options{}, under, 0)), "ada 54 true\nbo 45 true\ncy 45 true")
}

func TestBoundsAndAttestationLimitWhatCounts(t *testing.T) {
	var calls []machine.Receipt
	l, under := overcharged(t, func(l *ledger) {
		for _, amount := range []int64{1, 2, 4} {
			l.now += 1e9
			calls = append(calls, l.call("charge", order{Account: "ada", Amount: amount}))
		}
	})
	l.call("set", order{Account: "ada"})
	until := func(change func(*node.Until)) rerate.Options {
		o := rerate.Options{Until: node.End}
		change(&o.Until)
		return o
	}
	wantListed(t, must(l.replay(rerate.Options{}, under, 0)),
		"ada 0 false set at index %d would have taken 63 more from it, so a refund of the rest may not be all that it is owed", l.Index())
	wantListed(t, must(l.replay(rerate.Options{}, under, 1)), "ada 63 true")
	wantListed(t, must(l.replay(rerate.Options{}, under, 3)), "ada 27 true")
	wantListed(t, must(l.replay(rerate.Options{Without: []string{"set"}}, under, 0)), "ada 93 true")
	wantListed(t, must(l.replay(rerate.Options{FromIndex: calls[1].Index}, under, 1)), "ada 54 true")
	wantListed(t, must(l.replay(rerate.Options{FromTime: calls[2].Time}, under, 1)), "ada 36 true")
	wantListed(t, must(l.replay(until(func(u *node.Until) { u.Index = calls[0].Index }), under, 0)), "ada 9 true")
	wantListed(t, must(l.replay(until(func(u *node.Until) { u.Time = calls[1].Time }), under, 0)), "ada 27 true")
	wantListed(t, must(l.replay(until(func(u *node.Until) { u.Version = 2 }), under, 0)), "ada 63 true")
	if _, err := l.replay(rerate.Options{FromIndex: l.Index()}, under, 0); err != rerate.ErrNoCommands {
		t.Errorf("after the version, the error is %v", err)
	}
}

func TestNoTotalOverflows(t *testing.T) {
	l := newLedger(t, shop(t, 1, "price,-1"))
	for _, key := range []string{"ada", "bo"} {
		l.call("set", order{Account: key, Amount: math.MaxInt64})
	}
	r := must(l.replay(rerate.Options{Flows: true}, map[uint32]rerate.Rules{1: shop(t, 1, "price,1")}, 0))
	wantListed(t, r, "ada 18446744073709551614 true\nbo 18446744073709551614 true")
	if got := fmt.Sprint(&r.Flows[0].Was[0], &r.Flows[0].Would[0]); got != "-18446744073709551614 18446744073709551614" {
		t.Errorf("the flow is %s", got)
	}
}

func TestAForecastKeepsTimersApartFromTheCallsThatRanThem(t *testing.T) {
	l := newLedger(t, shop(t, 1, "price,10 fee,50"))
	l.call("topup", order{Account: "ada", Amount: 100})
	l.now += 101e9
	l.call("charge", order{"ada", "home", 2})
	l.call("charge", order{"ada", "away", 7}) // which is declined
	var got []string
	for _, f := range must(l.replay(rerate.Options{AsSent: true, Flows: true, By: "to"}, map[uint32]rerate.Rules{1: shop(t, 1, "price,1 fee,30")}, 0)).Flows {
		got = append(got, fmt.Sprintf("%s%s %d %v %v", f.Cause, f.By, f.Runs, &f.Was[0], &f.Would[0]))
	}
	if want := `[charge"away" 1 0 -7 charge"home" 1 -20 -2 timer:renew 1 -50 -30 topup"" 1 100 100]`; fmt.Sprint(got) != want {
		t.Errorf("got  %v\nwant %v", got, want)
	}
}

func TestAnEntryThatCouldNotHaveBeenConvertedIsInDoubt(t *testing.T) {
	l, _ := overcharged(t, func(*ledger) {})
	l.upgrade(shop(t, 2, "price,1"), command.Activate{})
	l.sweep()
	at := l.Index()
	l.call("charge", order{Account: "bo", Amount: 1})
	wantListed(t, must(l.replay(rerate.Options{}, map[uint32]rerate.Rules{4: shop(t, 2, "price,1 conversion_flaw,3")}, 0)),
		"ada 0 false by index %d its entry could not be taken through a migration or a job, so the real one took its place", at)
}

func TestWhatCannotBeReplayedSaysWhy(t *testing.T) {
	l, under := overcharged(t, func(*ledger) {})
	for want, c := range map[string]struct {
		rerate.Options
		rules rerate.Rules
	}{
		"they have layout 2 of the table record, and the cluster had layout 1": {rules: shop(t, 2, "price,1")},
		`they are "bank", and the cluster ran "shop"`:                          {rules: built(t, "../../sdk/example")},
		`no method of version 2 has the argument "zone"`:                       {rerate.Options{By: "zone"}, under[2]},
		`version 2 has no method "refund"`:                                     {rerate.Options{Without: []string{"refund"}}, under[2]},
	} {
		if _, err := l.replay(c.Options, map[uint32]rerate.Rules{2: c.rules}, 0); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and not: %s", err, want)
		}
	}
}
