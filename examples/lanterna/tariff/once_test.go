package tariff_test

import (
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

// A courier delivers the dated requests of sessions in any order and any number of times, under two names.
// It needs no model: each request reports a second abroad, so the reply shows whether it was charged.
type courier struct {
	*testing.T
	book    *sdktest.Book
	random  *rand.Rand
	caller  string
	parcels []*parcel
	seen    map[string]int
}

type parcel struct {
	request  tariff.CreditRequest
	charged  bool
	receipts map[string]int64 // until when each caller's would answer a copy
}

func TestNoSessionsRequestIsChargedTwiceAcrossConversions(t *testing.T) {
	for seed := range many[uint64](4, 1) {
		c := &courier{T: t, random: rand.New(rand.NewPCG(seed, 1)), caller: "one", seen: map[string]int{}}
		c.book = sdktest.Start(t, filepath.Join(release140(t), "v2"))
		c.book.Call("open", `{"account": "ada"}`).OK(nil)
		c.book.Call("topup", `{"account": "ada", "amount": 1000000000}`).OK(nil)
		pace := pick(int(seed), 2, 30, 200, 900) // the most seconds between sessions
		c.work(100, pace)
		for _, rules := range []string{"../from140/v2", "../after140/v3", "../after140/v5"} {
			c.book.Sweep()
			if err := c.book.Activate(rules, sdktest.Force()); err != nil {
				t.Fatal(err)
			}
			c.work(400, pace)
		}
		t.Log(c.seen)
		if c.seen["charged"] < 500 || c.seen["a copy too_late"] < 500 {
			t.Errorf("seed %d met too little: %v", seed, c.seen)
		}
	}
}

// work makes sessions of three requests, which may be late or have a fast clock. It holds some requests back, and sends old ones.
func (c *courier) work(sessions, pace int) {
	for range sessions {
		c.book.Advance(time.Duration(c.random.IntN(pace+1)) * time.Second)
		if c.random.IntN(100) == 0 {
			c.caller = pick(c.random.IntN(2), "one", "two")
		}
		session := c.random.Uint64()
		made := c.book.Now().Unix() - pick(c.random.IntN(6), 0, 0, -100, c.random.Int64N(600), c.random.Int64N(9000), c.random.Int64N(100_000))
		for number, kind := range []string{"initial", "update", "termination"} {
			p := &parcel{receipts: map[string]int64{}, request: inWorld(tariff.CreditRequest{
				Account: "ada", Kind: kind, Session: session, Number: uint32(number), Made: uint32(made) + uint32(number), Kept: 300,
				Services: []tariff.ServiceUse{seconds(1, 0)},
			})}
			c.parcels = append(c.parcels, p)
			if c.random.IntN(5) > 0 {
				c.deliver(p)
			}
			for _, newest := range []int{30, 1000, len(c.parcels)} {
				c.deliver(c.parcels[len(c.parcels)-1-c.random.IntN(min(newest, len(c.parcels)))])
			}
		}
	}
}

func (c *courier) deliver(p *parcel) {
	now := c.book.Now().Unix()
	if now < p.receipts[c.caller] {
		return
	}
	p.receipts[c.caller] = max(now, int64(p.request.Made)) + 300
	answer := c.book.CallAs(c.caller, "credit_control", p.request)
	var reply tariff.Credit
	answer.Reply.Decode(&reply)
	switch {
	case answer.Outcome == "failed":
		c.Fatalf("%+v failed: %s", p.request, answer.Reason)
	case reply.Charged > 0 && p.charged:
		c.Fatalf("%+v was charged again at %d", p.request, now)
	case reply.Charged > 0:
		p.charged = true
		c.seen["charged"]++
	case p.charged:
		c.seen["a copy "+answer.Reason]++
	case answer.Outcome == "ok":
		c.Fatalf("%+v was ok at %d, and never charged", p.request, now)
	default:
		c.seen["new "+answer.Reason]++
	}
}
