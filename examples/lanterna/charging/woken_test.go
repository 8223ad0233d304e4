package charging

import (
	"encoding/json"
	"log/slog"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/build"
	_ "example.com/rulebook/internal/proof/cache"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/server/servertest"
)

// A site is a gateway before a ledger whose time the test sets.
type site struct {
	*servertest.Manual
	*Gateway
	answers chan *Answer
}

func newSite(t *testing.T) *site {
	module, err := build.Module(t.Context(), "../v1")
	if err != nil {
		t.Fatal(err)
	}
	s := &site{Manual: servertest.StartManual(t, release.LowestServed, false, module), answers: make(chan *Answer, 1)}
	cluster, _ := client.New(client.Addresses(s.Serve(s.Manual)))
	t.Cleanup(cluster.Close)
	for _, call := range [][2]string{{"open", `{"account": "44"}`}, {"topup", `{"account": "44", "amount": 5000000}`}} {
		if _, err := cluster.Call(t.Context(), call[0], json.RawMessage(call[1]), nil); err != nil {
			t.Fatal(err)
		}
	}
	s.Gateway = New(cluster, Config{Limits: Limits{Pending: 100, Wait: time.Minute}, Log: slog.New(slog.DiscardHandler)})
	return s
}

func (s *site) hear(a *Answer) { s.answers <- a }

// text is a request that pays for one message.
func text(kind Kind, made time.Time) *Request {
	return &Request{Kind: kind, Name: "s", Subscriber: "44", Usual: "sms", Services: []Service{{Group: 1, Used: Amount(1, Events)}}, Made: uint32(made.Unix())}
}

// admit brings an exchange as far as Handle would before it sends.
func (s *site) admit(x *exchange, r *Request) {
	x.Gateway, x.answer = s.Gateway, s.hear
	x.Call, _ = s.config.Terms.CallOf(r)
	x.chooseLife()
	x.place = x.admission.enter("smsc", r.Kind, time.Now())
}

// The answer lies unread while the gateway stands still. It then sets the client's clock to the time at which it was written.
func TestAnAnswerAgesWhileItLiesUnread(t *testing.T) {
	t.Parallel()
	for pause, want := range map[time.Duration]struct {
		units  int64
		result Result
	}{0: {1, Success}, 5 * time.Minute: {0, ServiceDenied}} {
		s, began := newSite(t), time.Now().Add(-pause)
		x, r := &exchange{arrived: began, sent: began}, text(Initial, s.Now())
		r.Services[0] = Service{Group: 1, Asks: true, Requested: Amount(1, Events)}
		s.admit(x, r)
		s.cluster.Go(client.Command{Method: method, Args: x.Args}, x.done)
		if got := (<-s.answers).Grants[0]; got.Units.Of(Events) != want.units || got.Result != want.result {
			t.Errorf("after a pause of %v, the grant was %+v", pause, got)
		}
	}
}

// The gateway stands still between an attempt whose answer was lost and the next.
func TestACommandInDoubtIsNotRunAgainAfterItsReceiptHasGone(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	made := s.Now()
	s.Handle(text(Termination, made), Peer{}, s.hear)
	if got := <-s.answers; got.Result != Success {
		t.Fatalf("the first copy got %+v", got)
	}
	s.Set(made.Add(10 * time.Minute))
	servertest.Eventually(t, "the client knows the time", func() bool {
		s.cluster.Call(t.Context(), "balance", nil, nil)
		return !s.cluster.Now().Before(s.Now())
	})
	x := &exchange{arrived: time.Now().Add(-10 * time.Minute), firstSent: made, inDoubt: true}
	s.admit(x, text(Termination, made))
	x.send()
	if got := <-s.answers; got.Result != InDoubt {
		t.Errorf("the request that was charged got %+v", got)
	}
}

func TestAnAnswerGrantsNothingOnceItsReservationHasExpired(t *testing.T) {
	for _, c := range []struct {
		age                    time.Duration
		first, validFor, units int64
	}{
		{0, 150, 150, 9}, {160 * time.Second, 150, 110, 9}, {299 * time.Second, 150, 1, 9}, {300 * time.Second, 150, 1, 0},
		{time.Hour, 0, 0, 9}, // an event's
	} {
		reply := tariff.Credit{Grants: []tariff.Grant{{Units: 9}}, ValidFor: c.first}
		if shorten(&reply, c.age); reply.ValidFor != c.validFor || reply.Grants[0].Units != c.units {
			t.Errorf("%+v became %+v", c, reply)
		}
	}
}

func TestEventsAreKeptForAtLeastAsLongAsIsSet(t *testing.T) {
	for setting, want := range map[time.Duration]time.Duration{
		5 * time.Minute: 5 * time.Minute, 5*time.Minute + time.Second: 15 * time.Minute, 3 * time.Hour: 4 * time.Hour, 25 * time.Hour: 25 * time.Hour,
	} {
		if got := eventLife(setting); got != want {
			t.Errorf("%v became %v", setting, got)
		}
	}
}
