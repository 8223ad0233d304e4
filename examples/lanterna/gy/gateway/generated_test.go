package gateway

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"

	"example.com/rulebook/examples/lanterna/charging"
)

// These requests are made from what was truly used, and in any of the ways to say that. So the bill is known without reading them.

// billionths are RULES.md's prices for v1 at peak: of a second, a message and a kilobyte.
var billionths = map[string][3]int64{
	"00101": {1_500_000, 40_000_000, 9750}, "26201": {2_000_000, 60_000_000, 12_500}, "310260": {12_000_000, 250_000_000, 95_000},
}

// say returns counters for so many seconds, messages or kilobytes.
func say(random *rand.Rand, service int, units uint64) []*diam.AVP {
	switch service {
	case 0:
		return []*diam.AVP{u32(avp.CCTime, uint32(units)), u64(avp.CCTotalOctets, 9999)}[:1+random.IntN(2)]
	case 1:
		return []*diam.AVP{u64(avp.CCServiceSpecificUnits, units)}
	}
	in := random.Uint64N(1000*units + 1)
	all := []*diam.AVP{u64(avp.CCTotalOctets, 1000*units), u32(avp.CCTime, 7), u64(avp.CCInputOctets, in), u64(avp.CCOutputOctets, 1000*units-in)}
	return [][]*diam.AVP{all[:1], all[:2], all, all[1:], all[2:]}[random.IntN(5)]
}

func shuffled(random *rand.Rand, avps []*diam.AVP) []*diam.AVP {
	random.Shuffle(len(avps), func(i, j int) { avps[i], avps[j] = avps[j], avps[i] })
	return avps
}

// someUsage returns the entries of a request, and how many units they hold. That is a multiple of 4, so no price is rounded.
func someUsage(random *rand.Rand, kind charging.Kind, service int) (avps []*diam.AVP, total int64) {
	entries := 1 + random.Uint32N(4)
	for i := range entries {
		var members []*diam.AVP
		pieces, code := 1+random.Uint32N(3), uint32(avp.UsedServiceUnit)
		if kind == charging.Event && random.IntN(2) == 0 {
			pieces, code = 1, avp.RequestedServiceUnit
		}
		style, marked := random.Uint64(), random.IntN(2) == 0
		for side := range pieces {
			units := 4 + 4*random.Uint64N(20)
			counters := say(rand.New(rand.NewPCG(style, 0)), service, units)
			if marked {
				counters = append(say(random, service, units), u32(avp.TariffChangeUsage, side))
			}
			members, total = append(members, group(code, shuffled(random, counters)...)), total+int64(units)
		}
		if i == 0 && (kind != charging.Event || entries == 1) && random.IntN(3) == 0 {
			avps = members
			continue
		}
		names := []*diam.AVP{u32(avp.RatingGroup, random.Uint32N(3)), u32(avp.ServiceIdentifier, i), u32(avp.ServiceIdentifier, 9)}
		avps = append(avps, entry(shuffled(random, append(members, shuffled(random, names)[:random.IntN(4)]...))...))
	}
	return avps, total
}

func TestAllUsageIsChargedAtItsPriceHoweverItIsSaid(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	success, _ := u32(avp.ResultCode, diam.Success).Serialize()
	for service, context := range []string{"32260@3gpp.org", "32274@3gpp.org", "32251@3gpp.org"} {
		for range 20 {
			s := newSession(t, context, 1e12)
			var owed int64
			for number := range uint32(40) {
				kind := map[uint32]charging.Kind{0: charging.Initial, 39: charging.Termination}[number]
				if kind == 0 {
					kind = []charging.Kind{charging.Update, charging.Event}[random.IntN(2)]
				}
				network := []string{"00101", "26201", "310260"}[random.IntN(3)]
				avps, units := someUsage(random, kind, service)
				avps = append(avps, []*diam.AVP{roaming(network), of3GPP(text(avp.TGPPSGSNMCCMNC, network))}[random.IntN(2)])
				s.later++
				s.send(kind, number, shuffled(random, avps)...)
				owed += units * billionths[network][service] / 1000
				// A Result-Code begins as any other does.
				successes, results := bytes.Count(s.last.AVP, success), bytes.Count(s.last.AVP, success[:8])
				if spent := s.account().Spent; spent != owed || successes == 0 || successes != results {
					t.Fatalf("after the %v %v, %d was spent of %d, and %d of %d results are 2001", kind, avps, spent, owed, successes, results)
				}
			}
		}
	}
}
