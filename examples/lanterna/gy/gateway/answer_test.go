package gateway

import (
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/tariff"
)

// A packet gateway that was granted time also reports the octets that flowed meanwhile.
func TestAGrantIsChargedInItsOwnUnit(t *testing.T) {
	for _, octets := range []uint64{50_000_000, 0} {
		s := newSession(t, credit.PacketData, 100_000)
		voice := u32(avp.RatingGroup, voiceGroup)
		s.expect([]uint32{2001, 2001}, charging.Initial, 0, entry(voice, wants(60)))
		s.send(charging.Termination, 1, entry(voice, group(avp.UsedServiceUnit, u32(avp.CCTime, 60), u64(avp.CCTotalOctets, octets))))
		if after := s.account(); after.Spent != 60*1500 || after.Overrun > 0 || after.DataUsed > 0 {
			t.Errorf("for 60 s beside %d octets, %d was spent and %d went unpaid", octets, after.Spent, after.Overrun)
		}
	}
}

func TestAnotherUnitThanTheConfiguredOneIsRefused(t *testing.T) {
	s := newSession(t, credit.PacketData, 100_000)
	first, second := u32(avp.RatingGroup, 1), u32(avp.RatingGroup, 2)
	s.expect([]uint32{5031}, charging.Initial, 0, entry(first, wants(60)))
	s.blames(entry(first, wants(60)))
	if sessions := s.account().Sessions; len(sessions) > 0 {
		t.Errorf("a refused request opened %+v", sessions)
	}

	s.expect([]uint32{2001, 2001, 5031}, charging.Initial, 0, entry(first, group(avp.RequestedServiceUnit)), entry(second, wants(60)))
	s.blames(entry(second, wants(60)))
	s.expect([]uint32{2001, 5031, 5031}, charging.Update, 1, entry(first, group(avp.UsedServiceUnit, u64(avp.CCTotalOctets, 3000)), wants(60)), entry(second, used(5)))
	if account := s.account(); account.DataUsed != 3 || account.VoiceUsed != 0 || len(account.Reservations) > 0 {
		t.Errorf("%d kB and %d s were charged, and %+v is held", account.DataUsed, account.VoiceUsed, account.Reservations)
	}
}

func TestAListOfServicesIsChargedAndGrantedNothing(t *testing.T) {
	s := newSession(t, credit.IMS, 100_000)
	first, second := u32(avp.ServiceIdentifier, 1), u32(avp.ServiceIdentifier, 2)
	s.expect([]uint32{5031}, charging.Initial, 0, entry(u32(avp.RatingGroup, 9)), entry(first, second, wants(10)))
	s.blames(entry(first, second, wants(10)))

	s.expect([]uint32{2001, 2001}, charging.Initial, 0, entry(wants(10)))
	s.expect([]uint32{2001, 5031}, charging.Update, 1, entry(first, second, used(4), wants(10)))
	s.blames(entry(first, second, used(4), wants(10)))
	if account := s.account(); account.VoiceUsed != 4 || len(account.Reservations) != 1 || account.Reservations[0].Bought != 6 {
		t.Errorf("%d s were charged, and of the group's 10 s, %+v is left", account.VoiceUsed, account.Reservations)
	}
}

func TestAServiceThatAsksBesideItsGroupsGrantIsRefused(t *testing.T) {
	s := newSession(t, credit.IMS, 100_000)
	whole, service := u32(avp.RatingGroup, 1), u32(avp.ServiceIdentifier, 2)
	s.expect([]uint32{2001, 2001, 5031}, charging.Initial, 0, entry(whole, wants(10)), entry(whole, service, wants(10)))
	s.blames(entry(whole, service, wants(10)))
}

func TestAnEntryThatCannotBeRatedDiscardsNoOthersUsage(t *testing.T) {
	s := newSession(t, "video@example.net", 1_000_000)
	voice, unknown := u32(avp.RatingGroup, voiceGroup), u32(avp.RatingGroup, 1)
	s.expect([]uint32{2001, 2001}, charging.Initial, 0, entry(voice, wants(60)))
	s.expect([]uint32{2001, 5031, 2001}, charging.Update, 1, entry(unknown, group(avp.RequestedServiceUnit)), entry(voice, used(60), wants(60)))
	s.blames(entry(unknown, group(avp.RequestedServiceUnit)))
	absurd := entry(voice, u32(avp.ServiceIdentifier, 1), used(1e9+1))
	s.expect([]uint32{2001, 2001, 5031}, charging.Termination, 2, entry(voice, used(7)), absurd)
	s.blames(absurd)
	if account := s.account(); account.VoiceUsed != 67 || account.Spent != 67*1500 {
		t.Errorf("67 s were charged as %d, for %d", account.VoiceUsed, account.Spent)
	}
}

func TestAnEventThatCannotBeRatedPaysNothing(t *testing.T) {
	s := newSession(t, credit.IMS, 100_000)
	s.expect([]uint32{5031}, charging.Event, 0, entry(wants(1)), entry(wants(1e9+1)))
	s.blames(entry(wants(1e9 + 1)))
	s.expect([]uint32{5031}, charging.Event, 0)
	if spent := s.account().Spent; spent != 0 {
		t.Errorf("%d was spent", spent)
	}
}

func TestARequestForQuotaNeverGetsABare2001(t *testing.T) {
	s := newSession(t, credit.IMS, 1_000_000)
	s.later = uint32(s.book.Now().Unix() - noon.Unix())
	s.send(charging.Initial, 0, entry(wants(10)))
	s.send(charging.Update, 1, entry(used(10), wants(10)))
	s.expect([]uint32{2001, 2001}, charging.Termination, 3, entry(used(1), wants(10)))

	// Copies that have outlasted their receipts, and a request that its termination overtook.
	s.expect([]uint32{2001, 4010}, charging.Update, 1, entry(used(10), wants(10)))
	s.expect([]uint32{4010}, charging.Update, 1, used(10), wants(10))
	s.expect([]uint32{2001, 5002}, charging.Update, 2, entry(used(10), wants(10)))
	if got := s.account().VoiceUsed; got != 21 {
		t.Errorf("21 s were charged as %d", got)
	}
}

func TestUnitsBesideGroupsAreAnEntryLikeAnyOther(t *testing.T) {
	s := newSession(t, credit.IMS, 40*1500)
	first := u32(avp.RatingGroup, 1)
	grants := s.send(charging.Initial, 0, wants(20), entry(first, wants(10))).Grants
	if len(grants) != 2 || grants[0].Units.Of(charging.Seconds) != 10 || !grants[1].Bare || grants[1].Units.Of(charging.Seconds) != 20 {
		t.Fatalf("a group asked for 10 s and the request itself for 20 s, and they got %+v", grants)
	}
	s.expect([]uint32{5031, 2001}, charging.Update, 1, used(20), wants(1), entry(wants(1)))
	s.blames(wants(1))
	s.expect([]uint32{4012, 2001}, charging.Update, 2, wants(1), entry(first, used(10), wants(10)))
	if account := s.account(); account.VoiceUsed != 30 || account.Spent != 30*1500 {
		t.Errorf("30 s were charged as %d, for %d", account.VoiceUsed, account.Spent)
	}
}

// The units beside the groups may be their sum, or something more.
func TestAnEventWithUnitsBesideItsGroupsPaysNothing(t *testing.T) {
	s := newSession(t, credit.IMS, 100_000)
	for _, beside := range []*diam.AVP{wants(5), used(5)} {
		s.expect([]uint32{5031}, charging.Event, 0, beside, entry(wants(5)))
		s.blames(beside)
	}
	if spent := s.account().Spent; spent != 0 {
		t.Errorf("%d was spent", spent)
	}
}

func TestUsageInTooManyGroupsIsRefusedAndMayBeSentInParts(t *testing.T) {
	s := newSession(t, credit.IMS, 1_000_000)
	var entries []*diam.AVP
	for group := range uint32(tariff.MaxServices + 1) {
		entries = append(entries, entry(u32(avp.RatingGroup, group), used(1)))
	}
	s.send(charging.Initial, 0)
	s.expect([]uint32{5012}, charging.Update, 1, entries...)
	s.send(charging.Update, 2, entries[0])
	s.send(charging.Termination, 3, entries[1:]...)
	if got := s.account().VoiceUsed; got != int64(len(entries)) {
		t.Errorf("%d s were charged as %d", len(entries), got)
	}
}

// Open5GS has one group with no name. It reports seconds and both directions, even at the start, and may leave the amount to the server.
func TestASessionInTheShapeOfOpen5GSRunsDry(t *testing.T) {
	s := newSession(t, credit.PacketData, 3*9750) // three megabytes
	more := group(avp.RequestedServiceUnit)
	report := func(octets uint64) *diam.AVP {
		return group(avp.UsedServiceUnit, u32(avp.CCTime, 9), u64(avp.CCInputOctets, octets/4), u64(avp.CCOutputOctets, octets-octets/4))
	}
	for _, step := range []struct {
		kind   charging.Kind
		number uint32
		used   uint64
		result uint32
		octets int64
		final  bool
	}{
		{charging.Initial, 0, 0, 2001, 1e6, false},
		{charging.Update, 1, 0, 2001, 1e6, false}, // the grant's time is up
		{charging.Update, 3, 400_000, 2001, 1e6, false},
		{charging.Update, 2, 600_000, 2001, 1e6, false}, // it was overtaken
		{charging.Update, 4, 1e6, 2001, 1e6, true},
		{charging.Update, 5, 1e6, 4012, 0, false},
	} {
		a := s.send(step.kind, step.number, entry(more, report(step.used)))
		if g := a.Grants[0]; a.Result != diam.Success || g.Result != step.result || g.Units.Of(charging.Octets) != step.octets || g.Final != step.final {
			t.Errorf("%+v got %+v", step, a)
		}
	}
	s.expect([]uint32{2001, 2001}, charging.Termination, 6, entry(report(0)))
	if a := s.account(); a.DataUsed != 3000 || a.VoiceUsed != 0 || a.Balance != 0 || a.Overrun != 0 || len(a.Reservations) > 0 {
		t.Errorf("the account ends as %+v", a)
	}
}
