package gateway

import (
	"encoding/binary"
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/gy/diameter"
)

// The codes of RFC 8506, section 12.3.
const subscriptionExtension, extendedE164, extendedIMSI = 659, 660, 661

// RFC 6733, section 7.1.5.
func TestARefusalNamesTheAVPThatFailed(t *testing.T) {
	overlong := undated(charging.Update, credit.IMS, ada, u32(avp.OriginStateID, 1))
	overlong[len(overlong)-5] = 200
	for name, c := range map[string]struct {
		wire           []byte
		result, failed uint32
	}{
		"a short count":                {request(charging.Update, credit.IMS, ada, entry(group(avp.UsedServiceUnit, u32(avp.CCTotalOctets, 1)))), diam.InvalidAVPLenght, avp.CCTotalOctets},
		"an AVP past the end":          {overlong, diam.InvalidAVPLenght, avp.OriginStateID},
		"a sub-session":                {request(charging.Update, credit.IMS, ada, u64(avp.CCSubSessionID, 0), u64(avp.CCSubSessionID, 2), wants(5)), diam.AVPUnsupported, avp.CCSubSessionID},
		"two numbers in one id":        {request(charging.Event, credit.SMS, group(avp.SubscriptionID, u32(avp.SubscriptionIDType, 0), text(avp.SubscriptionIDData, "44"), text(avp.SubscriptionIDData, "45"))), diam.AVPOccursTooManyTimes, avp.SubscriptionIDData},
		"two types in one id":          {request(charging.Event, credit.SMS, group(avp.SubscriptionID, u32(avp.SubscriptionIDType, 0), u32(avp.SubscriptionIDType, 1), text(avp.SubscriptionIDData, "44"))), diam.AVPOccursTooManyTimes, avp.SubscriptionIDType},
		"two numbers in one extension": {request(charging.Event, credit.SMS, group(subscriptionExtension, text(extendedE164, "44"), text(extendedE164, "45"))), diam.AVPOccursTooManyTimes, extendedE164},
		"a second subscriber":          {request(charging.Event, credit.SMS, ada, group(subscriptionExtension, text(extendedE164, "45"))), diam.InvalidAVPValue, subscriptionExtension},
	} {
		m, err := decode(c.wire)
		if err != nil {
			t.Fatal(name, err)
		}
		_, _, refusal := translate(m)
		if refusal == nil || refusal.Result != c.result {
			t.Errorf("%s got %+v, want %d", name, refusal, c.result)
		} else if failed := refusal.Message(diameter.Node{}, m).AVP.Find(diameter.FailedAVP).Data(); len(failed) < 8 || binary.BigEndian.Uint32(failed) != c.failed {
			t.Errorf("%s has the Failed-AVP %x, want AVP %d", name, failed, c.failed)
		}
	}
}

func TestASubscriberMayBeNamedInTheExtension(t *testing.T) {
	imsi := group(subscriptionExtension, text(extendedIMSI, "001010000000001"))
	for _, number := range []*diam.AVP{ada, group(subscriptionExtension, text(extendedE164, "44"))} {
		m, err := decode(request(charging.Event, credit.SMS, number, imsi, u64(avp.CCSubSessionID, 0)))
		if err != nil {
			t.Fatal(err)
		}
		if r, _, refusal := translate(m); refusal != nil || r.Subscriber != "44" || r.IMSI != "001010000000001" {
			t.Errorf("got %q, %q and %+v", r.Subscriber, r.IMSI, refusal)
		}
	}
}
