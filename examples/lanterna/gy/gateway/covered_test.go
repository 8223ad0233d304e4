package gateway

import (
	"slices"
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/tariff"
)

func TestAServiceLeavesTheRatingGroupOfItsNumberAlone(t *testing.T) {
	s := newSession(t, credit.IMS, 6_000_000)
	s.buyTalk()
	whole, seventh := u32(avp.RatingGroup, 7), u32(avp.ServiceIdentifier, 7)
	s.send(charging.Initial, 0, entry(whole, wants(6000)))
	s.send(charging.Update, 1, entry(seventh, wants(6000)))
	s.send(charging.Update, 2, entry(seventh, used(6000)))
	s.send(charging.Update, 3, entry(whole, used(6000)))
	if account := s.account(); account.VoiceUsed != 12_000 || account.Overrun > 0 {
		t.Errorf("of %d s, %d is unpaid", account.VoiceUsed, account.Overrun)
	}
}

func TestAServicesGrantCoversItsReportAmongManyIdleGroups(t *testing.T) {
	s := newSession(t, credit.IMS, 6_000_000)
	s.buyTalk()
	first, seventh := u32(avp.RatingGroup, 1), u32(avp.ServiceIdentifier, 7)
	s.send(charging.Initial, 0, entry(first, seventh, wants(12_000)))
	s.send(charging.Update, 1, append(slices.Repeat([]*diam.AVP{entry(u32(avp.RatingGroup, 2))}, 300), entry(first, seventh, used(12_000)))...)
	if account := s.account(); account.VoiceUsed != 12_000 || account.Overrun > 0 || len(account.Reservations) > 0 {
		t.Errorf("of %d s, %d is unpaid, and %+v is still held", account.VoiceUsed, account.Overrun, account.Reservations)
	}
}

// A group is granted a whole bundle, and its services report on it in a message of over 8 KiB.
func TestALongUpdateIsChargedOnItsGrant(t *testing.T) {
	for services, result := range map[uint32]uint32{200: credit.LimitReached, 800: credit.ServiceDenied} {
		s := newSession(t, credit.IMS, 6_000_000)
		s.buyTalk()
		s.send(charging.Initial, 0, entry(u32(avp.RatingGroup, 1), wants(12_000)))
		var entries []*diam.AVP
		for service := range services {
			entries = append(entries, entry(u32(avp.RatingGroup, 1), u32(avp.ServiceIdentifier, service), used(12_000/services), wants(1)))
		}
		answer := s.send(charging.Update, 1, entries...)
		account := s.account()
		if got := answer.Grants[services-1].Result; account.VoiceUsed != 12_000 || account.Overrun > 0 || got != result {
			t.Errorf("the 12,000 s of %d services were charged as %d, %d is unpaid, and the last got %d", services, account.VoiceUsed, account.Overrun, got)
		}
	}
}

// The other services have no grants. In group 2 the group's covers them, and in group 1 they are excess, whether or not they are added up.
func TestALongReportIsChargedOnItsServicesGrants(t *testing.T) {
	for crowded, excess := range map[uint32]int64{2: 0, 1: tariff.MaxServices} {
		s := newSession(t, credit.IMS, 7_000_000)
		s.buyTalk()
		first, seventh := u32(avp.RatingGroup, 1), u32(avp.ServiceIdentifier, 7)
		s.send(charging.Initial, 0, entry(first, seventh, wants(11_000)), entry(u32(avp.RatingGroup, 2), wants(1000)))
		entries := []*diam.AVP{entry(first, seventh, used(11_000))}
		for service := range uint32(tariff.MaxServices) {
			entries = append(entries, entry(u32(avp.RatingGroup, crowded), u32(avp.ServiceIdentifier, 100+service), used(1)))
		}
		if got, left := s.send(charging.Update, 1, entries...).Result, s.account().Balance; got != diam.Success || left != 1_000_000-excess*1500 {
			t.Errorf("with many services in group %d, it got %d and left %d", crowded, got, left)
		}
	}
}

// The context stands in for a table of rating groups that changes during the session.
func TestAReportIsChargedInTheUnitOfItsGrantAfterAChange(t *testing.T) {
	octets := u64(avp.CCTotalOctets, 1e6)
	for _, counters := range [][]*diam.AVP{{octets}, {octets, u32(avp.CCTime, 600)}} {
		s := newSession(t, credit.PacketData, 1_000_000)
		s.send(charging.Initial, 0, entry(group(avp.RequestedServiceUnit)))
		s.context = credit.IMS
		s.expect([]uint32{2001, 2001}, charging.Update, 1, entry(group(avp.UsedServiceUnit, counters...)))
		if a := s.account(); a.Spent != 9750 || a.VoiceUsed != 0 || len(a.Reservations) > 0 {
			t.Errorf("a megabyte left the account as %+v", a)
		}
	}
}

// Release 1.4.0's guide promises 5031 for such a report, and 4010 would say that it was charged.
func TestAnImpossibleReportInALongRequestGets5031(t *testing.T) {
	s := newSession(t, credit.IMS, 6_000_000)
	s.send(charging.Initial, 0, entry(u32(avp.RatingGroup, 1), wants(10)))
	entries := []*diam.AVP{entry(u32(avp.RatingGroup, 1), used(10), wants(10)), entry(u32(avp.RatingGroup, 3), used(1e6), wants(10))}
	idle := slices.Repeat([]*diam.AVP{entry(u32(avp.RatingGroup, 2))}, 300)
	s.expect(append([]uint32{2001, 4010, 5031}, slices.Repeat([]uint32{2001}, 300)...), charging.Update, 1, append(entries, idle...)...)
	if got := s.account().VoiceUsed; got != 10 {
		t.Errorf("%d s were charged", got)
	}
}
