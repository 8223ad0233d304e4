package gateway

import (
	"testing"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"example.com/rulebook/examples/lanterna/gy/credit"
)

// A packet gateway that was granted time also reports the octets that flowed meanwhile.
func TestAGrantIsChargedInItsOwnUnit(t *testing.T) {
	for _, octets := range []uint64{50_000_000, 0} {
		s := newSession(t, credit.PacketData, 100_000)
		voice := u32(avp.RatingGroup, voiceGroup)
		s.expect([]uint32{2001, 2001}, credit.Initial, 0, entry(voice, wants(60)))
		s.send(credit.Termination, 1, entry(voice, group(avp.UsedServiceUnit, u32(avp.CCTime, 60), u64(avp.CCTotalOctets, octets))))
		if after := s.account(); after.Spent != 60*1500 || after.Overrun > 0 || after.DataUsed > 0 {
			t.Errorf("for 60 s beside %d octets, %d was spent and %d went unpaid", octets, after.Spent, after.Overrun)
		}
	}
}

func TestAnotherUnitThanTheConfiguredOneIsRefused(t *testing.T) {
	s := newSession(t, credit.PacketData, 100_000)
	first, second := u32(avp.RatingGroup, 1), u32(avp.RatingGroup, 2)
	s.expect([]uint32{5031}, credit.Initial, 0, entry(first, wants(60)))
	s.blames(entry(first, wants(60)))
	if sessions := s.account().Sessions; len(sessions) > 0 {
		t.Errorf("a refused request opened %+v", sessions)
	}

	s.expect([]uint32{2001, 2001, 5031}, credit.Initial, 0, entry(first, group(avp.RequestedServiceUnit)), entry(second, wants(60)))
	s.blames(entry(second, wants(60)))
	s.expect([]uint32{2001, 5031, 5031}, credit.Update, 1, entry(first, group(avp.UsedServiceUnit, u64(avp.CCTotalOctets, 3000)), wants(60)), entry(second, used(5)))
	if account := s.account(); account.DataUsed != 3 || account.VoiceUsed != 0 || len(account.Reservations) > 0 {
		t.Errorf("%d kB and %d s were charged, and %+v is held", account.DataUsed, account.VoiceUsed, account.Reservations)
	}
}

func TestAListOfServicesIsChargedAndGrantedNothing(t *testing.T) {
	s := newSession(t, credit.IMS, 100_000)
	first, second := u32(avp.ServiceIdentifier, 1), u32(avp.ServiceIdentifier, 2)
	s.expect([]uint32{5031}, credit.Initial, 0, entry(u32(avp.RatingGroup, 9)), entry(first, second, wants(10)))
	s.blames(entry(first, second, wants(10)))

	s.expect([]uint32{2001, 2001}, credit.Initial, 0, entry(wants(10)))
	s.expect([]uint32{2001, 5031}, credit.Update, 1, entry(first, second, used(4), wants(10)))
	s.blames(entry(first, second, used(4), wants(10)))
	if account := s.account(); account.VoiceUsed != 4 || len(account.Reservations) != 1 || account.Reservations[0].Bought != 6 {
		t.Errorf("%d s were charged, and of the group's 10 s, %+v is left", account.VoiceUsed, account.Reservations)
	}
}

func TestAServiceThatAsksBesideItsGroupsGrantIsRefused(t *testing.T) {
	s := newSession(t, credit.IMS, 100_000)
	whole, service := u32(avp.RatingGroup, 1), u32(avp.ServiceIdentifier, 2)
	s.expect([]uint32{2001, 2001, 5031}, credit.Initial, 0, entry(whole, wants(10)), entry(whole, service, wants(10)))
	s.blames(entry(whole, service, wants(10)))
}

func TestAnEntryThatCannotBeRatedDiscardsNoOthersUsage(t *testing.T) {
	s := newSession(t, "video@example.net", 1_000_000)
	voice, unknown := u32(avp.RatingGroup, voiceGroup), u32(avp.RatingGroup, 1)
	s.expect([]uint32{2001, 2001}, credit.Initial, 0, entry(voice, wants(60)))
	s.expect([]uint32{2001, 5031, 2001}, credit.Update, 1, entry(unknown, group(avp.RequestedServiceUnit)), entry(voice, used(60), wants(60)))
	s.blames(entry(unknown, group(avp.RequestedServiceUnit)))
	absurd := entry(voice, u32(avp.ServiceIdentifier, 1), used(1e9+1))
	s.expect([]uint32{2001, 2001, 5031}, credit.Termination, 2, entry(voice, used(7)), absurd)
	s.blames(absurd)
	if account := s.account(); account.VoiceUsed != 67 || account.Spent != 67*1500 {
		t.Errorf("67 s were charged as %d, for %d", account.VoiceUsed, account.Spent)
	}
}

func TestAnEventThatCannotBeRatedPaysNothing(t *testing.T) {
	s := newSession(t, credit.IMS, 100_000)
	s.expect([]uint32{5031}, credit.Event, 0, entry(wants(1)), entry(wants(1e9+1)))
	s.blames(entry(wants(1e9 + 1)))
	s.expect([]uint32{5031}, credit.Event, 0)
	if spent := s.account().Spent; spent != 0 {
		t.Errorf("%d was spent", spent)
	}
}

func TestARequestForQuotaNeverGetsABare2001(t *testing.T) {
	s := newSession(t, credit.IMS, 1_000_000)
	s.send(credit.Initial, 0, entry(wants(10)))
	s.send(credit.Update, 1, entry(used(10), wants(10)))
	s.expect([]uint32{2001, 2001}, credit.Termination, 3, entry(used(1), wants(10)))

	// Copies that have outlasted their receipts, and a request that its termination overtook.
	s.expect([]uint32{2001, 4010}, credit.Update, 1, entry(used(10), wants(10)))
	s.expect([]uint32{4010}, credit.Update, 1, used(10), wants(10))
	s.expect([]uint32{2001, 5002}, credit.Update, 2, entry(used(10), wants(10)))
	if got := s.account().VoiceUsed; got != 21 {
		t.Errorf("21 s were charged as %d", got)
	}
}
