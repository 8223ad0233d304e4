package replay

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/model"
)

func TestVagueImpossibleAndLateReportsAgreeWithTheModel(t *testing.T) {
	p := creditHistory()
	p.vague = true
	h := record(t, p)
	t.Logf("%d commands: %v", len(h.steps), h.seen)
	for _, want := range []string{
		"a shared reservation", "a recounted report", "the most usage", "more than the most usage", "bad_units",
		"an event of the backlog", "an event beyond the backlog", "a stored call", "a stored call beyond the notes",
	} {
		if h.seen[want] == 0 {
			t.Errorf("the history never met %s", want)
		}
	}
}

// tradeVague makes one version's reports that name no grant exactly, that are as large as they may be, or that come very late.
func (r *recorder) tradeVague() {
	r.blur(firstAccount + 1)
	r.exaggerate(firstAccount + 2)
	r.catchUp(firstAccount+3, 400)
	r.catchUp(firstAccount+4, 2030+r.gateway.IntN(40))
	r.storeCalls(firstAccount + 5)
}

func (r *recorder) second() int64 { return r.now / int64(time.Second) }

func (r *recorder) account(name string) *model.AccountReply {
	answer, _ := r.callOnce(&model.AccountArgs{Account: name})
	return answer.Reply.(*model.AccountReply)
}

var sizes = map[string]int64{"voice": 1, "sms": 1, "data": 1000}

// blur makes sessions with a grant for each of several services, some bundled and some bought at other prices.
// Their reports often leave out the group or the service, or count in another unit, and some cross.
func (r *recorder) blur(number uint64) {
	g, account := &r.gateway, strconv.FormatUint(number, 10)
	r.call(&model.TopupArgs{Account: account, Amount: 1e9})
	for range 40 {
		usual, offer := "voice", "talk-month"
		if g.IntN(2) == 0 {
			usual, offer = "data", "data-week"
		}
		r.leaveFewUnits(account, usual, offer)
		use := func(groups []uint32, parts ...uint64) model.ServiceUse {
			u := model.ServiceUse{Group: oneOf(g.customers, groups...), Part: oneOf(g.customers, parts...), Service: usual}
			u.Used, u.Want = g.Int64N(40*sizes[usual])>>g.IntN(4), oneOf[int64](g.customers, 0, 20*sizes[usual])
			return u
		}
		id, requests := g.Uint64(), make([]*model.CreditControlArgs, 8)
		for i := range requests {
			requests[i] = &model.CreditControlArgs{
				Account: account, Kind: "update", Session: id, Number: uint32(i), Zone: oneOf(g.customers, "", "", "europe", "world"), Made: r.second(), Kept: 300,
			}
			for range 1 + g.IntN(4) {
				u := use([]uint32{0, 1, 1, 2}, 0, 1, 1<<33, 3<<32, 1<<32, 1<<32+1, 1<<32+2, 5<<32, 5<<32+1)
				if i == 0 {
					u = use([]uint32{0, 1, 1, 1, 2}, 0, 1<<32, 1<<32, 1<<32+1, 1<<32+1, 1<<32+2)
					u.Used, u.Want = 0, 20*sizes[usual]
				} else if g.IntN(5) == 0 {
					u.Others = []model.OtherUse{{Service: oneOf(g.customers, "fax", "voice", "data"), Used: g.Int64N(9) - 1}, {Service: usual, Used: u.Used}}
					u.Service, u.Used, u.Want = oneOf(g.customers, "sms", "voice", "data"), g.Int64N(3), g.Int64N(2)
				}
				requests[i].Services = append(requests[i].Services, u)
			}
			if g.IntN(2) == 0 { // hints
				requests[i].Services = append(requests[i].Services, model.ServiceUse{Service: usual, Part: g.Uint64N(18) << 32})
			}
			if i > 1 && g.IntN(4) == 0 {
				requests[i-1], requests[i] = requests[i], requests[i-1]
			}
		}
		requests[0].Kind, requests[len(requests)-1].Kind = "initial", "termination"
		for _, request := range requests {
			r.request(slices.Repeat([]*model.CreditControlArgs{request}, oneOf(g.customers, 1, 1, 1, 2))...)
		}
		r.now += int64(oneOf[time.Duration](g.customers, 0, 300) * time.Second)
	}
}

// leaveFewUnits buys a bundle, and uses up all but a few of the service's units.
func (r *recorder) leaveFewUnits(account, service, offer string) {
	r.call(&model.BuyArgs{Account: account, Offer: offer})
	a, units := r.account(account), -r.gateway.Int64N(60)
	for _, b := range slices.Concat(a.Bundles, a.Rollover) {
		if service == "voice" && b.Offer == 40 || service == "data" && b.Offer <= 30 {
			units += b.Units
		}
	}
	r.call(&model.ChargeArgs{Account: account, Service: service, Units: units})
}

// exaggerate reports the most that a session or a day allows, and one more.
func (r *recorder) exaggerate(number uint64) {
	const day, granted = 86400, 7
	g, account := &r.gateway, strconv.FormatUint(number, 10)
	for range 60 {
		r.call(&model.TopupArgs{Account: account, Amount: 1e12})
		service := oneOf(g.customers, "voice", "sms", "data")
		size, pace := sizes[service], map[string]int64{"voice": 1, "sms": 10, "data": 125_000}[service]
		about := func(seconds, cover int64) int64 { return size*((seconds+900)*pace+cover) + g.Int64N(2) }
		id, late := g.Uint64(), oneOf[int64](g.customers, 0, 0, 100, -100, day+1)
		request := func(kind string, number uint32, made int64, use model.ServiceUse) {
			args := &model.CreditControlArgs{Account: account, Kind: kind, Session: id, Number: number, Made: made, Kept: 2 * day}
			args.Services = []model.ServiceUse{use, {Group: 9, Service: "sms", Used: g.Int64N(2)}}
			answer, _ := r.callOnce(args)
			if reply := answer.Reply; answer.Outcome == model.OK && use.Used > 0 {
				refused := reply.(*model.CreditControlReply).Grants[0].Refusal == "bad_units"
				r.seen[map[bool]string{false: "the most usage", true: "more than the most usage"}[refused]]++
			}
			r.account(account)
		}
		request(oneOf(g.customers, "initial", "initial", "initial", "update"), 0, oneOf(g.customers, 0, r.second()-late, r.second()-late),
			model.ServiceUse{Group: 1, Service: service, Used: oneOf(g.customers, 0, 0, about(day, 0)), Want: granted * size})
		wait := g.Int64N(299)
		r.now += wait * int64(time.Second)
		report := model.ServiceUse{Group: 1 + g.Uint32N(2), Service: service, Used: about(min(max(late, 0), day)+wait, granted), Want: size}
		if g.IntN(4) == 0 {
			report.Service, report.Others = "sms", []model.OtherUse{{Service: service, Used: report.Used}}
		}
		for range 1 + g.IntN(2) { // a repeat meets less cover, and an older session
			request("update", 1, 0, report)
			r.now += g.Int64N(2) * int64(time.Second)
		}
		request("termination", 2, 0, model.ServiceUse{Service: service})
		r.call(&model.UsageArgs{Account: account, ID: id, Service: service, Want: granted},
			&model.UsageArgs{Account: account, ID: id, Service: service, Used: (day+900)*pace + granted + g.Int64N(2)})
	}
}

// catchUp delivers so many events of an outage, slowly and in no order. More of them follow, with copies, as the backlog's times run out.
func (r *recorder) catchUp(number uint64, events int) {
	const day = 86400
	g, account, opened := &r.gateway, strconv.FormatUint(number, 10), r.second()+1000
	r.call(&model.TopupArgs{Account: account, Amount: 1e9})
	r.now += 1000 * int64(time.Second)
	var sent []model.CreditControlArgs
	send := func(args model.CreditControlArgs) bool {
		answer, _ := r.callOnce(&args)
		sent = append(sent, args)
		return answer.Outcome == model.OK
	}
	fresh := func(made int64) model.CreditControlArgs {
		return model.CreditControlArgs{
			Account: account, Kind: "event", Session: g.Uint64(), Made: made, Kept: 300,
			Services: []model.ServiceUse{{Service: "sms", Want: oneOf[int64](g.customers, 1, 1, 1, 1e9)}},
		}
	}
	for i := range events {
		send(fresh(opened - 300 - g.Int64N(600)))
		if i%100 == 99 {
			r.now += 100 * int64(time.Second)
		}
	}
	for _, wait := range []int64{0, 99, 1, 199, 1, 1, day - int64(events/100*100) - 302, 1, 1} {
		r.now += wait * int64(time.Second)
		for range 4 {
			late := fresh(opened - 300 - g.Int64N(600))
			late.Kept = oneOf[uint32](g.customers, 300, 300, 100)
			r.seen[map[bool]string{true: "an event of the backlog", false: "an event beyond the backlog"}[send(late)]]++
			send(oneOf(g.customers, sent...))
		}
		if g.IntN(3) == 0 {
			send(fresh(oneOf(g.customers, opened, opened+1, r.second())))
		}
	}
	r.account(account)
}

// storeCalls delivers calls, and copies of them, that were stored for up to two days while a data session went on.
func (r *recorder) storeCalls(number uint64) {
	const day = 86400
	g, account := &r.gateway, strconv.FormatUint(number, 10)
	r.call(&model.TopupArgs{Account: account, Amount: 1e9})
	send := func(kind string, session uint64, number uint32, made int64) bool {
		answer, _ := r.callOnce(&model.CreditControlArgs{
			Account: account, Kind: kind, Session: session, Number: number, Made: made, Kept: 300,
			Services: []model.ServiceUse{{Service: "voice", Used: 1}},
		})
		return answer.Outcome == model.OK
	}
	live := g.Uint64()
	send("initial", live, 0, r.second())
	var copies []func() bool
	for i := range uint32(500) {
		r.now += oneOf[int64](g.customers, 1, 1, 100, 100, 100, day/50) * int64(time.Second) * int64(min(1, i%250/100))
		send("update", live, 1+i, r.second())
		session, made := g.Uint64(), r.second()-g.Int64N(oneOf[int64](g.customers, 3*3600, 2*day))
		for number, kind := range []string{"initial", "termination"}[g.IntN(2):] {
			request := func() bool { return send(kind, session, uint32(number), made) }
			r.seen[map[bool]string{true: "a stored call", false: "a stored call beyond the notes"}[request()]]++
			copies = append(copies, request)
		}
		oneOf(g.customers, copies...)()
	}
	r.account(account)
}
