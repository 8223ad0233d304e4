package gateway

import (
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/tariff"
)

// The rules answer ok to a copy of an event that came out of order, and refuse its grants.
func TestAnEventThatPaidNothingIsNoSuccess(t *testing.T) {
	event := credit.Request{Kind: charging.Event, Services: make([]credit.Service, 1), Context: credit.SMS}
	c, _ := terms.CallOf(requestOf(&event))
	reply := tariff.Credit{Grants: []tariff.Grant{{Refusal: "too_late"}}}
	answer := answerOf(&event, c.Answer(&client.Answer{Outcome: client.OK}, &reply))
	if answer.Result != diam.UnableToComply || answer.Reason != "too_late" || len(answer.Grants) > 0 {
		t.Errorf("got %+v, and not the answer to any other late copy", answer)
	}
}
