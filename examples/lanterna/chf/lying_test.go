package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/chf/nchf"
	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/server/servertest"
)

// forget makes ada's account so busy that it forgets all earlier events, requests and closed sessions.
func (s *site) forget() {
	s.Helper()
	before := s.account()
	for range 280 {
		s.others++
		r := tariff.CreditRequest{Account: ada, Session: s.others, Made: uint32(s.Now().Unix()), Kept: 300}
		for _, r.Kind = range []string{"initial", "termination", "event"} {
			if r.Number++; r.Kind == "event" {
				r.Services = []tariff.ServiceUse{{Service: "voice", Want: 1}}
			}
			s.call("credit_control", r)
		}
	}
	if s.account().VoiceUsed != before.VoiceUsed+280 {
		s.Fatal("the other calls did not run")
	}
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes many calls to make an account forget")
	}
}

// submitted returns an event with a charging identifier, for a message that has just been submitted.
func (s *site) submitted(id int) object {
	event := s.text(object{"chargingId": id})
	event["sMSChargingInformation"].(object)["submissionTime"] = s.Now()
	return event
}

// referenced returns an event with no charging identifier, for a message that has a reference.
func (s *site) referenced(reference string) object {
	event := s.text(nil)
	event["sMSChargingInformation"].(object)["messageReference"] = reference
	return event
}

func TestTwoEventsOfOneSecondAndIdentifierAreNotTakenForCopies(t *testing.T) {
	s := newSite(t, "v1", plenty)
	s.post(nchf.Path, s.text(object{"chargingId": 9, "to": "bob"}), "201 SUCCESS 1")
	s.post(nchf.Path, s.text(object{"chargingId": 9, "to": "eve"}), "400 CHARGING_FAILED")
	s.post(nchf.Path, s.submitted(10), "201 SUCCESS 1")
	s.post(nchf.Path, with(s.submitted(10), object{"invocationTimeStamp": s.Now().Add(time.Millisecond)}), "400 CHARGING_FAILED")
	s.paid(0, 2)
}

// The second may be a copy, or another use. Even a marked one may be the copy of a second use, whose first sending was lost.
func TestTwoMessagesThatSayTheVerySameAreNotBothSentForOnePrice(t *testing.T) {
	s := newSite(t, "v1", plenty)
	report := object{"ratingGroup": 1, "usedUnitContainer": []object{{"totalVolume": 1000}}}
	unnamed := object{"pDUSessionChargingInformation": object{"userInformation": object{"servedGPSI": "msisdn-" + ada}}}
	uses := []struct {
		path string
		body object
	}{
		{nchf.Path, s.text(nil)},
		{nchf.Path, with(s.request(0, report), unnamed)},
		{nchf.Path, with(s.request(0, octets(0, 1e6)), unnamed)},
		{s.open() + "/update", s.request(0, report)},
	}
	for _, u := range uses {
		if got := s.send(u.path, u.body); got.status >= 300 {
			t.Fatalf("%v got %v", u.body, got)
		}
		for _, again := range []object{u.body, with(u.body, marked)} {
			if got := s.post(u.path, again, "400 CHARGING_FAILED"); !strings.HasPrefix(got.Detail, "said_before:") {
				t.Errorf("%v got %s", again, got.Detail)
			}
		}
	}
	s.paid(2, 1)
	for range 3 { // The receipts go, and the account forgets more and more.
		s.advance(40 * time.Minute)
		for _, u := range uses {
			if got := s.send(u.path, u.body); got.status < 400 {
				t.Errorf("%v got %v later", u.body, got)
			}
		}
	}
	s.paid(2, 1)
}

func TestACopyOfAnEventThatIsNamedGetsTheFirstAnswer(t *testing.T) {
	s := newSite(t, "v1", plenty)
	for _, event := range []object{s.text(object{"chargingId": 9}), s.referenced("1"), s.referenced("2")} {
		first := s.post(nchf.Path, event, "201 SUCCESS 1")
		for _, again := range []object{event, with(event, marked)} {
			if got := s.post(nchf.Path, again, "201 SUCCESS 1"); got.receipt != first.receipt {
				t.Errorf("the copy got %s, and the first %s", got.receipt, first.receipt)
			}
		}
	}
	s.paid(0, 3)
}

func TestAMarkedCopyIsNotChargedAgainHoweverLate(t *testing.T) {
	skipIfShort(t)
	for _, kind := range []string{"event", "timed event", "create", "update", "release", "unnumbered release"} {
		t.Run(kind, func(t *testing.T) {
			s := newSite(t, "v1", plenty)
			session := s.open()
			path, body, want := nchf.Path, s.request(1, octets(1000, 0)), "201 SUCCESS"
			switch kind {
			case "event":
				body, want = s.text(object{"chargingId": 9}), "201 SUCCESS 1"
			case "timed event":
				body, want = s.submitted(9), "201 SUCCESS 1"
			case "update":
				path, want = session+"/update", "200 SUCCESS"
			case "release":
				path, want = session+"/release", "204"
			case "unnumbered release":
				path, body, want = session+"/release", s.request(0, octets(1000, 0)), "204"
			}
			if created := s.post(path, body, want).session; created != "" {
				session = created
			}
			if !strings.Contains(kind, "release") {
				s.post(session+"/release", s.request(2), "204")
			}
			before := s.account()
			s.forget()
			s.advance(10 * time.Minute)
			if got := s.send(path, s.redated(body)); got.status < 400 {
				t.Errorf("the copy got %v", got)
			}
			s.paid(before.DataUsed, before.SMSUsed)
		})
	}
}

// The first lies in a frozen gateway, and its copy has a later time.
func TestARequestThatItsCopyHasOvertakenIsNotChargedAgain(t *testing.T) {
	skipIfShort(t)
	for _, kind := range []string{"update", "timed update", "timed event"} {
		t.Run(kind, func(t *testing.T) {
			s := newSite(t, "v1", plenty)
			session := s.open()
			s.advance(time.Hour)
			path, first, want := session+"/update", s.request(1, octets(1000, 0)), "200 SUCCESS"
			switch kind {
			case "timed update":
				first = s.request(1, object{"ratingGroup": 1, "usedUnitContainer": []object{{"totalVolume": 1000, "triggerTimestamp": s.Now()}}})
			case "timed event":
				path, first, want = nchf.Path, s.submitted(9), "201 SUCCESS 1"
			}
			s.advance(5 * time.Second)
			s.post(path, s.redated(first), want)
			s.post(session+"/release", s.request(2), "204")
			before := s.account()
			s.forget()
			s.advance(10 * time.Minute)
			s.post(path, first, "400 CHARGING_FAILED")
			s.paid(before.DataUsed, before.SMSUsed)
		})
	}
}

func TestAReleaseThatIsCorrectedPaysOnce(t *testing.T) {
	skipIfShort(t)
	for _, numbers := range [][2]int{{1, 1}, {1, 2}, {0, 0}} {
		t.Run(fmt.Sprint(numbers), func(t *testing.T) {
			s := newSite(t, "v1", plenty)
			release := s.open() + "/release"
			s.post(release, s.request(numbers[0], octets(1000, 0), object{"ratingGroup": 2, "usedUnitContainer": []object{{"time": 30}}}), "400 CHARGING_FAILED")
			for _, meanwhile := range []func(){func() {}, s.forget, func() { s.advance(10 * time.Minute) }} {
				s.advance(time.Second)
				meanwhile()
				if got := s.send(release, s.request(numbers[1], octets(1000, 0))); got.status < 400 {
					t.Errorf("the second release got %v", got)
				}
				s.paid(1, 0)
			}
		})
	}
}

func TestAReportThatWasRefusedIsNoSuccessLater(t *testing.T) {
	s := newSite(t, "v1", plenty)
	unnumbered, numbered := s.open()+"/update", s.post(nchf.Path, s.request(0), "201").session+"/update"
	s.advance(time.Second)
	twin, impossible := with(s.request(0, octets(1000, 0)), object{"triggers": []object{{"triggerType": "RAT_CHANGE"}}}), s.request(1, octets(113e9, 0))
	s.post(unnumbered, s.request(0, octets(1000, 0)), "200 SUCCESS")
	s.post(unnumbered, twin, "400 CHARGING_FAILED")
	s.post(numbered, impossible, "200 RATING_FAILED")
	s.post(numbered, s.request(2), "200")
	s.advance(10 * time.Minute)
	s.post(unnumbered, twin, "400 CHARGING_FAILED")
	s.post(numbered, impossible, "400 CHARGING_FAILED")
	s.paid(1, 0)
}

func TestUnnumberedRequestsAreChargedInAnyOrder(t *testing.T) {
	s := newSite(t, "v1", plenty)
	session := s.open()
	var made []object
	for _, gap := range []time.Duration{time.Millisecond, 3 * time.Millisecond, time.Second, time.Minute, 20 * time.Millisecond, time.Second} {
		s.advance(gap)
		made = append(made, s.request(0, octets(1000, 0)))
	}
	s.post(session+"/update", made[4], "200 SUCCESS")
	s.post(session+"/release", made[2], "204")
	for _, i := range []int{3, 0, 5, 1, 3} {
		s.post(session+"/update", made[i], "200 SUCCESS")
	}
	s.paid(6, 0)
}

// mute is a ledger that runs each command of ada's, and says nothing of it.
type mute struct {
	*servertest.Manual
	ran func()
}

func (m mute) SubmitAll(calls order.Bundle) { servertest.OneByOne(calls, m.Submit) }

func (m mute) Submit(command []byte, done func(machine.Receipt, error)) {
	if bytes.Contains(command, []byte(ada)) {
		done = func(machine.Receipt, error) { m.ran() }
	}
	m.Manual.Submit(command, done)
}

func TestARequestInDoubtGets504AndIsSafeToSendAgain(t *testing.T) {
	s := newSite(t, "v1", plenty)
	update, report := s.open()+"/update", s.request(1, octets(1000, 0))
	ran, hasRun := context.WithCancel(t.Context())
	deaf, err := client.New(client.Addresses(s.Serve(mute{s.Manual, hasRun})))
	must(t, err)
	context.AfterFunc(ran, deaf.Close)
	sound := s.gateways
	s.gateways = []string{"http://" + s.startWith(new(server), deaf)}
	s.post(update, report, "504 TIMED_OUT_REQUEST")
	s.paid(1, 0)
	s.gateways = sound
	s.post(update, report, "200 SUCCESS")
	s.paid(1, 0)
}

// A use is one request that the network has made, of which any number of copies may arrive.
type use struct {
	path     string
	body     object
	amount   int64 // in kilobytes, or messages
	charged  bool
	received int
}

// A network makes requests, and loses, repeats, delays and redates them.
type network struct {
	*site
	*rand.Rand
	numbers, redates bool
	sessions         []string
	last             map[string]int
	uses             []*use
}

func (n *network) make() *use {
	serial := len(n.uses) + 1
	u := &use{path: nchf.Path, amount: 1 + n.Int64N(2)}
	container := object{"localSequenceNumber": serial, "totalVolume": 1000 * u.amount}
	if n.IntN(2) == 0 {
		container["triggerTimestamp"] = n.Now().Add(-time.Duration(n.IntN(3)) * 70 * time.Second)
	}
	report := object{"ratingGroup": 1, "requestedUnit": object{}, "usedUnitContainer": []object{container}}
	identified := object{"chargingId": serial}
	switch choice := n.IntN(10); {
	case len(n.sessions) == 0 || choice == 0:
		u.amount, u.body = 0, with(n.request(0, octets(0, 1e6)), identified)
	case choice == 1:
		u.body = with(n.request(0, report), identified)
	case choice < 4:
		u.amount, u.body = 1, []object{n.submitted(serial), n.text(identified), n.text(object{"to": serial})}[n.IntN(3)]
	default:
		i := n.IntN(len(n.sessions))
		session := n.sessions[i]
		if u.path = session + "/update"; choice == 4 {
			u.path, n.sessions = session+"/release", slices.Delete(n.sessions, i, i+1)
		}
		if n.numbers {
			n.last[session]++
		}
		u.body = n.request(n.last[session], report)
	}
	n.uses = append(n.uses, u)
	return u
}

// deliver sends one copy, and holds its answer against what the account then shows.
func (n *network) deliver(u *use, body object) {
	total := func() int64 { a := n.account(); return a.DataUsed + a.SMSUsed }
	before := total()
	got := n.send(u.path, body)
	paid, succeeded := total()-before, got.status < 300 // No entry here is impossible, or in another unit.
	switch {
	case paid != 0 && (u.charged || paid != u.amount || !succeeded):
		n.Fatalf("a copy paid %d of %d, and got %v. It had paid before: %v\n%s %v", paid, u.amount, got, u.charged, u.path, body)
	case paid == 0 && succeeded && !u.charged && u.amount > 0:
		n.Fatalf("a use got %v, and was never charged\n%s %v", got, u.path, body)
	}
	u.charged, u.received = u.charged || paid > 0, u.received+1
	if _, seen := n.last[got.session]; got.session != "" && !seen {
		n.last[got.session], n.sessions = 0, append(n.sessions, got.session)
	}
}

func (n *network) step() {
	switch choice := n.IntN(100); {
	case choice == 0:
		n.forget()
	case choice < 20:
		n.advance([]time.Duration{time.Millisecond, time.Second, 40 * time.Second, 4 * time.Minute, time.Hour}[n.IntN(5)])
	case choice < 60 || len(n.uses) == 0:
		if u := n.make(); n.IntN(4) > 0 {
			n.deliver(u, u.body)
		}
	default:
		u := n.uses[len(n.uses)-1-n.IntN(1+n.IntN(len(n.uses)))]
		if copies := []object{u.body, with(u.body, marked), n.redated(u.body)}; n.redates {
			n.deliver(u, copies[n.IntN(3)])
		} else {
			n.deliver(u, copies[n.IntN(2)])
		}
	}
}

var (
	seeds     = flag.Int("seeds", 4, "how many networks to try")
	firstSeed = flag.Uint64("first-seed", 0, "the seed of the first")
)

func TestEachUseIsChargedOnceOrRefusedWhateverTheNetworkDoes(t *testing.T) {
	skipIfShort(t)
	var received, charged atomic.Int64
	t.Cleanup(func() {
		if t.Logf("%d of %d uses that arrived were charged", charged.Load(), received.Load()); charged.Load() < received.Load()*3/4 {
			t.Error("too many were refused")
		}
	})
	for seed := *firstSeed; seed < *firstSeed+uint64(*seeds); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			n := &network{site: newSite(t, []string{"v1", "v6"}[(seed+seed/2+seed/4)%2], 1000*plenty), Rand: rand.New(rand.NewPCG(seed, 0)), numbers: seed&1 == 0, redates: seed&2 == 0, last: map[string]int{}}
			for range 300 {
				n.step()
			}
			for _, u := range n.uses {
				if u.amount > 0 && u.received > 0 {
					if received.Add(1); u.charged {
						charged.Add(1)
					}
				}
			}
		})
	}
}
