package gateway

import (
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/release"
)

// The gateway of release 1.1.0 filed such a grant under the Service-Identifier.
func TestAnEarlierGatewaysGrantToAServiceWithNoRatingGroupCoversItsReport(t *testing.T) {
	book := withMoney(t, 6_000_000)
	book.Call("buy", `{"account": "44", "offer": "talk-month"}`).OK(nil)
	m, err := decode(request(credit.Initial, credit.IMS, ada))
	must(t, err)
	_, args, _ := translate(m)
	args.Number, args.Services = 0, []tariff.ServiceUse{{Group: 7, Service: "voice", Want: 6000}, {Group: 8, Service: "voice", Want: 6000}}
	book.Call(method, args).OK(nil)
	seventh, eighth := u32(avp.ServiceIdentifier, 7), u32(avp.ServiceIdentifier, 8)
	serve(t, book, credit.Update, 1, entry(seventh, used(3000), wants(3000)))
	serve(t, book, credit.Update, 2, entry(eighth, used(6000)))
	if _, account := serve(t, book, credit.Update, 3, entry(seventh, used(3000))); account.Overrun > 0 || len(account.Reservations) > 0 {
		t.Errorf("%d is unpaid, and %+v is still held", account.Overrun, account.Reservations)
	}
}

// textElsewhere charges what site.text does, as another gateway would.
func (s *site) textElsewhere(session string, made, kept uint32) {
	args := tariff.CreditRequest{
		Account: payer, Kind: "event", Session: SessionNumber(session), Services: []tariff.ServiceUse{{Group: 1, Service: "sms", Want: 1}}, Made: made, Kept: kept,
	}
	_, err := s.cluster.Do(s.Context(), client.Command{Method: method, Args: args, ID: client.KeyID("gy/0/" + session), Lifetime: receiptLife})
	must(s.T, err)
}

func TestACopyGetsTheAnswerThatAnEarlierGatewayGot(t *testing.T) {
	t.Parallel()
	for _, level := range []int{release.Mended - 1, release.Mended} {
		s := newSite(t, level, time.Hour)
		made := s.Now()
		s.textElsewhere("release 1.1.0", 0, 0)
		s.textElsewhere("the default life", uint32(made.Unix()), 300)
		s.textElsewhere("another request", uint32(made.Unix())-1, 300)
		for session, want := range map[string]uint32{"release 1.1.0": diam.Success, "the default life": diam.Success, "another request": diam.UnableToComply} {
			if a := s.text(credit.Event, session, made); a.Result != want {
				t.Errorf("at level %d, %s: got %d %s", level, session, a.Result, a.Reason)
			}
		}
		if got := s.call("account", "").SMSUsed; got != 3 {
			t.Errorf("3 messages were charged as %d", got)
		}
	}
}

func TestACopyGetsTheFirstAnswerWhateverTheOtherGatewayKeeps(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the copy got 5012 id_reused") {
		return
	}
	s := newSite(t, release.Mended, 0)
	s.textElsewhere("event", uint32(s.Now().Unix()), 3600)
	if a := s.text(credit.Event, "event", s.Now()); a.Result != diam.Success {
		t.Errorf("the copy got %d %s", a.Result, a.Reason)
	}
}

func TestAServiceLeavesTheRatingGroupOfItsNumberAlone(t *testing.T) {
	book := withMoney(t, 6_000_000)
	book.Call("buy", `{"account": "44", "offer": "talk-month"}`).OK(nil)
	whole, seventh := u32(avp.RatingGroup, 7), u32(avp.ServiceIdentifier, 7)
	serve(t, book, credit.Initial, 0, entry(whole, wants(6000)))
	serve(t, book, credit.Update, 1, entry(seventh, u32(avp.ServiceIdentifier, 8), wants(6000)))
	serve(t, book, credit.Update, 2, entry(seventh, used(6000)))
	if _, account := serve(t, book, credit.Update, 3, entry(whole, used(6000))); account.Overrun > 0 {
		t.Errorf("%d is unpaid", account.Overrun)
	}
}
