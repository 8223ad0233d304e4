package gateway

import (
	"encoding/json"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/release"
)

// Even with no date, the rules can tell that the grant is not one of release 1.1.0's gateway to service 1.
func TestAServiceLeavesAnUndatedGrantToARatingGroupAlone(t *testing.T) {
	t.Parallel()
	s := newSite(t, release.Mended, 0)
	grant := credit.Service{Label: credit.RatingGroup(1), Asks: true, Requested: credit.Amount(2, credit.Events)}
	r := credit.Request{Session: "undated", Kind: credit.Initial, Subscriber: payer, Context: credit.SMS, Services: []credit.Service{grant}}
	s.peer.Send(r.Message(smsc))
	<-s.answers
	report := tariff.CreditRequest{
		Account: payer, Kind: "update", Session: SessionNumber(r.Session), Number: 1, Kept: uint32(receiptLife / time.Second),
		Services: []tariff.ServiceUse{{Part: 1<<32 + 1, Service: "sms", Used: 1}}, Former: []uint32{1},
	}
	_, err := s.cluster.Call(s.Context(), method, report, nil)
	must(t, err)
	var account struct{ Reservations []struct{ Bought int64 } }
	_, err = s.cluster.Call(s.Context(), "account", json.RawMessage(`{"account": "`+payer+`"}`), &account)
	must(t, err)
	if held := account.Reservations; len(held) != 1 || held[0].Bought != 2 {
		t.Errorf("of a grant of 2 messages, %+v is left", held)
	}
}
