package tariff_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

// A random network for the searches. It knows which grant each unit was used under, and the rules do not.

// A name is what an entry or a grant is for.
type name struct {
	group uint32
	part  uint64
}

func nameOf(s tariff.ServiceUse) name { return name{s.Group, s.Part} }

func (n name) overlaps(m name) bool {
	return n.group == m.group && (n.part == m.part || n.part == 0 || m.part == 0)
}

// A quota is a grant as the network knows it.
type quota struct {
	name
	session *session
	number  uint32
	expires int64
	rate    int64
	left    int64 // what the network may still use

	// What the requests that have arrived leave of it.
	cover, bundled int64
	endedBy        uint32
}

func (q *quota) is(r tariff.ShownReservation) bool {
	return r.ID == q.session.id && r.Number == q.number && q.name == name{r.Group, r.Part}
}

type session struct {
	id      uint64
	arrived []bool // by number, for each request that was made
	closed  bool
	vague   bool // a report has come that had no grant of its name, and may have meant another
	quotas  map[name]*quota
}

// A message is a request, with the grant that each of its entries reports on, if any.
type message struct {
	tariff.CreditRequest
	session *session
	sources []*quota
}

// habits are what a network does beside keeping to its grants. Every one roams, and reorders, loses and copies requests.
type habits struct {
	service    string
	names      []name
	bundles    bool // the account has the last few units of one
	overshoots bool
	crosses    bool // it asks again for a name whose answer has not come
	pauses     bool // for so long that grants expire
}

// A history is two sessions on an account of their own.
type history struct {
	*sdktest.Book
	habits
	version string
	random  *rand.Rand
	account string
	zone    string

	sessions        []*session
	granted         []*quota
	flying, arrived []message
	first           tariff.Statement
	used, beyond    int64 // all that has been reported, and a bound on the tariff's units of it that had no cover
	story           []string

	check func(d *delivery) error // or nil
}

// A delivery is a message that the rules have just run.
type delivery struct {
	message
	at            int64
	reply         tariff.Credit
	before, after tariff.Statement

	owed, bundled, excess int64   // billionths for what its grants had bought, the bundled units, and the units that no grant covered
	rates                 []int64 // of all that it reports
}

func (h *history) size() int64 {
	if h.service == "data" {
		return 1000
	}
	return 1
}

// price is from RULES.md.
func (h *history) price(zone string) int64 {
	column := map[string]int{"europe": 2, "world": 3}[zone]
	if hour := h.Now().Hour(); zone == "" && (hour < 8 || hour >= 20) {
		column = 1
	}
	return map[string][4]int64{
		"v1 voice": {1_500_000, 750_000, 2_000_000, 12_000_000},
		"v1 data":  {9750, 4900, 12_500, 95_000},
		"v3 voice": {1_333_333, 666_667, 1_833_333, 12_000_000},
		"v3 data":  {7813, 3906, 9766, 87_891},
	}[h.version+" "+h.service][column]
}

// newHistory opens an account with a little money.
func newHistory(book *sdktest.Book, version string, kind habits, seed uint64) *history {
	h := &history{Book: book, habits: kind, version: version, random: rand.New(rand.NewPCG(seed, 3)), account: fmt.Sprint(seed)}
	h.Call("open", tariff.Lookup{Account: "rest"})
	h.Call("open", tariff.Lookup{Account: h.account}).OK(nil)
	if h.bundles {
		offer, units := "talk-month", 12_000-1-h.random.Int64N(150)
		if h.service == "data" {
			offer, units = "data-week", 1_000_000-1-h.random.Int64N(6)
		}
		h.Call("topup", tariff.Payment{Account: h.account, Amount: 6_000_000}).OK(nil)
		h.Call("buy", tariff.Order{Account: h.account, Offer: offer}).OK(nil)
		h.Call("charge", tariff.Event{Account: h.account, Service: h.service, Units: units}).OK(nil)
		h.drain()
	}
	h.topUp()
	h.first = statement(book, h.account)
	for id := range uint64(2) {
		h.sessions = append(h.sessions, &session{id: id, quotas: map[name]*quota{}})
	}
	return h
}

func (h *history) tell(format string, args ...any) {
	h.story = append(h.story, h.Now().Format(time.TimeOnly+" ")+fmt.Sprintf(format, args...))
}

func (h *history) failure(err error) error {
	return fmt.Errorf("seed %s: %w, after\n%s", h.account, err, strings.Join(h.story, "\n"))
}

func (h *history) topUp() {
	amount := 1 + h.random.Int64N(map[string]int64{"voice": 600_000, "data": 300}[h.service])
	h.Call("topup", tariff.Payment{Account: h.account, Amount: amount}).OK(nil)
	h.tell("%d is added", amount)
}

// drain gives away all the money that the rules let go, so that usage with no cover goes unpaid.
func (h *history) drain() {
	free := h.freeMoney() / 1000
	if h.Call("transfer", tariff.Transfer{Account: h.account, To: "rest", Amount: free}).Outcome == "ok" {
		h.tell("%d is taken away", free)
	}
}

// step does one thing at random.
func (h *history) step() error {
	s := h.sessions[h.random.IntN(len(h.sessions))]
	switch x := h.random.IntN(40); {
	case len(s.arrived) == 0:
		h.flying = append(h.flying, h.next(s, "initial"))
		return h.deliver(len(h.flying) - 1)
	case x < 14 && len(h.flying) > 0:
		return h.deliver(h.random.IntN(len(h.flying)))
	case x < 15 && len(h.flying) > 0:
		h.tell("request %d of session %d is lost", h.flying[0].Number, h.flying[0].Session)
		h.flying = h.flying[1:]
	case x < 16:
		return h.deliverACopy()
	case x < 18 && h.pauses:
		return h.pause()
	case x < 21:
		h.zone = zones[h.random.IntN(len(zones))]
	case x < 25:
		h.topUp()
	case s.closed:
	case x == 39:
		h.terminate(s)
	default:
		h.update(s, h.names[h.random.IntN(len(h.names))])
	}
	return nil
}

func (h *history) next(s *session, kind string) message {
	r := tariff.CreditRequest{Account: h.account, Kind: kind, Session: s.id, Number: uint32(len(s.arrived)), Zone: h.zone, Made: uint32(h.Now().Unix()), Kept: 300}
	s.arrived = append(s.arrived, false)
	return message{CreditRequest: r, session: s}
}

// onItsWay reports whether a request of a session, from some number on, names a quota and has yet to arrive.
func (h *history) onItsWay(s *session, n name, from uint32) bool {
	return slices.ContainsFunc(h.flying, func(m message) bool {
		return m.session == s && m.Number >= from && slices.ContainsFunc(m.Services, func(use tariff.ServiceUse) bool { return nameOf(use) == n })
	})
}

// update renews a quota, gives it back, or has the services of a group report on it and go on.
func (h *history) update(s *session, n name) {
	if !h.crosses && h.onItsWay(s, n, 0) {
		return
	}
	m := h.next(s, "update")
	if q := s.quotas[n]; q != nil && n.part == 0 && h.random.IntN(2) == 0 {
		for _, part := range []uint64{single(1), single(2), 12} {
			if by := (name{n.group, part}); s.quotas[by] == nil && !h.onItsWay(s, by, 0) {
				h.report(&m, by, q, 0)
			}
		}
		if q.left == 0 {
			delete(s.quotas, n)
		}
	}
	if len(m.Services) == 0 || h.random.IntN(2) == 0 {
		want := (1 + h.random.Int64N(100)) * map[string]int64{"voice": 1, "data": 37}[h.service]
		h.report(&m, n, s.quotas[n], want*min(1, h.random.Int64N(6)))
		delete(s.quotas, n)
	}
	h.flying = append(h.flying, m)
}

func (h *history) terminate(s *session) {
	m := h.next(s, "termination")
	for _, n := range h.names {
		if h.random.IntN(4) > 0 {
			h.report(&m, n, s.quotas[n], 0)
		}
	}
	clear(s.quotas)
	s.closed = true
	h.flying = append(h.flying, m)
}

// report adds an entry, with some usage of a quota if there is one.
func (h *history) report(m *message, n name, q *quota, want int64) {
	var used int64
	if q != nil {
		used = min(q.left, h.random.Int64N(1+2*q.left))
		q.left -= used
	}
	if h.overshoots && (q != nil && q.left == 0 || h.hasNoGrant(m.session, n)) {
		used += h.random.Int64N(2) * h.random.Int64N(30*h.size())
	}
	m.Services = append(m.Services, tariff.ServiceUse{Group: n.group, Part: n.part, Service: h.service, Used: used, Want: want})
	m.sources = append(m.sources, q)
}

// hasNoGrant reports whether it is certain that no grant will cover what is used under a name now.
func (h *history) hasNoGrant(s *session, n name) bool {
	covers := func(q *quota) bool { return q.session == s && q.endedBy == 0 && q.overlaps(n) }
	return !slices.ContainsFunc(h.granted, covers) && !h.onItsWay(s, n, 0) && !h.onItsWay(s, name{group: n.group}, 0)
}

// pause is a silence, after which each session first reports on the grants that have expired.
func (h *history) pause() error {
	if err := h.deliverAll(); err != nil {
		return err
	}
	h.Advance(170 * time.Second)
	for _, s := range h.sessions {
		for _, n := range h.names {
			if q := s.quotas[n]; q != nil && q.expires <= h.Now().Unix() {
				m := h.next(s, "update")
				h.report(&m, n, q, 0)
				delete(s.quotas, n)
				h.flying = append(h.flying, m)
			}
		}
	}
	return h.deliverAll()
}

func (h *history) deliverAll() error {
	for len(h.flying) > 0 {
		if err := h.deliver(h.random.IntN(len(h.flying))); err != nil {
			return err
		}
	}
	return nil
}

// deliverACopy sends a request again that a later one has followed, as if its receipt had gone.
func (h *history) deliverACopy() error {
	m := h.arrived[h.random.IntN(len(h.arrived))]
	if !slices.Contains(m.session.arrived[m.Number+1:], true) {
		return nil
	}
	if answer := h.Call("credit_control", m.CreditRequest); answer.Reason != "repeated" {
		return fmt.Errorf("a copy of request %d was %s %s", m.Number, answer.Outcome, answer.Reason)
	}
	return nil
}

// deliver has the rules run one of the requests that are on their way.
func (h *history) deliver(i int) error {
	d := &delivery{message: h.flying[i], at: h.Now().Unix(), before: statement(h.Book, h.account)}
	h.flying = slices.Delete(h.flying, i, i+1)
	answer := h.Call("credit_control", d.CreditRequest)
	if answer.Outcome != "ok" {
		return fmt.Errorf("%+v was %s %s", d.CreditRequest, answer.Outcome, answer.Reason)
	}
	answer.Reply.Decode(&d.reply)
	d.after = statement(h.Book, h.account)
	h.tell("session %d, %s %d in %q %v: %v\n\t%v", d.Session, d.Kind, d.Number, d.Zone, d.Services, d.reply, d.after.Reservations)
	d.session.arrived[d.Number] = true
	h.arrived = append(h.arrived, d.message)
	h.noteUsage(d)
	h.noteEnds(d)
	h.noteGrants(d)
	if h.check != nil {
		if err := h.check(d); err != nil {
			return err
		}
	}
	if h.random.IntN(2) == 0 {
		h.drain()
	}
	return nil
}

// isVague reports whether a group or a list reports usage while only its services have grants. The twin of the model checks those exactly.
func (d *delivery) isVague(use tariff.ServiceUse) bool {
	var services, whole bool
	for _, r := range d.before.Reservations {
		inForce := r.Expires > d.at && r.Number <= d.Number && (!r.Ended || d.Number <= r.EndedBy)
		if r.ID == d.Session && r.Group == use.Group && inForce {
			services, whole = services || r.Part != 0, whole || r.Part == 0
		}
	}
	return use.Used > 0 && use.Part>>32 != 1 && services && !whole
}

func (h *history) noteUsage(d *delivery) {
	for i, use := range d.Services {
		h.used += use.Used
		d.session.vague = d.session.vague || d.isVague(use)
		if d.session.vague {
			h.beyond += (use.Used + h.size() - 1) / h.size()
		}
		excess := use.Used
		if q := d.sources[i]; q != nil && q.expires > h.Now().Unix() {
			covered := min(use.Used, q.cover)
			bundled := min(covered, q.bundled)
			q.cover -= covered
			q.bundled -= bundled
			d.owed += (covered - bundled) * q.rate
			d.bundled += bundled
			d.rates = append(d.rates, q.rate)
			excess -= covered
		}
		if excess > 0 {
			d.excess += excess
			d.rates = append(d.rates, h.price(d.Zone))
			h.beyond += (excess + h.size() - 1) / h.size()
		}
	}
}

func (h *history) noteEnds(d *delivery) {
	for _, q := range h.granted {
		named := slices.ContainsFunc(d.Services, func(use tariff.ServiceUse) bool { return nameOf(use) == q.name })
		ends := q.session == d.session && q.number < d.Number && (named || d.Kind == "termination")
		if ends && (q.endedBy == 0 || d.Number < q.endedBy) {
			q.endedBy = d.Number
		}
	}
}

// noteGrants has the network take each new grant, unless it has already moved on.
func (h *history) noteGrants(d *delivery) {
	for i, use := range d.Services {
		units := d.reply.Grants[i].Units
		q := &quota{name: nameOf(use), session: d.session, number: d.Number, expires: h.Now().Unix() + 300, rate: h.price(d.Zone), left: units}
		made := slices.IndexFunc(d.after.Reservations, q.is)
		if units == 0 || made < 0 {
			continue
		}
		q.cover, q.bundled = (units+h.size()-1)/h.size()*h.size(), d.after.Reservations[made].Bundled
		h.granted = append(h.granted, q)
		if !d.session.closed && !h.onItsWay(d.session, q.name, d.Number) {
			d.session.quotas[q.name] = q
		}
	}
}
