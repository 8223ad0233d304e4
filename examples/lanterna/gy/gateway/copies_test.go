package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/release"
)

// textElsewhere charges what site.text does, as another gateway would.
func (s *site) textElsewhere(session string, made, kept uint32) {
	args := tariff.CreditRequest{
		Account: payer, Kind: "event", Session: charging.SessionNumber(session), Services: []tariff.ServiceUse{{Group: 1, Service: "sms", Want: 1}}, Made: made, Kept: kept,
	}
	_, err := s.cluster.Do(s.Context(), client.Command{Method: method, Args: args, ID: client.KeyID("gy/0/" + session), Lifetime: 5 * time.Minute})
	must(s.T, err)
}

func TestACopyGetsTheFirstAnswerWhateverTheOtherGatewayKeeps(t *testing.T) {
	t.Parallel()
	others := []time.Duration{5 * time.Minute, time.Hour, 2 * time.Hour, 25 * time.Hour}
	for _, own := range []time.Duration{5 * time.Minute, 7 * time.Minute} {
		s := newSite(t, release.LowestServed, own)
		made := s.Now()
		for _, other := range others {
			s.textElsewhere(other.String(), uint32(made.Unix()), uint32(other/time.Second))
			if a := s.text(charging.Event, other.String(), made); a.Result != diam.Success {
				t.Errorf("after a gateway that keeps %v, the copy at one that keeps %v got %d %s", other, own, a.Result, a.Reason)
			}
		}
		if a := s.text(charging.Event, "1h0m0s", made.Add(-time.Second)); a.Result != diam.UnableToComply || a.Reason != "id_reused" {
			t.Errorf("another event under the same Session-Id got %d %s", a.Result, a.Reason)
		}
		if got := s.call("account", "").SMSUsed; got != int64(len(others)) {
			t.Errorf("%d messages were charged as %d", len(others), got)
		}
	}
}

func TestOnlyACopyGets2001UnderAUsedNumber(t *testing.T) {
	s := newSite(t, release.Highest, 0)
	report := func(kind charging.Kind, number uint32, made time.Time) uint32 {
		one := credit.Service{Label: credit.RatingGroup(1), Used: charging.Amount(1, charging.Events)}
		r := credit.Request{Session: "chat", Kind: kind, Number: number, Subscriber: payer, Context: credit.SMS, Services: []credit.Service{one}, Made: uint32(made.Unix())}
		s.peer.Send(r.Message(smsc))
		return (<-s.answers).Result
	}
	first := s.Now()
	report(charging.Initial, 0, first)
	report(charging.Update, 1, first)
	s.advance(10 * time.Minute)
	report(charging.Update, 2, s.Now())
	if other, copied := report(charging.Update, 0, s.Now()), report(charging.Update, 1, first); other != diam.UnableToComply || copied != diam.Success {
		t.Errorf("another request got %d, and a copy %d", other, copied)
	}
}

func TestALateCopyOfAReportThatWasRefusedGetsNo2001(t *testing.T) {
	s := newSite(t, release.Highest, 0)
	made := s.Now()
	for context, most := range map[string]charging.Units{
		credit.SMS: charging.Amount(9000, charging.Events), credit.IMS: charging.Amount(900, charging.Seconds), credit.PacketData: charging.Amount(112_500_000_000, charging.Octets),
	} {
		tooMuch := most
		for unit := range charging.Money {
			if most.Names(unit) {
				tooMuch.Add(1, unit)
			}
		}
		send := func(kind charging.Kind, number uint32, used charging.Units) credit.Answer {
			one := credit.Service{Label: credit.RatingGroup(1), Used: used}
			r := credit.Request{Session: context, Kind: kind, Number: number, Subscriber: payer, Context: context, Services: []credit.Service{one}, Made: uint32(made.Unix())}
			s.peer.Send(r.Message(smsc))
			return <-s.answers
		}
		send(charging.Initial, 0, charging.Units{})
		if believed, refused := send(charging.Update, 1, most), send(charging.Update, 2, tooMuch); believed.Grants[0].Result != 2001 || refused.Grants[0].Result != 5031 {
			t.Fatalf("in %s, the reports got %+v and %+v", context, believed, refused)
		}
		send(charging.Update, 3, charging.Units{})
		s.advance(10 * time.Minute)
		if believed, refused := send(charging.Update, 1, most), send(charging.Update, 2, tooMuch); believed.Result != 2001 || refused.Result != 5012 {
			t.Errorf("in %s, the copies got %+v and %+v", context, believed, refused)
		}
		made = s.Now()
	}
}

func TestARequestInDoubtGetsNoAnswer(t *testing.T) {
	s := newSite(t, release.Highest, 0)
	s.text(charging.Event, "first", s.Now())
	stopping, stop := context.WithCancel(t.Context())
	s.muted.Store(new(func() {
		s.cluster.Close()
		stop()
	}))
	context.AfterFunc(s.gateway.DrainAfter(stopping), s.peer.Disconnect)
	if got := s.text(charging.Event, "second", s.Now()); got.Result != 0 {
		t.Errorf("the request that was charged got %d %s", got.Result, got.Reason)
	}
}
