package gateway

import (
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/internal/release"
)

func TestALongRequestDoesNotLetASwappedSIMSpend(t *testing.T) {
	t.Parallel()
	const old = "001010000000001"
	s := newSiteOn(t, "../../v6", release.Highest, 0)
	s.call("swap_sim", `, "imsi": "`+old+`"`)
	s.call("swap_sim", `, "imsi": "001010000000002"`)
	send := func(session string, entries int) credit.Answer {
		r := credit.Request{
			Session: session, Kind: charging.Event, Subscriber: payer, IMSI: old, Context: credit.SMS, Services: make([]credit.Service, entries), Made: uint32(s.Now().Unix()),
		}
		s.peer.Send(r.Message(smsc))
		return <-s.answers
	}
	if got := send("long", 4500); got.Result != diam.UnableToComply || got.Reason != "bad_arguments" {
		t.Errorf("the long event got %d %s", got.Result, got.Reason)
	}
	if got := send("short", 1); got.Result != credit.UserUnknown {
		t.Errorf("the next got %d %s", got.Result, got.Reason)
	}
}
