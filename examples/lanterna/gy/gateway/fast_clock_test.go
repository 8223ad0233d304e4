package gateway

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/gy/diameter"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/server/servertest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A site is a peer of a gateway, before a ledger whose time the test sets.
type site struct {
	*testing.T
	*servertest.Manual
	cluster *client.Client
	peer    *diameter.Conn
	answers chan credit.Answer
	gateway *charging.Gateway
	// muted, once it is set, is called in place of the ledger's answers.
	muted atomic.Pointer[func()]
}

type ledger struct {
	*servertest.Manual
	site *site
}

func (l ledger) SubmitAll(calls order.Bundle) { servertest.OneByOne(calls, l.Submit) }

func (l ledger) Submit(command []byte, done func(machine.Receipt, error)) {
	if muted := l.site.muted.Load(); muted != nil {
		done = func(machine.Receipt, error) { (*muted)() }
	}
	l.Manual.Submit(command, done)
}

const payer = "447700900001"

var smsc = diameter.Node{Host: "smsc.example", Realm: "example"}

func newSite(t *testing.T, level int, keepEvents time.Duration) *site {
	return newSiteOn(t, "../../v1", level, keepEvents)
}

func newSiteOn(t *testing.T, rules string, level int, keepEvents time.Duration) *site {
	module, err := build.Module(t.Context(), rules)
	must(t, err)
	s := &site{T: t, Manual: servertest.StartManual(t, level, false, module), answers: make(chan credit.Answer, 1)}
	s.cluster, err = client.New(client.Addresses(s.Serve(ledger{s.Manual, s})))
	must(t, err)
	t.Cleanup(s.cluster.Close)
	s.call("open", "")
	s.call("topup", `, "amount": 5000000`)

	log := slog.New(slog.DiscardHandler)
	s.gateway = charging.New(s.cluster, charging.Config{Program: "gy", Limits: charging.Limits{Pending: 100, Wait: time.Minute}, KeepEvents: keepEvents, Log: log})
	g := &Gateway{Core: s.gateway}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go (&diameter.Server{Node: diameter.Node{Host: "gy.example", Realm: "example"}, Handle: g.Handle, Log: log}).Serve(t.Context(), listener)
	socket, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	s.peer, err = diameter.Open(t.Context(), socket, smsc, time.Minute)
	must(t, err)
	go func() {
		s.peer.Run(func(m *diameter.Message) { s.answers <- credit.ReadAnswer(m) })
		close(s.answers)
	}()
	return s
}

func (s *site) call(method, more string) (reply struct{ SMSUsed int64 }) {
	_, err := s.cluster.Call(s.Context(), method, json.RawMessage(fmt.Sprintf(`{"account": %q%s}`, payer, more)), &reply)
	must(s.T, err)
	return reply
}

// advance sets the time, and lets the gateway's client learn it. The client's call may first be late by the new time.
func (s *site) advance(d time.Duration) {
	s.Set(s.Now().Add(d))
	servertest.Eventually(s.T, "the client knows the time", func() bool {
		s.cluster.Call(s.Context(), "balance", nil, nil)
		return !s.cluster.Now().Before(s.Now())
	})
}

// text sends a request that pays for one message.
func (s *site) text(kind charging.Kind, session string, made time.Time) credit.Answer {
	one := credit.Service{Label: credit.RatingGroup(1), Used: charging.Amount(1, charging.Events)}
	r := credit.Request{Session: session, Kind: kind, Subscriber: payer, Context: credit.SMS, Services: []credit.Service{one}, Made: uint32(made.Unix())}
	s.peer.Send(r.Message(smsc))
	return <-s.answers
}

// Only a receipt and the dates can give these copies away: the account remembers neither the event nor the report's session.
func TestARequestFromAFastClockIsChargedOnce(t *testing.T) {
	t.Parallel()
	for _, level := range []int{release.LowestServed, release.Highest} {
		s := newSite(t, level, 0)
		made := s.Now().Add(time.Hour)
		send := func() {
			s.text(charging.Event, "event", made)
			s.text(charging.Termination, "report", made)
		}
		send()
		s.call("topup", `, "amount": 50000000`)
		for i := range 300 {
			s.text(charging.Event, fmt.Sprint("later", i), made)
			s.text(charging.Termination, fmt.Sprint("stray", i), made)
		}
		for _, wait := range []time.Duration{10 * time.Minute, 55*time.Minute - time.Second, time.Second, time.Minute, time.Hour} {
			s.advance(wait)
			if send(); s.call("account", "").SMSUsed != 602 {
				t.Fatalf("at level %d, %v after their date, 602 messages were charged as %d", level, s.Now().Sub(made), s.call("account", "").SMSUsed)
			}
		}
	}
}

func TestADateThatNoReceiptCanOutlastIsRefused(t *testing.T) {
	t.Parallel()
	s := newSite(t, release.LowestServed, 25*time.Hour)
	for _, c := range []struct {
		kind  charging.Kind
		ahead time.Duration
		want  uint32
	}{
		{charging.Event, 20 * time.Second, diam.Success}, {charging.Event, 10 * time.Minute, diam.InvalidAVPValue},
		{charging.Initial, 24 * time.Hour, diam.Success}, {charging.Initial, 26 * time.Hour, diam.InvalidAVPValue},
	} {
		if a := s.text(c.kind, fmt.Sprint(c), s.Now().Add(c.ahead)); a.Result != c.want {
			t.Errorf("an %v that was dated %v ahead got %d %s", c.kind, c.ahead, a.Result, a.Reason)
		}
	}
	if got := s.call("account", "").SMSUsed; got != 2 {
		t.Errorf("2 messages were charged as %d", got)
	}
}
