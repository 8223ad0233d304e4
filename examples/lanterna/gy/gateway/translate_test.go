package gateway

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/gy/diameter"
	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/proof/fuzzing"
)

// These requests are built with go-diameter alone, in the shapes that real gateways' source code gives them.

func u32(code, n uint32) *diam.AVP { return diam.NewAVP(code, avp.Mbit, 0, datatype.Unsigned32(n)) }

func u64(code uint32, n uint64) *diam.AVP {
	return diam.NewAVP(code, avp.Mbit, 0, datatype.Unsigned64(n))
}

func text(code uint32, s string) *diam.AVP {
	return diam.NewAVP(code, avp.Mbit, 0, datatype.UTF8String(s))
}

func group(code uint32, members ...*diam.AVP) *diam.AVP {
	return diam.NewAVP(code, avp.Mbit, 0, &diam.GroupedAVP{AVP: members})
}

func of3GPP(v *diam.AVP) *diam.AVP { return diam.NewAVP(v.Code, v.Flags, diameter.Vendor3GPP, v.Data) }

func subscription(kind uint32, data string) *diam.AVP {
	return group(avp.SubscriptionID, u32(avp.SubscriptionIDType, kind), text(avp.SubscriptionIDData, data))
}

func entry(members ...*diam.AVP) *diam.AVP {
	return group(avp.MultipleServicesCreditControl, members...)
}

func roaming(network string) *diam.AVP {
	quirk := of3GPP(text(avp.SGSNAddress, "?")) // no address is this short, and nobody needs this one
	return of3GPP(group(avp.ServiceInformation, of3GPP(group(avp.PSInformation, quirk, of3GPP(text(avp.TGPPSGSNMCCMNC, network))))))
}

// noon is the date of these tests' requests.
var noon = time.Date(2027, time.January, 5, 12, 0, 0, 0, time.UTC)

func dated(made time.Time) *diam.AVP {
	return diam.NewAVP(avp.EventTimestamp, avp.Mbit, 0, datatype.Time(made))
}

func request(kind charging.Kind, context string, avps ...*diam.AVP) []byte {
	return undated(kind, context, append(avps, dated(noon))...)
}

func undated(kind charging.Kind, context string, avps ...*diam.AVP) []byte {
	m := diam.NewRequest(diam.CreditControl, diameter.Application, nil)
	start := []*diam.AVP{text(avp.SessionID, "s"), text(avp.ServiceContextID, context), u32(avp.CCRequestType, uint32(kind)), u32(avp.CCRequestNumber, 1)}
	for _, v := range append(start, avps...) {
		m.AddAVP(v)
	}
	wire, _ := m.Serialize()
	return wire
}

type uses = []tariff.ServiceUse

var (
	ada = subscription(0, "44")

	requests = map[string]struct {
		wire    []byte
		zone    string
		uses    uses
		former  []uint32
		refusal uint32
	}{
		"Open5GS": {
			wire: request(charging.Update, "32251@3gpp.org", subscription(1, "001010000000001"), ada, u32(avp.RequestedAction, 0), roaming("00101"), entry(
				group(avp.RequestedServiceUnit, u64(avp.CCTotalOctets, 1e6)),
				group(avp.UsedServiceUnit, u32(avp.CCTime, 30), u64(avp.CCInputOctets, 700), u64(avp.CCOutputOctets, 80)),
			)),
			uses: uses{{Service: "data", Used: 780, Want: 1e6, Others: []tariff.Count{{Service: "voice", Used: 30}}}},
		},
		"Kamailio": {
			wire: request(charging.Update, "ext.01.001.8.32260@3gpp.org", subscription(2, "sip:+44@ims.example.net;user=phone"), entry(
				group(avp.RequestedServiceUnit, u32(avp.CCTime, 30)), u32(avp.ServiceIdentifier, 1000), u32(avp.RatingGroup, 100),
				group(avp.UsedServiceUnit, u32(avp.CCTime, 22)),
			)),
			uses: uses{{Group: 100, Part: 1<<32 + 1000, Service: "voice", Used: 22, Want: 30}},
		},
		"several services, abroad": {
			wire: request(charging.Update, "32251@3gpp.org", subscription(0, "+44"), roaming("20801"),
				entry(u32(avp.RatingGroup, 1), group(avp.RequestedServiceUnit)),
				entry(u32(avp.ServiceIdentifier, 2), group(avp.UsedServiceUnit, u64(avp.CCTotalOctets, 5)), group(avp.UsedServiceUnit, u64(avp.CCTotalOctets, 6))),
				entry(u32(avp.RatingGroup, 3), group(avp.RequestedServiceUnit, u64(avp.CCTotalOctets, math.MaxUint64))),
			),
			zone:   "europe",
			uses:   uses{{Group: 1, Service: "data", Want: 1e6}, {Part: 1<<32 + 2, Service: "data", Used: 11}, {Group: 3, Service: "data", Want: 1e12}},
			former: []uint32{0, 2, 0},
		},
		"a total, and the same octets by direction": {
			wire: request(charging.Update, "32251@3gpp.org", ada, entry(
				group(avp.UsedServiceUnit, u64(avp.CCTotalOctets, 780)), group(avp.UsedServiceUnit, u64(avp.CCInputOctets, 700), u64(avp.CCOutputOctets, 80)),
			)),
			uses: uses{{Service: "data", Used: 780}},
		},
		"a total before a change of tariff, and directions after it": {
			wire: request(charging.Update, "32251@3gpp.org", ada, entry(
				group(avp.UsedServiceUnit, u32(avp.TariffChangeUsage, 0), u64(avp.CCTotalOctets, 500)),
				group(avp.UsedServiceUnit, u32(avp.TariffChangeUsage, 1), u64(avp.CCInputOctets, 200), u64(avp.CCOutputOctets, 80)),
			)),
			uses: uses{{Service: "data", Used: 780}},
		},
		"a total, and the same octets on each side of a change of tariff": {
			wire: request(charging.Update, "32251@3gpp.org", ada, entry(
				group(avp.UsedServiceUnit, u64(avp.CCTotalOctets, 780)),
				group(avp.UsedServiceUnit, u32(avp.TariffChangeUsage, 0), u64(avp.CCInputOctets, 700)),
				group(avp.UsedServiceUnit, u32(avp.TariffChangeUsage, 1), u64(avp.CCOutputOctets, 80)),
			)),
			uses: uses{{Service: "data", Used: 780}},
		},
		"usage beside a group": {
			wire: request(charging.Update, "32251@3gpp.org", ada, group(avp.UsedServiceUnit, u64(avp.CCTotalOctets, 5)), entry(u32(avp.RatingGroup, 1))),
			uses: uses{{Group: 1, Service: "data"}, {Service: "data", Used: 5}},
		},
		"a network in the request itself": {
			wire: request(charging.Event, "32274@3gpp.org", ada, of3GPP(text(avp.TGPPSGSNMCCMNC, "310260"))), zone: "world", uses: uses{{Service: "sms", Want: 1}},
		},
		"octets that would wrap round": {
			wire:    request(charging.Initial, credit.PacketData, ada, group(avp.UsedServiceUnit, u64(avp.CCInputOctets, 1<<63), u64(avp.CCOutputOctets, 1<<63))),
			refusal: credit.RatingFailed,
		},
		"a termination that names many idle groups": {
			wire: request(charging.Termination, "32260@3gpp.org", append(slices.Repeat([]*diam.AVP{entry(u32(avp.RatingGroup, 1))}, 300),
				ada, entry(u32(avp.RatingGroup, 2), group(avp.UsedServiceUnit, u32(avp.CCTime, 5))))...),
			uses: uses{{Group: 2, Service: "voice", Used: 5}},
		},
		"one service of rating group 0": {
			wire: request(charging.Initial, credit.IMS, ada, entry(u32(avp.RatingGroup, 0), u32(avp.ServiceIdentifier, 7), wants(9))),
			uses: uses{{Part: 1<<32 + 7, Service: "voice", Want: 9}},
		},
		"a group of the table, in a context that has no unit": {
			wire: request(charging.Update, "video@example.net", ada, entry(u32(avp.RatingGroup, 1), used(3)), entry(u32(avp.RatingGroup, voiceGroup), used(4))),
			uses: uses{{Group: voiceGroup, Service: "voice", Used: 4}},
		},
		"an event in another unit than its context's": {
			wire: request(charging.Event, credit.PacketData, ada, group(avp.RequestedServiceUnit, u64(avp.CCServiceSpecificUnits, 2))),
			uses: uses{{Service: "sms", Want: 2}},
		},
		"an undated report":          {wire: undated(charging.Update, credit.IMS, ada, used(5)), uses: uses{{Service: "voice", Used: 5}}},
		"an undated event":           {wire: undated(charging.Event, credit.SMS, ada), refusal: diam.MissingAVP},
		"an undated initial request": {wire: undated(charging.Initial, credit.IMS, ada, wants(5)), refusal: diam.MissingAVP},
		"a message with no amount":   {wire: request(charging.Event, "32274@3gpp.org", ada, roaming("310260")), zone: "world", uses: uses{{Service: "sms", Want: 1}}},
		"a refund":                   {wire: request(charging.Event, "32274@3gpp.org", ada, u32(avp.RequestedAction, 1)), refusal: diam.InvalidAVPValue},
		"no unit and no context":     {wire: request(charging.Initial, "", ada, entry(group(avp.RequestedServiceUnit))), refusal: credit.RatingFailed},
		"no subscriber":              {wire: request(charging.Initial, ""), refusal: diam.MissingAVP},
		"a long memory":              {wire: request(charging.Initial, "", ada, text(avp.ProxyInfo, strings.Repeat("x", 9000))), refusal: diam.InvalidMessageLength},
		"no such type":               {wire: request(5, "", ada), refusal: diam.InvalidAVPValue},
		"a short count":              {wire: request(charging.Update, "", ada, entry(group(avp.UsedServiceUnit, u32(avp.CCTotalOctets, 1)))), refusal: diam.InvalidAVPLenght},
	}
)

func decode(wire []byte) (*diameter.Message, error) {
	return diameter.NewReader(bytes.NewReader(wire)).Read()
}

// voiceGroup is the one rating group of these tests' table.
const voiceGroup = 70

var terms = charging.Terms{Home: []string{"001"}, Groups: map[uint32]charging.Unit{voiceGroup: charging.Seconds}}

func translate(m *diameter.Message) (r credit.Request, c *charging.Call, refusal *credit.Answer) {
	if r, refusal = new(Gateway).read(m); refusal != nil {
		return r, nil, refusal
	}
	c, refused := terms.CallOf(requestOf(&r))
	if refused != nil {
		refusal = answerOf(&r, refused)
	}
	return r, c, refusal
}

func TestRequestsBecomeCalls(t *testing.T) {
	for name, c := range requests {
		m, err := decode(c.wire)
		if err != nil {
			t.Fatal(name, err)
		}
		switch _, got, refusal := translate(m); {
		case refusal != nil:
			if refusal.Result != c.refusal {
				t.Errorf("%s got %+v", name, refusal)
			}
		case c.refusal != 0 || got.Args.Account != "44" || got.Args.Zone != c.zone || !reflect.DeepEqual(got.Args.Services, c.uses) || !slices.Equal(got.Args.Former, c.former):
			t.Errorf("%s became %+v", name, got.Args)
		}
	}
}

func TestARequestIsDatedByItsEventTimestamp(t *testing.T) {
	for _, year := range []int{2027, 2040} { // Diameter's clock wraps between them
		made := time.Date(year, time.January, 5, 12, 0, 0, 0, time.UTC)
		m, err := decode(undated(charging.Event, credit.SMS, ada, dated(made)))
		if err != nil {
			t.Fatal(err)
		}
		if _, c, refusal := translate(m); refusal != nil || int64(c.Args.Made) != made.Unix() {
			t.Errorf("a request of %v became %+v, %+v", made, c, refusal)
		}
	}
}

// FuzzRequest takes any bytes as far as an answer, which must be well formed.
func FuzzRequest(f *testing.F) {
	for _, c := range requests {
		f.Add(c.wire)
	}
	f.Fuzz(func(t *testing.T, wire []byte) {
		fuzzing.LimitMemory(t, 4<<20+1000*len(wire))
		m, err := decode(wire)
		if err != nil {
			return
		}
		r, c, answer := translate(m)
		if answer == nil {
			var reply tariff.Credit
			for _, use := range c.Args.Services {
				if use.Used < 0 || use.Want < 0 {
					t.Fatalf("a negative amount: %+v", use)
				}
				reply.Grants = append(reply.Grants, tariff.Grant{Units: use.Want, Final: true})
			}
			answer = answerOf(&r, c.Answer(&client.Answer{Outcome: client.OK}, &reply))
		}
		sent := answer.Message(diameter.Node{Host: "gy", Realm: "example"}, m)
		if err := keepsPromises(&r, sent); err != nil {
			t.Fatal(err)
		}
		wire = sent.Append(nil)
		if header, err := diam.DecodeHeader(wire); err != nil || len(wire) != int(header.MessageLength) {
			t.Fatalf("the answer has %d bytes, and the header %v: %v", len(wire), header, err)
		}
		if len(wire) > diameter.MaxMessage || m.Header.ApplicationID != diameter.Application {
			return
		}
		if back, err := decode(wire); err != nil || back.DecodeErr != nil || credit.ReadAnswer(back).Result != answer.Result {
			t.Fatalf("the answer %+v reads back as %v, %v", answer, back, err)
		}
	})
}

func BenchmarkTranslation(b *testing.B) {
	wire := bytes.NewReader(nil)
	reader := diameter.NewReader(wire)
	reply := tariff.Credit{Grants: []tariff.Grant{{Units: 1e6}}, ValidFor: 150}
	for b.Loop() {
		wire.Reset(requests["Open5GS"].wire)
		m, _ := reader.Read()
		r, c, _ := translate(m)
		answerOf(&r, c.Answer(&client.Answer{Outcome: client.OK}, &reply)).Message(diameter.Node{Host: "gy", Realm: "example"}, m).Append(nil)
	}
}
