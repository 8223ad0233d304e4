package gateway

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"

	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/gy/diameter"
	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/sdk/sdktest"
)

// A packet gateway that was granted time also reports the octets that flowed meanwhile.
// Whichever unit is granted, using all of it must cost what was set aside.
func TestAGrantIsChargedInItsOwnUnit(t *testing.T) {
	if known.Bug(t, `(?s)beside 50000000 octets.* went unpaid.*beside 0 octets.* 0 was spent`) {
		return
	}
	book := sdktest.Start(t, "../../v1")
	for _, octets := range []uint64{50_000_000, 0} {
		name := strconv.FormatUint(octets, 10)
		book.Call("open", `{"account": "`+name+`"}`).OK(nil)
		book.Call("topup", tariff.Payment{Account: name, Amount: 100_000}).OK(nil)
		ask := func(kind credit.Kind, number uint32, units *diam.AVP) (statement tariff.Statement) {
			wire := request(kind, credit.PacketData, subscription(0, name), entry(u32(avp.RatingGroup, 7), units))
			m, _ := diameter.NewReader(bytes.NewReader(wire)).Read()
			r, _ := credit.ReadRequest(m)
			r.Number = number
			if args, refusal := argumentsOf(&r, nil); refusal == nil {
				book.Call(method, args).OK(nil)
			}
			book.Call("account", `{"account": "`+name+`"}`).OK(nil).Reply.Decode(&statement)
			return statement
		}

		granted := ask(credit.Initial, 0, group(avp.RequestedServiceUnit, u32(avp.CCTime, 60))).Reservations
		if len(granted) == 0 || granted[0].Service != 1 { // no seconds were granted
			continue
		}
		after := ask(credit.Termination, 1, group(avp.UsedServiceUnit, u32(avp.CCTime, 60), u64(avp.CCTotalOctets, octets)))
		if after.Spent != granted[0].Held || after.Overrun > 0 {
			t.Errorf("for 60 s beside %d octets, %d was set aside, %d was spent and %d went unpaid", octets, granted[0].Held, after.Spent, after.Overrun)
		}
	}
}
