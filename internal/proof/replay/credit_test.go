package replay

import (
	"hash/fnv"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/model"
)

func creditHistory() plan {
	p := wholeHistory()
	p.seed, p.calls, p.credit = 7, p.calls/2, true
	return p
}

func TestCreditControlAgreesWithTheModel(t *testing.T) {
	h := record(t, creditHistory())
	t.Logf("%d commands: %v", len(h.steps), h.seen)
	for _, want := range []string{
		"unknown_kind", "bad_services", "unknown_session", "too_many_sessions", "session_closed", "repeated",
		"too_many_reservations", "a grant refused with too_many_reservations", "a grant refused with insufficient_funds",
		"a final grant", "a skipped number", "spare octets", "256 sessions", "256 reservations",
		"too_late", "a grant refused with unknown_session", "an ended reservation", "16 events",
		"a session across a conversion", "a failed request", "a report overtaken by more than 64",
		"a doubtful report", "number_reused", "a restated grant",
		"ambiguous_quota", "a grant refused with ambiguous_quota", "a grant refused with session_closed",
		"a grant refused with bad_units", "a grant refused with unknown_service",
	} {
		if h.seen[want] == 0 {
			t.Errorf("the history never met %s", want)
		}
	}
	way{engine: compiler, batch: 40, workers: 4, bits: 5, rewinds: true, restores: true}.replay(t, h)

	// No reply shows an account's traces or its spare octets, so they need a history that keeps asking about them.
	p := creditHistory()
	p.forgets = true
	h = record(t, p)
	t.Logf("%d commands: %v", len(h.steps), h.seen)
	for _, want := range []string{"too_late", "a forgotten date", "a date in a gap", "an event that may have run undated", "a grant refused with unknown_session", "insufficient_funds"} {
		if h.seen[want] == 0 {
			t.Errorf("the history of what is forgotten never met %s", want)
		}
	}
}

// tradeForgotten makes one version's events and sessions, and asks about them after they are forgotten.
// Each version uses the same ids, so it also asks about those of the last one.
func (r *recorder) tradeForgotten() {
	r.disorder(firstAccount+1, 0)
	r.disorder(firstAccount+2, 1000)
	r.disorder(firstAccount+3, 1e6)
	r.split(firstAccount + 4)
	r.outlast(firstAccount + 5)
	r.now += int64(30 * 24 * time.Hour) // the bundles roll over
}

// disorder makes events among others from a clock that is fast by so many seconds, and sends them again, with their dates or others.
// Most copies come at the edges of the times in which they are known.
func (r *recorder) disorder(number uint64, fast int64) {
	g, account := &r.gateway, strconv.FormatUint(number, 10)
	r.call(&model.TopupArgs{Account: account, Amount: 1e8}, &model.BuyArgs{Account: account, Offer: "text-month"})
	send := func(session uint64, number uint32, made int64) {
		args := &model.CreditControlArgs{Account: account, Kind: "event", Session: session, Number: number, Made: made, Kept: 7200, Zone: oneOf(g.customers, "", "world")}
		for range 1 + g.IntN(2) {
			args.Services = append(args.Services, model.ServiceUse{Service: oneOf(g.customers, "sms", "sms", "voice", "data"), Want: 1 + g.Int64N(2)})
		}
		if g.IntN(20) == 0 {
			args.Services = append(args.Services, model.ServiceUse{Service: "sms", Want: 1e9})
		}
		r.request(args)
	}
	for range 12 {
		start, dated := r.now/int64(time.Second), g.Int64N(2)
		for range 20 {
			send(g.Uint64N(24), g.Uint32N(2), oneOf(g.customers, dated*start, dated*start, dated*(start+1), start+fast))
		}
		for _, wait := range []time.Duration{0, 179, 1, 119, 1} {
			r.now += int64(wait * time.Second)
			for range 4 {
				send(g.Uint64N(24), g.Uint32N(2), oneOf(g.customers, 0, start, start+299, start+300, start+fast))
			}
		}
	}
}

// outlast makes requests over hours and days, so that their traces go. Then it makes others, dated at and beside those.
func (r *recorder) outlast(number uint64) {
	g, account := &r.gateway, strconv.FormatUint(number, 10)
	r.call(&model.TopupArgs{Account: account, Amount: 1e9})
	send := func(kind string, made int64) string {
		answer, _ := r.callOnce(&model.CreditControlArgs{
			Account: account, Kind: kind, Session: g.Uint64(), Made: made, Kept: 300, Services: []model.ServiceUse{{Service: "sms", Used: 1, Want: 1}},
		})
		return answer.Reason
	}
	send("event", 0)
	dates := []int64{r.now / int64(time.Second)}
	for range 150 {
		r.now += int64(oneOf[time.Duration](g.customers, 0, 1, 10, 3599, 3600, 43200) * time.Second)
		dates = append(dates, r.now/int64(time.Second))
		for _, kind := range []string{"event", "update"} {
			send(kind, dates[len(dates)-1])
			if send(kind, oneOf(g.customers, dates...)+g.Int64N(3)-1) == "too_late" {
				r.seen["a forgotten date"]++
			} else {
				r.seen["a date in a gap"]++
			}
		}
	}
	if send("event", 1) == "too_late" {
		r.seen["an event that may have run undated"]++
	}
}

// split ends sessions that have skipped a number, and whose reports leave the rest of a kilobyte with a grant or with the account.
// Stray reports follow, and the ids are used again.
func (r *recorder) split(number uint64) {
	g, account := &r.gateway, strconv.FormatUint(number, 10)
	r.call(&model.TopupArgs{Account: account, Amount: 1e8})
	request := func(kind string, id uint64, number uint32, services ...model.ServiceUse) *model.CreditControlArgs {
		made := r.now/int64(time.Second) - oneOf[int64](g.customers, 0, 0, 1, 100)
		return &model.CreditControlArgs{Account: account, Kind: kind, Session: id, Number: number, Made: made, Kept: 300, Services: services}
	}
	use := func(group uint32, want int64) model.ServiceUse {
		return model.ServiceUse{Group: group, Service: "data", Used: oneOf(g.customers, 0, 1, 500, 999, g.Int64N(2000)), Want: want}
	}
	for range 250 {
		id := g.Uint64N(48)
		r.request(request("initial", id, 0, use(1, 5000), use(2, 5000*g.Int64N(2))))
		r.now += int64(oneOf[time.Duration](g.customers, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 99, 100) * time.Second)
		r.request(request("termination", id, oneOf[uint32](g.customers, 1, 3, 3, 3, 3), use(1, 0), use(2, 0), use(3, 0)))
		r.request(request("update", g.Uint64N(48), 1+g.Uint32N(2), use(1+g.Uint32N(3), g.Int64N(2))))
	}
}

// tradeCredit makes one version's credit-control requests, among other calls on the same accounts.
// It ends with crowds, so that conversions meet the largest records there can be.
func (r *recorder) tradeCredit() {
	g := &r.gateway
	r.request(g.provoke()...)
	for range r.calls {
		switch n := g.IntN(400); {
		case n < 4:
			r.now += int64(g.pause().Truncate(time.Millisecond))
		case n < 5:
			r.now += int64(oneOf(g.customers, 299*time.Second, 300*time.Second, 24*time.Hour-time.Second, 24*time.Hour))
		case n < 25:
			r.call(&model.TopupArgs{Account: g.account(), Amount: g.amount()})
		case n < 100:
			r.call(g.call())
		default:
			g.now = r.now / int64(time.Second)
			r.request(g.next())
		}
	}
	r.overtake(firstAccount + 2)
	r.mix(firstAccount + 3)
	r.store(firstAccount + 4)
	r.cross(firstAccount + 5)
	r.outrun(firstAccount + 6)
	r.rekeep(firstAccount + 7)
	r.undate(firstAccount + 9)
	r.crowd(firstAccount+1, 32)
	r.crowd(firstAccount+pooledEvery, 256)
	r.exhaust(firstAccount + 11)
}

// exhaust has one session take all of an account's reservations, and another ask for one more.
func (r *recorder) exhaust(number uint64) {
	account := strconv.FormatUint(number, 10)
	r.call(&model.TopupArgs{Account: account, Amount: 1e9})
	var groups []model.ServiceUse
	for group := range uint32(32) {
		groups = append(groups, model.ServiceUse{Group: group, Service: "voice", Want: 1})
	}
	for i, services := range [][]model.ServiceUse{groups, groups[:1]} {
		r.request(&model.CreditControlArgs{Account: account, Kind: "initial", Session: uint64(r.now) + uint64(i), Kept: 300, Services: services})
	}
}

// overtake makes sessions whose first reports arrive before their initial requests, and again later.
// Their services share a group, and are seldom reported on as they were granted.
func (r *recorder) overtake(number uint64) {
	g, account := &r.gateway, strconv.FormatUint(number, 10)
	r.call(&model.TopupArgs{Account: account, Amount: 1e9})
	for range 8 {
		id, requests := g.Uint64(), make([]*model.CreditControlArgs, 8)
		for i := range requests {
			requests[i] = &model.CreditControlArgs{Account: account, Kind: "update", Session: id, Number: uint32(i), Made: r.now/int64(time.Second) + int64(i), Kept: 300}
			for range 1 + g.IntN(3) {
				use := model.ServiceUse{Group: 1, Part: oneOf(g.customers, everyKindOfPart...), Service: oneOf(g.customers, "voice", "voice", "sms"), Used: 1 + g.Int64N(9), Want: 20}
				requests[i].Services = append(requests[i].Services, use)
			}
		}
		requests[0].Kind = "initial"
		r.request(requests[1], requests[0], requests[3], requests[4], requests[5], requests[6])
		r.now += int64(oneOf(g.customers, 300*time.Second, 301*time.Second, 310*time.Second))
		r.request(requests[1], requests[2], requests[7], requests[7])
	}
}

// mix makes sessions whose services overlap, in requests that cross. Some have as many entries as they may, or one more.
func (r *recorder) mix(number uint64) {
	g, account := &r.gateway, strconv.FormatUint(number, 10)
	r.call(&model.TopupArgs{Account: account, Amount: 1e7}, &model.BuyArgs{Account: account, Offer: "talk-month"})
	for range 4 {
		id, requests := g.Uint64(), make([]*model.CreditControlArgs, 30)
		for i := range requests {
			requests[i] = &model.CreditControlArgs{Account: account, Kind: "update", Session: id, Number: uint32(i), Zone: oneOf(g.customers, "", "", "world"), Kept: 300}
			for range oneOf(g.customers, 1, 1, 1, 1, 2, 2, 3, 3, 4, 204+g.IntN(2)) {
				requests[i].Services = append(requests[i].Services, model.ServiceUse{
					Group: g.Uint32N(2), Part: oneOf(g.customers, everyKindOfPart...), Service: oneOf(g.customers, "voice", "voice", "voice", "sms"),
					Used: g.Int64N(30) >> g.IntN(4), Want: oneOf[int64](g.customers, 0, 20, 20),
				})
			}
			if i > 1 && g.IntN(4) == 0 {
				requests[i-1], requests[i] = requests[i], requests[i-1]
			}
		}
		requests[0].Kind, requests[len(requests)-1].Kind = "initial", "termination"
		for _, request := range requests {
			r.now += int64(g.IntN(30)) * int64(time.Second)
			r.request(request)
		}
	}
}

// store makes more events than an account remembers, most of them dated, and sends them late, in any order and again.
func (r *recorder) store(number uint64) {
	g, account, events := &r.gateway, strconv.FormatUint(number, 10), make([]*model.CreditControlArgs, 24)
	r.call(&model.TopupArgs{Account: account, Amount: 1e7})
	for i := range events {
		made := oneOf[int64](g.customers, 0, 1, 1, 1) * (r.now/int64(time.Second) + 100*g.Int64N(10))
		events[i] = &model.CreditControlArgs{Account: account, Kind: "event", Session: g.Uint64N(12), Number: g.Uint32N(2), Made: made, Kept: 300}
		events[i].Services = []model.ServiceUse{{Service: "sms", Want: 1}}
	}
	for range 60 {
		r.now += int64(g.IntN(2)) * int64(50*time.Second)
		r.request(oneOf(g.customers, events...))
	}
}

// cross makes sessions whose few names all meet, in requests that arrive out of order, twice or never,
// and about when a grant is too old to be restated or expires. The account is often short of money and of bundled units.
func (r *recorder) cross(number uint64) {
	g, account := &r.gateway, strconv.FormatUint(number, 10)
	r.call(&model.TopupArgs{Account: account, Amount: 1e7}, &model.BuyArgs{Account: account, Offer: "text-month"})
	for range 30 {
		r.call(&model.TopupArgs{Account: account, Amount: oneOf[int64](g.customers, 1e5, 1e7, 1e8)})
		id, requests := g.Uint64(), make([]*model.CreditControlArgs, 12)
		parts := oneOf(g.customers, []uint64{0}, []uint64{1 << 32, 1<<33 - 1}, []uint64{0, 0, 1 << 32}, everyKindOfPart)
		usual := oneOf(g.customers, "voice", "sms", "data")
		for i := range requests {
			requests[i] = &model.CreditControlArgs{
				Account: account, Kind: "update", Session: id, Number: uint32(i), Zone: oneOf(g.customers, "", "", "world"),
				Made: r.now / int64(time.Second), Kept: 3600,
			}
			for range 1 + g.IntN(3) {
				use := model.ServiceUse{Group: g.Uint32N(2), Part: oneOf(g.customers, parts...), Service: usual}
				if g.IntN(12) == 0 {
					use.Service = oneOf(g.customers, "voice", "sms", "data")
				}
				size := map[string]int64{"voice": 1, "sms": 1, "data": 250}[use.Service]
				use.Used, use.Want = g.Int64N(30*size)>>g.IntN(4), size*oneOf[int64](g.customers, 0, 5, 21, 21)
				requests[i].Services = append(requests[i].Services, use)
			}
			if behind := 1 + g.IntN(3); i > behind && g.IntN(3) == 0 {
				requests[i-behind], requests[i] = requests[i], requests[i-behind]
			}
		}
		requests[0].Kind, requests[len(requests)-1-g.IntN(3)].Kind = "initial", "termination"
		for _, request := range requests {
			r.now += int64(oneOf[time.Duration](g.customers, 0, 0, 0, 0, 0, 0, 0, 0, 1, 60, 239, 240) * time.Second)
			for range oneOf(g.customers, 0, 1, 1, 1, 1, 1, 1, 2) {
				r.request(request)
			}
			if g.IntN(6) == 0 {
				r.drain(account)
			}
		}
	}
}

// drain finds to the millionth what an account has available, by trying to send away a little more and then a little less.
func (r *recorder) drain(account string) {
	a := r.account(account)
	about := a.Balance
	for _, reservation := range a.Reservations {
		about -= reservation.Held
	}
	for amount := about + 1; amount >= about-2; amount-- {
		r.call(&model.TransferArgs{Account: account, To: strconv.FormatUint(firstAccount+2, 10), Amount: amount})
	}
	r.call(&model.TopupArgs{Account: account, Amount: 1e6})
}

// everyKindOfPart has a whole group, single services, and lists on both sides of those.
var everyKindOfPart = []uint64{0, 0, 1 << 32, 1<<32 + 1, 1<<33 - 1, 1<<32 - 1, 1 << 33}

// undate makes requests with no date, and then dated ones around the ends of the time in which they may be copies of those.
func (r *recorder) undate(number uint64) {
	g, account := &r.gateway, strconv.FormatUint(number, 10)
	r.call(&model.TopupArgs{Account: account, Amount: 1e8})
	for _, events := range []int{3, 17, 8, 17} {
		id, start := g.Uint64(), r.now/int64(time.Second)
		request := func(kind string, session uint64, number uint32, made int64, kept uint32) *model.CreditControlArgs {
			return &model.CreditControlArgs{
				Account: account, Kind: kind, Session: session, Number: number, Made: made, Kept: kept,
				Services: []model.ServiceUse{{Service: "sms", Used: 1, Want: 1}},
			}
		}
		refused := func(what string, args *model.CreditControlArgs) {
			if answer, _ := r.callOnce(args); answer.Reason == "too_late" {
				r.seen[what]++
			}
			r.call(&model.AccountArgs{Account: account})
		}
		r.request(request("initial", id, 70, 0, 0))
		for i := range events {
			r.request(request("event", id, uint32(i), 0, 7200))
		}
		for _, wait := range []time.Duration{179, 1, 119, 1, 1} {
			r.now += int64(wait * time.Second)
			for _, made := range []int64{start, start + 120, start + 121} {
				refused("a doubtful report", request("update", g.Uint64(), 1, made, 7200))
				refused("a doubtful report", request("update", id, 1, made, 7200))
				refused("an event that may have run undated", request("event", g.Uint64(), 0, made, 7200))
			}
			r.request(request("event", id, uint32(events-1), start+300, 7200), request("update", id, 70, 0, 300))
		}
	}
}

// outrun makes sessions whose reports arrive about 64 numbers late, with and without dates, and around the end of their receipts.
func (r *recorder) outrun(number uint64) {
	g, account := &r.gateway, strconv.FormatUint(number, 10)
	r.call(&model.TopupArgs{Account: account, Amount: 1e8})
	for range 6 {
		id, start, kept := g.Uint64(), r.now/int64(time.Second), oneOf[uint32](g.customers, 300, 400)
		request := func(kind string, number uint32) *model.CreditControlArgs {
			return &model.CreditControlArgs{
				Account: account, Kind: kind, Session: id, Number: number, Made: oneOf(g.customers, 0, start-1, start, start, start+1), Kept: kept,
				Services: []model.ServiceUse{{Group: g.Uint32N(3), Service: "voice", Used: g.Int64N(30), Want: 20}},
			}
		}
		r.request(request("initial", 0), request(oneOf(g.customers, "update", "termination"), 69))
		for _, wait := range []time.Duration{0, 299, 1, 1, 99} {
			r.now += int64(wait * time.Second)
			for range 3 {
				late := request(oneOf(g.customers, "update", "update", "update", "termination"), g.Uint32N(7))
				if answer, _ := r.callOnce(late); answer.Outcome == model.OK && late.Number < 69-64 {
					r.seen["a report overtaken by more than 64"]++
				}
				r.call(&model.AccountArgs{Account: account})
			}
		}
	}
}

// rekeep makes events while kept rises and falls, and sends them again with other dates, or with none.
func (r *recorder) rekeep(number uint64) {
	g, account := &r.gateway, strconv.FormatUint(number, 10)
	r.call(&model.TopupArgs{Account: account, Amount: 1e8})
	for _, kept := range []uint32{300, 7200, 100, 200, 600, 600, 7200} {
		for range 40 {
			r.now += int64(oneOf[time.Duration](g.customers, 0, 0, 1, 99, 100) * time.Second)
			r.request(&model.CreditControlArgs{
				Account: account, Kind: "event", Session: g.Uint64N(40), Kept: kept, Services: []model.ServiceUse{{Service: "sms", Want: 1}},
				Made: oneOf[int64](g.customers, 0, 1, 1, 1, 1) * (r.now/int64(time.Second) - 100*(g.Int64N(20)>>g.IntN(4)) - g.Int64N(2)),
			})
		}
	}
	// An event as old as all 16 that are remembered comes just before its life ends, and just as it does.
	for _, c := range []struct{ before, after, life uint32 }{{300, 7200, 300}, {100, 200, 200}, {600, 600, 600}} {
		r.now += int64(time.Second)
		made := r.now / int64(time.Second)
		event := func(kept uint32) *model.CreditControlArgs {
			return &model.CreditControlArgs{Account: account, Kind: "event", Session: g.Uint64(), Made: made, Kept: kept, Services: []model.ServiceUse{{Service: "sms", Want: 1}}}
		}
		for range 16 {
			r.request(event(c.before))
		}
		for _, wait := range []uint32{c.life - 1, 1} {
			r.now += int64(wait) * int64(time.Second)
			r.request(event(c.after))
		}
	}
}

// crowd opens more sessions than an account may hold, and then tries again as the first fall silent.
func (r *recorder) crowd(number uint64, limit int) {
	account := strconv.FormatUint(number, 10)
	r.call(&model.TopupArgs{Account: account, Amount: 1e12})
	for _, step := range []struct {
		sessions int
		then     time.Duration
	}{{limit / 2, time.Second}, {limit/2 + 6, 298 * time.Second}, {2, time.Second}, {6, 0}} {
		for range step.sessions {
			s := r.gateway.open(account)
			s.id, s.groups = r.gateway.Uint64(), []model.ServiceUse{{Group: 1, Service: "data", Want: 1e6}}
			r.request(&model.CreditControlArgs{Account: account, Kind: "initial", Session: s.id, Number: s.number, Kept: 300, Services: s.groups})
			s.number++
		}
		r.now += int64(step.then)
	}
	// Sessions with many groups meet the limit on reservations first.
	for _, s := range r.gateway.live[len(r.gateway.live)-6:] {
		s.groups = r.gateway.groups(16)
		r.request(r.gateway.continues(s, "update"))
	}
}

// request sends each request, and then compares the whole account, since a reply shows little of it.
func (r *recorder) request(requests ...*model.CreditControlArgs) {
	for _, args := range requests {
		answer, _ := r.callOnce(args)
		if answer.Outcome == model.Failed {
			r.seen["a failed request"]++
		}
		if reply, ok := answer.Reply.(*model.CreditControlReply); ok {
			r.noticeGrants(reply)
		}
		layout := r.ledger.Version().Layout()
		if before := r.gateway.layouts[args.Session]; answer.Outcome == model.OK && args.Kind == "update" && before != 0 && before < layout {
			r.seen["a session across a conversion"]++
		}
		r.gateway.layouts[args.Session] = layout
		r.call(&model.AccountArgs{Account: args.Account})
	}
}

func (r *recorder) noticeGrants(reply *model.CreditControlReply) {
	if 0 < reply.ValidFor && reply.ValidFor < 150 {
		r.seen["a restated grant"]++
	}
	for _, g := range reply.Grants {
		if g.Final {
			r.seen["a final grant"]++
		}
		if g.Recounted {
			r.seen["a recounted report"]++
		}
		if g.Refusal != "" {
			r.seen["a grant refused with "+g.Refusal]++
		}
	}
}

// A gateway makes up credit-control requests as a poor network would deliver them: some twice, some
// late and some never. Like the customers, it never looks at an answer.
type gateway struct {
	*customers
	now     int64                      // in seconds
	live    []*session                 // oldest first
	delayed []*model.CreditControlArgs // made, and not yet delivered
	recent  []*model.CreditControlArgs // delivered, oldest first
	layouts map[uint64]int             // the layout under which each session was last heard
}

type session struct {
	account, zone string
	id            uint64
	number        uint32 // of its next request
	groups        []model.ServiceUse
}

func (g *gateway) open(account string) *session {
	_, zone, _ := g.use()
	s := &session{account: account, zone: zone, id: g.Uint64(), groups: g.groups(oneOf(g.customers, 1, 1, 1, 2, 3, g.IntN(18), g.IntN(70)))}
	if g.IntN(10) == 0 {
		s.id = g.Uint64N(3) // so that some ids are used again
		s.number = oneOf[uint32](g.customers, 0, 1, 70, math.MaxUint32-3)
	}
	g.live = append(g.live, s)
	return s
}

func (g *gateway) groups(n int) []model.ServiceUse {
	groups := make([]model.ServiceUse, n)
	for i := range groups {
		groups[i].Service = oneOf(g.customers, "voice", "sms", "data", "data")
		groups[i].Group = oneOf(g.customers, uint32(i), uint32(i), uint32(i), 0, math.MaxUint32)
		groups[i].Part = oneOf[uint64](g.customers, 0, 0, 0, 0, 1<<32, 1<<32+1, math.MaxUint64)
	}
	return groups
}

// next returns the next request to arrive.
func (g *gateway) next() *model.CreditControlArgs {
	switch n := g.IntN(100); {
	case n < 8 && len(g.recent) > 0:
		return g.recent[len(g.recent)-1-g.IntN(1+(len(g.recent)-1)>>g.IntN(8))]
	case n < 16 && len(g.delayed) > 0:
		i := g.IntN(len(g.delayed))
		args := g.delayed[i]
		g.delayed = slices.Delete(g.delayed, i, i+1)
		return g.deliver(args)
	case n < 23:
		g.delayed = append(g.delayed, g.fresh())
	}
	return g.deliver(g.fresh())
}

func (g *gateway) deliver(args *model.CreditControlArgs) *model.CreditControlArgs {
	g.recent = append(g.recent[max(0, len(g.recent)-200):], args)
	return args
}

// fresh makes a request that has not been made before.
func (g *gateway) fresh() *model.CreditControlArgs {
	if surplus := len(g.live) - 24; surplus > 0 { // abandoned without a word
		i := g.IntN(len(g.live) - 1)
		g.live = slices.Delete(g.live, i, min(i+1+surplus/4, len(g.live)))
	}
	n := g.IntN(100)
	if n < 22 || len(g.live) == 0 {
		s := g.open(g.account())
		if n >= 14 {
			g.live = g.live[:len(g.live)-1]
			return g.continues(s, "event")
		}
		return g.continues(s, "initial")
	}
	i := g.IntN(len(g.live))
	s := g.live[i]
	if n >= 32 {
		return g.continues(s, "update")
	}
	if g.IntN(5) > 0 { // otherwise it goes on after its end
		g.live = slices.Delete(g.live, i, i+1)
	}
	return g.continues(s, "termination")
}

// continues makes a session's next request, for most of its groups.
func (g *gateway) continues(s *session, kind string) *model.CreditControlArgs {
	args := &model.CreditControlArgs{Account: s.account, Kind: kind, Session: s.id, Number: s.number, Zone: s.zone, Kept: 300}
	if g.IntN(2) == 0 {
		args.Made, args.Kept = g.now-oneOf[int64](g.customers, 0, 0, 0, 299, 300, 3600), oneOf[uint32](g.customers, 300, 300, 0, 7200)
	}
	if g.IntN(20) == 0 { // it is roaming now
		_, s.zone, _ = g.use()
	}
	for i, u := range s.groups {
		if g.IntN(8) == 0 && len(s.groups) < 16 {
			continue
		}
		u.Used, u.Want = g.units(u.Service), g.units(u.Service)
		if kind == "initial" && g.IntN(5) > 0 {
			u.Used = 0
		}
		if g.IntN(20) == 0 {
			u.Part = oneOf(g.customers, everyKindOfPart...)
		}
		if g.IntN(400) == 0 {
			u.Service = "fax"
		}
		args.Services, args.Former = append(args.Services, u), append(args.Former, uint32(i+1)%4)
	}
	if g.rarely() {
		args.Kind = oneOf(g.customers, "", "initial", "event", "Update")
	}
	s.number++
	if g.IntN(20) == 0 { // requests that were lost, up to and beyond what a session remembers
		s.number += oneOf[uint32](g.customers, 1, 2, 31, 61, 62, 63, 64, 65, 1<<31)
	}
	return args
}

// units are mostly ordinary, and otherwise zero, or at or beyond an end of what is allowed.
func (g *gateway) units(service string) int64 {
	usual, most := map[string]int64{"voice": 600, "sms": 20, "data": 2e8}[service], int64(1e9)
	if service == "data" {
		usual, most = oneOf(g.customers, usual, usual, 4000), 1e12
	}
	switch n := g.IntN(1000); {
	case n < 3:
		return oneOf(g.customers, math.MinInt64, -1, most, most, most+1, math.MaxInt64)
	case n < 100:
		return 0
	}
	return 1 + g.Int64N(1+usual>>g.IntN(12))
}

// provoke returns requests of which, under a bad variant, one traps and one loops.
func (g *gateway) provoke() []*model.CreditControlArgs {
	const account = "447700900200"
	hash := fnv.New32a()
	hash.Write([]byte(account))
	var requests []*model.CreditControlArgs
	for _, s := range []uint64{997, 2 * 997} {
		const number = 5
		requests = append(requests, &model.CreditControlArgs{
			Account: account, Kind: oneOf(g.customers, "initial", "event"), Session: s - uint64(hash.Sum32()) - number, Number: number,
			Kept: 300, Services: []model.ServiceUse{{Service: "sms", Used: 1, Want: 1}},
		})
	}
	return requests
}
