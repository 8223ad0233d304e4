package gateway

import (
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

// withMoney starts the rules with an account for ada.
func withMoney(t *testing.T, amount int64) *sdktest.Book {
	book := sdktest.Start(t, "../../v1")
	book.Call("open", `{"account": "44"}`).OK(nil)
	book.Call("topup", tariff.Payment{Account: "44", Amount: amount}).OK(nil)
	return book
}

// serve takes a request of ada's session through the rules, and returns its answer and her account.
func serve(t *testing.T, book *sdktest.Book, kind credit.Kind, number uint32, entries ...*diam.AVP) (_ *credit.Answer, account tariff.Statement) {
	t.Helper()
	m, err := decode(request(kind, credit.IMS, append(entries, ada)...))
	if err != nil {
		t.Fatal(err)
	}
	r, args, refusal := translate(m)
	if refusal != nil {
		t.Fatal(refusal.Reason)
	}
	var reply tariff.Credit
	args.Number = number
	book.Call(method, args).OK(nil).Reply.Decode(&reply)
	book.Call("account", `{"account": "44"}`).OK(nil).Reply.Decode(&account)
	return answerOf(&r, &client.Answer{Outcome: client.OK}, &reply), account
}

func wants(seconds uint32) *diam.AVP {
	return group(avp.RequestedServiceUnit, u32(avp.CCTime, seconds))
}
func used(seconds uint32) *diam.AVP { return group(avp.UsedServiceUnit, u32(avp.CCTime, seconds)) }

func TestAGrantToServicesWithNoRatingGroupCoversTheReportOnEach(t *testing.T) {
	book := withMoney(t, 6_000_000)
	book.Call("buy", `{"account": "44", "offer": "talk-month"}`).OK(nil)
	first, second := u32(avp.ServiceIdentifier, 1), u32(avp.ServiceIdentifier, 2)
	serve(t, book, credit.Initial, 0, entry(first, second, wants(12_000)))
	if _, account := serve(t, book, credit.Update, 1, entry(second, used(12_000))); account.Overrun > 0 {
		t.Errorf("%d is unpaid", account.Overrun)
	}
}

// A group is granted a whole bundle, and its services report on it in a message of over 8 KiB.
func TestALongUpdateIsChargedOnItsGrant(t *testing.T) {
	for services, result := range map[uint32]uint32{200: credit.LimitReached, 800: credit.ServiceDenied} {
		book := withMoney(t, 6_000_000)
		book.Call("buy", `{"account": "44", "offer": "talk-month"}`).OK(nil)
		serve(t, book, credit.Initial, 0, entry(u32(avp.RatingGroup, 1), wants(12_000)))
		var entries []*diam.AVP
		for service := range services {
			entries = append(entries, entry(u32(avp.RatingGroup, 1), u32(avp.ServiceIdentifier, service), used(12_000/services), wants(1)))
		}
		answer, account := serve(t, book, credit.Update, 1, entries...)
		if got := answer.Grants[services-1].Result; account.VoiceUsed != 12_000 || account.Overrun > 0 || got != result {
			t.Errorf("the 12,000 s of %d services were charged as %d, %d is unpaid, and the last got %d", services, account.VoiceUsed, account.Overrun, got)
		}
	}
}

func TestFewLongRequestsMayWait(t *testing.T) {
	a, now := admission{limits: Limits{Pending: 64, Wait: time.Minute}}, time.Now()
	first, second := a.enterLong("pgw", credit.Update, now), a.enterLong("pgw", credit.Update, now)
	if first == nil || second == nil || a.enterLong("pgw", credit.Update, now) != nil || a.enter("pgw", credit.Update, now) == nil {
		t.Fatal("two long requests must be admitted, and then only short ones")
	}
	if a.leave(first); a.enterLong("pgw", credit.Update, now) == nil {
		t.Error("a long request kept its place after it left")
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
