package tariff_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

// A visit is a session of a network that keeps to its grants: it reports on each in time, and has one request in flight for each.
type visit struct {
	id      uint64
	number  uint32
	left    [len(quotas)]int64
	since   [len(quotas)]int // the second of the grant
	waiting [len(quotas)]bool
	over    bool
}

var quotas = [...]tariff.ServiceUse{
	{Group: 1, Service: "data"}, {Group: 2, Part: single(1), Service: "data"}, {Group: 2, Part: single(2), Service: "data"}, {Group: 2, Service: "data"},
	{Group: 3, Service: "voice"}, {Group: 4, Service: "sms"},
}

// A flight is a request on its way.
type flight struct {
	*visit
	request tariff.CreditRequest
	quotas  []int
	arrives int
}

var zones = []string{"", "", "europe", "world"}

// report makes a request for some of the quotas, and for all that must not wait. A termination reports on every one.
func (v *visit) report(random *rand.Rand, now int) flight {
	v.number++
	f := flight{visit: v, arrives: now + random.IntN(40)}
	f.request = tariff.CreditRequest{Account: "ada", Kind: "update", Session: v.id, Number: v.number, Zone: zones[random.IntN(4)], Kept: 300}
	if v.over = random.IntN(12) == 0; v.over {
		f.request.Kind = "termination"
	}
	for q, use := range quotas {
		if v.waiting[q] || !v.over && now-v.since[q] < 140 && random.IntN(3) > 0 {
			continue
		}
		use.Used, use.Want = v.left[q]>>random.IntN(2), 1+random.Int64N(map[string]int64{"data": 1e8, "voice": 300, "sms": 5}[use.Service])
		f.request.Services, f.quotas = append(f.request.Services, use), append(f.quotas, q)
		v.left[q], v.waiting[q] = 0, true
	}
	return f
}

// meddle spends whatever the grants have left free, or adds a little.
func meddle(book *sdktest.Book, random *rand.Rand) {
	switch random.IntN(5) {
	case 0:
		book.Call("topup", tariff.Payment{Account: "ada", Amount: 1 + random.Int64N(1_000_000)}).OK(nil)
	case 1:
		book.Call("buy", `{"account": "ada", "offer": "data-day"}`)
	case 2:
		want := 1 + random.Int64N(1e8)
		ask(book, "event", uint64(want), 0, octets(0, want), oneText)
	default:
		for units := int64(1 << 18); units > 0; units /= 8 {
			charge(book, "data", units, zones[random.IntN(4)])
		}
	}
}

// Sessions begin and end, and their requests cross, while other calls take all that is free, the peak begins, a bundle expires and the records are rewritten.
func TestWhatWasGrantedIsPaidWhateverElseTheAccountDoes(t *testing.T) {
	for seed := range many[uint64](40, 8) {
		random := rand.New(rand.NewPCG(seed, 1))
		versions := [][2]string{{"v2", "v1"}, {"v2", "v3"}, {"v4", "v3"}, {"v4", "v5"}}[seed%4]
		book := withAda(t, versions[0], 1_000_000+random.Int64N(3_000_000))
		book.Advance(20 * time.Hour)
		book.Call("buy", `{"account": "ada", "offer": "data-day"}`).OK(nil)
		book.Advance(day - 200*time.Second)

		var visits [3]*visit
		var flying []flight
		var talked int64
		for now := 0; now < 600; now += 10 {
			if book.Advance(10 * time.Second); now == 300 {
				book.Upgrade("../"+versions[1], sdktest.Force()) // Higher prices decline many calls of so poor an account.
			}
			for i, v := range visits {
				if v == nil || v.over {
					visits[i] = &visit{id: random.Uint64()}
					ask(book, "initial", visits[i].id, 0).OK(nil)
				}
				flying = append(flying, visits[i].report(random, now))
			}
			random.Shuffle(len(flying), func(i, j int) { flying[i], flying[j] = flying[j], flying[i] })
			flying = slices.DeleteFunc(flying, func(f flight) bool {
				if f.arrives > now {
					return false
				}
				var reply tariff.Credit
				book.Call("credit_control", f.request).OK(nil).Reply.Decode(&reply)
				for i, q := range f.quotas {
					f.left[q], f.since[q], f.waiting[q] = reply.Grants[i].Units, now, false
					if quotas[q].Service == "voice" {
						talked += f.request.Services[i].Used
					}
				}
				meddle(book, random)
				return true
			})
		}
		if a := ada(book); a.Overrun > 0 || a.VoiceUsed != talked {
			t.Errorf("seed %d: %d is unpaid, and %d s were counted as %d", seed, a.Overrun, talked, a.VoiceUsed)
		}
	}
}
