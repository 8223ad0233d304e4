package gateway

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/credit"
)

func money(digits uint64) *diam.AVP {
	return group(avp.CCMoney, group(avp.UnitValue, u64(avp.ValueDigits, digits), u32(avp.Exponent, 0)), u32(avp.CurrencyCode, 978))
}

// counts are the amounts of a Requested- or Used-Service-Unit, by their AVPs' codes. Nil is no such AVP.
type counts map[uint32]uint64

var countCodes = []uint32{avp.CCTime, avp.CCServiceSpecificUnits, avp.CCTotalOctets, avp.CCMoney}

// priceOf is from RULES.md, for v1 at peak. Octets are counted in megabytes here.
var priceOf = map[uint32]int64{avp.CCTime: 1500, avp.CCServiceSpecificUnits: 40_000, avp.CCTotalOctets: 9750}

func someCounts(random *rand.Rand) counts {
	if random.IntN(3) == 0 {
		return nil
	}
	c := counts{}
	for _, code := range countCodes {
		if random.IntN(3) == 0 {
			c[code] = random.Uint64N(4)
		}
	}
	return c
}

func (c counts) as(code uint32) []*diam.AVP {
	if c == nil {
		return nil
	}
	var members []*diam.AVP
	for _, v := range []*diam.AVP{
		u32(avp.CCTime, uint32(c[avp.CCTime])), u64(avp.CCServiceSpecificUnits, c[avp.CCServiceSpecificUnits]),
		u64(avp.CCTotalOctets, 1e6*c[avp.CCTotalOctets]), money(c[avp.CCMoney]),
	} {
		if _, named := c[v.Code]; named {
			members = append(members, v)
		}
	}
	return []*diam.AVP{group(code, members...)}
}

// readings lists all that an entry could be meant to cost, with -1 for an amount that has no price.
// If it has its own unit's counter, any other measures the same use.
func readings(event bool, own uint32, usage ...counts) (costs []int64) {
	hasOwn := slices.ContainsFunc(usage, func(c counts) bool { _, named := c[own]; return named })
	named := 0
	for _, c := range usage {
		named += len(c)
		for code, amount := range c {
			switch {
			case amount == 0:
			case code == avp.CCMoney, !hasOwn && !event:
				costs = append(costs, -1)
			case code == own, !hasOwn:
				costs = append(costs, int64(amount)*priceOf[code])
			}
		}
	}
	switch {
	case event && named == 0 && own == avp.CCServiceSpecificUnits:
		return []int64{priceOf[own]}
	case !event && costs == nil:
		return []int64{0}
	}
	slices.Sort(costs)
	return slices.Compact(costs)
}

func TestEveryAmountIsChargedOrRefused(t *testing.T) {
	var sessions []*session
	for _, context := range []string{credit.IMS, credit.SMS, credit.PacketData, "32275@3gpp.org"} {
		s := newSession(t, context, 1e12)
		s.send(charging.Initial, 0)
		sessions = append(sessions, s)
	}
	random := rand.New(rand.NewPCG(1, 0))
	for number := range uint32(5000) {
		which, kind := random.IntN(4), []charging.Kind{charging.Update, charging.Event}[random.IntN(2)]
		s := sessions[which]
		own, requested, used := append(countCodes[:3:3], 0)[which], someCounts(random), someCounts(random)
		meant := readings(false, own, used)
		if kind == charging.Event {
			meant = readings(true, own, requested, used)
		}
		s.later++
		before := s.account().Spent
		results := resultsOf(s.send(kind, 1+number, entry(append(requested.as(avp.RequestedServiceUnit), used.as(avp.UsedServiceUnit)...)...)))
		charged := s.account().Spent - before
		plain, refused := len(meant) == 1 && meant[0] >= 0, slices.Contains(results, credit.RatingFailed)
		if plain && charged != meant[0] || !plain && !refused || kind == charging.Event && refused && charged != 0 {
			t.Fatalf("the %v in %s that asked for %v and used %v got %v, and cost %d of %v", kind, s.context, requested, used, results, charged, meant)
		}
	}
}

func TestADebitInMoneyIsBlamedWhole(t *testing.T) {
	s, debit := newSession(t, credit.SMS, 9_000_000), entry(group(avp.RequestedServiceUnit, money(5)))
	s.expect([]uint32{5031}, charging.Event, 0, debit)
	s.blames(debit)
}

func TestOctetsThatMayBeCountedTwiceAreRefusedUnlessTheyAgree(t *testing.T) {
	s := newSession(t, credit.PacketData, 9_000_000)
	s.send(charging.Initial, 0)
	total, in := group(avp.UsedServiceUnit, u64(avp.CCTotalOctets, 5000)), u64(avp.CCInputOctets, 2000)
	s.expect([]uint32{2001, 5031}, charging.Update, 1, entry(total, group(avp.UsedServiceUnit, in)))
	s.expect([]uint32{2001, 5031}, charging.Update, 2, entry(total, group(avp.UsedServiceUnit, u32(avp.TariffChangeUsage, 1), in)))
}

func TestARequestThatSaysTwoThingsIsRefused(t *testing.T) {
	s := newSession(t, credit.IMS, 9_000_000)
	s.expect([]uint32{5009}, charging.Initial, 0, entry(group(avp.UsedServiceUnit, u32(avp.CCTime, 5), u32(avp.CCTime, 5))))
	s.expect([]uint32{5009}, charging.Initial, 0, entry(u32(avp.RatingGroup, 1), u32(avp.RatingGroup, 2), used(5)))
	s.expect([]uint32{5009}, charging.Initial, 0, roaming("00101"), roaming("310150"), used(5))
	s.expect([]uint32{5004}, charging.Initial, 0, roaming("31"), used(5))
	s.expect([]uint32{5004}, charging.Initial, 0, subscription(0, "45"), used(5))
	s.expect([]uint32{2001}, charging.Initial, 0, subscription(0, "+44"), text(avp.ServiceContextID, credit.IMS), used(5))
}

func TestAnAddressNamesItsSubscriberInAnySpelling(t *testing.T) {
	const imsi = "001010000000001"
	for address, want := range map[string]string{
		"sip:+44-7700-900001@example.net;user=phone":          "447700900001",
		"<tel:+447700900001>":                                 "447700900001",
		`"Ada: home" <SIP:%2B447700900001@example.net>;tag=1`: "447700900001",
		"sip:" + imsi + "@ims.example.net":                    "imsi:" + imsi,
		"sip:10.0.0.1":                                        "imsi:" + imsi,
	} {
		m, err := decode(request(charging.Event, credit.SMS, subscription(2, address), subscription(1, imsi)))
		must(t, err)
		if _, c, refusal := translate(m); refusal != nil || c.Args.Account != want {
			t.Errorf("%s became %+v, %+v", address, c, refusal)
		}
	}
}
