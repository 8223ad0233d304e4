package tariff_test

import (
	"flag"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

// A search over short histories of one session. The network knows which grant each second was used under, and the rules do not.
// It uses no more than it was granted and reports in time, so these must hold after every request:
//
//  1. Nothing is granted twice: whatever others take of what is free, nothing goes unpaid and all that is held is there.
//  2. Every second is paid for once, from the bundle or in money.
//  3. A group pays no money while the bundle has units, but for those that an unrelated group holds.
//  4. No more is reserved than the grants that may still be reported on, and so nothing once all have been.
//
// Some networks also roam, and let a service overshoot a grant of its own. Then usage may go unpaid, but:
//
//  5. A grant that is kept to stays covered, by units or by a margin. So a top-up goes to it before anyone is granted more.
//  6. Cover is used once: only grants add to it.
//  7. Where each entry names one service and requests keep their order, an overshoot costs the price of the moment, and takes nothing from others.

var histories = flag.Uint64("histories", 1500, "how many histories of credit control to try for each kind of network")

// A label is what an entry names: a rating group, some services (bit i for service i+1), or both.
type label struct {
	group    uint32
	services uint64
}

var bystander = label{group: 9}

func (l label) overlaps(m label) bool {
	return l.group == m.group && (l.services == 0 || m.services == 0 || l.services&m.services != 0)
}

// A filing is the group and part under which a gateway passes a label on.
type filing struct {
	group uint32
	part  uint64
}

func (l label) filed(byEarlierGateway bool) filing {
	switch {
	case !byEarlierGateway && bits.OnesCount64(l.services) == 1:
		return filing{l.group, single(l.services)}
	case !byEarlierGateway:
		return filing{l.group, l.services}
	case l.group == 0:
		return filing{group: uint32(l.services & -l.services)} // the first service
	}
	return filing{group: l.group}
}

// A quota is a grant as the network knows it.
type quota struct {
	label
	filing      filing
	number      uint32
	units, left int64
	until       time.Time
	shared      bool // an entry that is filed otherwise has used some of it
	reported    bool // the rules have since run a later entry that is filed like it
}

// A history is one session on an account of its own.
type history struct {
	*sdktest.Book
	random   *rand.Rand
	account  string
	labels   []label
	upgrades bool // requests go through the gateways of both releases

	overshoots bool      // and roams
	singly     bool      // as in point 7
	loses      bool      // some requests never arrive
	ungranted  bool      // usage beyond the grants is that of labels which have none
	beyond     [][]int64 // by number and entry: how much of the usage had no grant
	last       tariff.Statement

	quotas   []*quota
	sent     [][]label // by number
	requests []tariff.CreditRequest
	flying   []uint32
	lost     []uint32
	used     int64
	first    tariff.Statement
	steady   bool // the price never changes
	story    []string
}

func TestShortHistoriesKeepTheirCover(t *testing.T) {
	ofAGroup := []label{{1, 0b011}, {1, 0b001}, {1, 0b010}, {1, 0b100}, {1, 0b110}, bystander}
	withTheWhole := append(slices.Clone(ofAGroup), label{group: 1})
	ofNoGroup := []label{{0, 0b011}, {0, 0b001}, {0, 0b010}, {0, 0b100}, bystander}
	for name, kind := range map[string]history{
		"services of a group":           {labels: ofAGroup},
		"and the whole group":           {labels: withTheWhole},
		"a group, in an upgrade":        {labels: withTheWhole, upgrades: true},
		"no group, in an upgrade":       {labels: ofNoGroup, upgrades: true},
		"some of each, in an upgrade":   {labels: []label{{0, 0b001}, {0, 0b011}, {1, 0}, {2, 0b001}, {2, 0}}, upgrades: true},
		"single services overshoot":     {labels: []label{{1, 0b001}, {1, 0b010}, {1, 0b100}, bystander}, overshoots: true, singly: true},
		"any services overshoot":        {labels: withTheWhole, overshoots: true},
		"overshoots in an upgrade":      {labels: ofNoGroup, overshoots: true, upgrades: true},
		"single services lose requests": {labels: []label{{1, 0b001}, {1, 0b010}, {1, 0b100}, bystander}, overshoots: true, singly: true, loses: true},
		"rating groups lose requests":   {labels: []label{{1, 0}, {2, 0}, bystander}, overshoots: true, loses: true},
		"any services lose requests":    {labels: withTheWhole, overshoots: true, loses: true},
		"lost requests in an upgrade":   {labels: ofNoGroup, overshoots: true, upgrades: true, loses: true},
		"no grant, in an upgrade":       {labels: []label{{0, 0b001}, {0, 0b100}, {0, 0}, {2, 0}, bystander}, overshoots: true, upgrades: true, ungranted: true},
	} {
		t.Run(name, func(t *testing.T) {
			var book *sdktest.Book
			for seed := range *histories {
				if seed%1000 == 0 { // each history takes a day or two, and the rules' dates end in 2106
					book = sdktest.Start(t, "../v2")
				}
				h := kind
				h.Book, h.random, h.account = book, rand.New(rand.NewPCG(seed, 3)), fmt.Sprint(seed)
				if err := h.run(); err != nil {
					t.Fatalf("seed %d: %v, after\n%s", seed, err, strings.Join(h.story, "\n"))
				}
			}
		})
	}
}

func (h *history) statement() (s tariff.Statement) {
	h.Call("account", tariff.Lookup{Account: h.account}).OK(nil).Reply.Decode(&s)
	return s
}

// begin opens an account with a few seconds of a bundle and a little money, at noon or just before the peak.
func (h *history) begin() {
	hour := 12 * time.Hour
	if h.steady = h.random.IntN(3) > 0; !h.steady {
		hour = 8*time.Hour - time.Minute
	}
	h.Advance(h.Now().Truncate(day).Add(day + hour).Sub(h.Now()))
	h.Call("open", tariff.Lookup{Account: h.account}).OK(nil)
	h.Call("topup", tariff.Payment{Account: h.account, Amount: 5_000_000 + 1334*h.random.Int64N(40)}).OK(nil)
	h.Call("buy", tariff.Order{Account: h.account, Offer: "talk-month"}).OK(nil)
	h.Call("charge", tariff.Event{Account: h.account, Service: "voice", Units: 12_000 - h.random.Int64N(20)}).OK(nil)
	h.first = h.statement()
	h.last = h.first
}

func (h *history) run() error {
	h.begin()
	for step := range 4 + h.random.IntN(12) {
		h.send(h.upgrades && h.random.IntN(step+2) < 2)
		if last := len(h.flying) - 1; h.loses && step > 0 && h.random.IntN(5) == 0 {
			h.flying, h.lost = h.flying[:last], append(h.lost, h.flying[last])
		}
		pause := time.Duration(h.random.IntN(4)/3*h.random.IntN(200)) * time.Second
		for len(h.flying) > 0 && (step == 0 || h.singly || pause > 0 || h.random.IntN(3) > 0) {
			if err := h.deliver(h.random.IntN(len(h.flying))); err != nil {
				return err
			}
		}
		h.Advance(pause)
	}
	for len(h.flying) > 0 {
		if err := h.deliver(h.random.IntN(len(h.flying))); err != nil {
			return err
		}
	}
	return nil
}

// send makes the next request. An entry ends the grants of its label, and those that its gateway files alike.
func (h *history) send(byEarlierGateway bool) {
	r := tariff.CreditRequest{Account: h.account, Kind: "update", Session: 7, Number: uint32(len(h.sent)), Kept: 300}
	if r.Number == 0 {
		r.Kind = "initial"
	}
	if byEarlierGateway {
		r.Kept = 0
	}
	if h.overshoots {
		r.Zone = []string{"", "europe", "world"}[h.random.IntN(3)]
	}
	var labels []label
	var beyond []int64
	for _, i := range h.random.Perm(len(h.labels))[:1+h.random.IntN(3)] {
		l := h.labels[i]
		f := l.filed(byEarlierGateway)
		labels = append(labels, l)
		r.Services = append(r.Services, tariff.ServiceUse{Group: f.group, Part: f.part, Service: "voice", Used: h.use(l, f), Want: h.random.Int64N(3) * h.random.Int64N(6)})
		beyond = append(beyond, h.overshoot(l, f))
		if !byEarlierGateway {
			r.Former = append(r.Former, l.filed(true).group-l.group)
		}
	}
	for i, seconds := range beyond {
		r.Services[i].Used += seconds
	}
	h.beyond = append(h.beyond, beyond)
	h.sent, h.requests, h.flying = append(h.sent, labels), append(h.requests, r), append(h.flying, r.Number)
	for _, q := range h.quotas {
		if h.endedBy(q, r.Number) {
			q.left = 0
		}
	}
}

// overshoot returns some seconds to use with no grant, if the entry has used up a grant all by itself. For other overshoots, see TestAHiddenOvershootLeavesItsNeighbourCovered.
func (h *history) overshoot(l label, f filing) int64 {
	if h.ungranted {
		if slices.ContainsFunc(h.quotas, func(q *quota) bool { return l.overlaps(q.label) && h.Now().Before(q.until) }) || len(h.flying) > 0 {
			return 0
		}
		return h.random.Int64N(8)
	}
	usedUp := func(q *quota) bool { return q.filing == f && q.left == 0 && !h.ended(q) && h.Now().Before(q.until) }
	shared := func(q *quota) bool { return q.filing == f && q.shared && h.awaited(q) }
	if !h.overshoots || !slices.ContainsFunc(h.quotas, usedUp) || slices.ContainsFunc(h.quotas, shared) {
		return 0
	}
	return h.random.Int64N(8)
}

func (h *history) endedBy(q *quota, number uint32) bool {
	return number > q.number && slices.Contains(h.sent[number], q.label) || h.filedAgain(q, number)
}

func (h *history) filedAgain(q *quota, number uint32) bool {
	return number > q.number && slices.ContainsFunc(h.requests[number].Services, func(s tariff.ServiceUse) bool { return filing{s.Group, s.Part} == q.filing })
}

// use takes seconds from the grants that cover a label.
func (h *history) use(l label, f filing) (used int64) {
	for _, q := range h.quotas {
		if f.group != 0 && q.filing.group != 0 && f.group != q.filing.group {
			continue // see TestTheEarlierGatewaysJointGrantCoversItsSecondService
		}
		if l.overlaps(q.label) && h.Now().Before(q.until) {
			some := min(q.left, h.random.Int64N(2*q.units))
			q.shared = q.shared || some > 0 && f != q.filing
			q.left -= some
			used += some
		}
	}
	return used
}

// ended reports whether any request that has been sent ends a grant.
func (h *history) ended(q *quota) bool {
	for number := range h.sent {
		if h.endedBy(q, uint32(number)) {
			return true
		}
	}
	return false
}

// deliver has the rules run one of the requests that are on their way, and then perhaps another session take all that is free.
func (h *history) deliver(i int) error {
	r := h.requests[h.flying[i]]
	h.flying = slices.Delete(h.flying, i, i+1)
	var reply tariff.Credit
	answer := h.Call("credit_control", r)
	if r.Number == 0 && answer.Reason == "insufficient_funds" {
		r.Services = nil
		answer = h.Call("credit_control", r)
	}
	answer.OK(nil).Reply.Decode(&reply)
	for _, q := range h.quotas {
		q.reported = q.reported || h.filedAgain(q, r.Number)
	}
	paid := reply.Charged > 0
	for i, s := range r.Services {
		h.used += s.Used
		if l := h.sent[r.Number][i]; s.Used > 0 && (l == bystander || l.group != s.Group) {
			paid = false // it may have been for what the gateway calls another group
		}
		if units := reply.Grants[i].Units; units > 0 {
			q := &quota{label: h.sent[r.Number][i], filing: filing{s.Group, s.Part}, number: r.Number, units: units, until: h.Now().Add(300 * time.Second)}
			if !h.ended(q) {
				q.left = units
			}
			h.quotas = append(h.quotas, q)
		}
	}
	now := h.statement()
	h.story = append(h.story, fmt.Sprintf("%s request %d, kept %d, %v %v: %+v\n\t%v", h.Now().Format(time.TimeOnly), r.Number, r.Kept, h.sent[r.Number], r.Services, reply, now.Reservations))
	err := h.check(now, paid)
	if h.overshoots {
		err = h.checkOvershoots(now, r, reply)
	}
	if err != nil {
		return err
	}
	if h.random.IntN(3) == 0 {
		h.spendTheRest()
	}
	if h.overshoots {
		h.last = h.statement()
	}
	return nil
}

// spendTheRest then adds a little money, so that the history can go on.
func (h *history) spendTheRest() {
	var rest tariff.Granted
	h.Call("usage", tariff.Report{Account: h.account, Service: "voice", Want: 1e9}).Reply.Decode(&rest)
	h.Call("usage", tariff.Report{Account: h.account, Service: "voice", Used: rest.Granted}).OK(nil)
	h.used += rest.Granted
	more := 1 + 1334*h.random.Int64N(2)*h.random.Int64N(10)
	h.Call("topup", tariff.Payment{Account: h.account, Amount: more}).OK(nil)
	h.story = append(h.story, fmt.Sprintf("another session uses %d s, and %d is added", rest.Granted, more))
}

func (h *history) check(now tariff.Statement, paid bool) error {
	var held, bundled, reserved, unrelated int64
	for _, r := range now.Reservations {
		held, bundled, reserved = held+r.Held, bundled+r.Bundled, reserved+r.Bundled+r.Bought
		if r.Group == bystander.group || !slices.Contains(h.labels, bystander) {
			unrelated += r.Bundled
		}
	}
	open, due := h.outstanding()
	bundle := now.Bundles[0].Units
	inMoney, cost := h.used-(h.first.Bundles[0].Units-bundle), now.Spent-h.first.Spent
	cheapest := int64(666_667)
	if h.steady {
		cheapest = 1_333_333
	}
	// In layout 1, each payment is rounded to a millionth.
	switch {
	case now.Overrun > 0 || held > now.Balance || bundled > bundle:
		return fmt.Errorf("%d is unpaid, and %d and %d s are held of %d and %d s", now.Overrun, held, bundled, now.Balance, bundle)
	case reserved < due:
		return fmt.Errorf("%d s are reserved, and %d s may still be reported", reserved, due)
	case now.VoiceUsed-h.first.VoiceUsed != h.used || cost < inMoney*(cheapest/1000-1) || cost > inMoney*1334:
		return fmt.Errorf("%d s were counted as %d, and the %d beyond the bundle cost %d", h.used, now.VoiceUsed-h.first.VoiceUsed, inMoney, cost)
	case paid && bundle > unrelated:
		return fmt.Errorf("money was paid while the bundle has %d s", bundle)
	case reserved > open:
		return fmt.Errorf("%d s are reserved for grants of %d s", reserved, open)
	}
	return nil
}

// outstanding returns the seconds of the grants that may still be reported on, and the most that the network may report within them.
func (h *history) outstanding() (open, due int64) {
	for _, q := range h.quotas {
		if !h.Now().Before(q.until) {
			continue
		}
		if due += q.left; h.awaited(q) {
			open += q.units
		}
	}
	for _, number := range h.flying {
		for i, s := range h.requests[number].Services {
			due += s.Used - h.beyond[number][i]
		}
	}
	return open, due
}

func (h *history) checkOvershoots(now tariff.Statement, r tariff.CreditRequest, reply tariff.Credit) error {
	const cheapest, inTheWorld = 666, 12_000 // a second
	var reserved, margins, before, granted, beyond int64
	for _, r := range now.Reservations {
		reserved, margins = reserved+r.Bundled+r.Bought, margins+r.Margin
	}
	for _, r := range h.last.Reservations {
		before += r.Bundled + r.Bought
	}
	for i, grant := range reply.Grants {
		granted += grant.Units
		beyond += h.beyond[r.Number][i]
	}
	open, due := h.outstanding()
	switch billed := reply.Charged + now.Overrun - h.last.Overrun; {
	case reserved+margins/cheapest < due || h.singly && (reserved < due || margins > 0):
		return fmt.Errorf("%d s and margins of %d are reserved, and %d s may still be reported", reserved, margins, due)
	case reserved > min(open, before+granted):
		return fmt.Errorf("%d s are reserved for grants of %d s, after %d s were added to %d", reserved, open, granted, before)
	case h.singly && h.unnamed(now, r) < h.unnamed(h.last, r):
		return fmt.Errorf("other services had %d s, and now have %d s", h.unnamed(h.last, r), h.unnamed(now, r))
	case h.singly && r.Zone == "world" && billed < beyond*inTheWorld:
		return fmt.Errorf("%d s beyond the grants cost %d in the world", beyond, billed)
	case now.VoiceUsed-h.first.VoiceUsed != h.used:
		return fmt.Errorf("%d s were counted as %d", h.used, now.VoiceUsed-h.first.VoiceUsed)
	}
	return nil
}

// unnamed returns the seconds of a statement's live reservations that a request does not name.
func (h *history) unnamed(s tariff.Statement, request tariff.CreditRequest) (units int64) {
	for _, r := range s.Reservations {
		names := func(use tariff.ServiceUse) bool { return use.Group == r.Group && use.Part == r.Part }
		if r.Expires > h.Now().Unix() && !slices.ContainsFunc(request.Services, names) {
			units += r.Bundled + r.Bought
		}
	}
	return units
}

// awaited reports whether the rules must still expect a report on a grant.
func (h *history) awaited(q *quota) bool {
	return !q.reported || slices.ContainsFunc(slices.Concat(h.flying, h.lost), func(number uint32) bool { return number > q.number })
}
