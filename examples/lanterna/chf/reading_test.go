package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/chf/nchf"
	"example.com/rulebook/internal/proof/known"
)

func countedBy(method string, service int, octets int64) object {
	return object{"quotaManagementIndicator": method + "_CHARGING", "serviceId": service, "totalVolume": octets}
}

func reportOf(group int, containers ...object) object {
	return object{"ratingGroup": group, "usedUnitContainer": containers}
}

func TestOfflineUsageIsChargedUnlessItMayBeCountedOnlineToo(t *testing.T) {
	s := newSite(t, "v1", plenty)
	update, asks := s.open()+"/update", object{"requestedUnit": object{}}
	offline := countedBy("OFFLINE", 7, 1000)
	mixed := reportOf(1, countedBy("ONLINE", 7, 1000), countedBy("OFFLINE", 8, 2000))
	s.post(update, s.request(1, with(mixed, asks), reportOf(1, offline)), "200 SUCCESS 1000000 SUCCESS")
	s.paid(3, 0)
	s.post(update, s.request(2, reportOf(2, offline)), "200 SUCCESS")
	s.paid(4, 0)
	alone := s.request(3, reportOf(1, offline))
	s.post(update, alone, "200 RATING_FAILED")
	if len(s.account().Reservations) != 1 {
		t.Error("offline usage ended a grant")
	}
	got := s.post(update, s.request(4, reportOf(2), with(reportOf(1, offline), asks)), "200 SUCCESS SUCCESS 1000000")
	if blamed := fmt.Sprint(got.InvocationResult.Error.Invalid); blamed != "[{/multipleUnitUsage/1 counted_online}]" {
		t.Errorf("it blamed %s", blamed)
	}
	s.advance(10 * time.Minute)
	s.post(update, alone, "400 CHARGING_FAILED")
	s.restart(nchf.Options{OnlineGroup: []uint32{1}})
	s.post(update, s.request(5, reportOf(1, offline), reportOf(2, offline)), "200 SUCCESS SUCCESS")
	s.paid(5, 0)
}

func TestAnOfflineCountAboveItsOnlineTwinIsChargedOrListed(t *testing.T) {
	s := newSite(t, "v1", plenty)
	entry := reportOf(1, countedBy("ONLINE", 7, 1000), countedBy("OFFLINE", 7, 9000))
	session := s.post(nchf.Path, s.request(0, entry), "201 SUCCESS").session
	s.paid(9, 0)
	longer := reportOf(2, countedBy("ONLINE", 7, 1000), with(countedBy("OFFLINE", 7, 1000), object{"time": 9}))
	update := s.post(session+"/update", s.request(1, longer, entry), "200 SUCCESS SUCCESS")
	release := s.post(session+"/release", s.request(2, longer, entry), "400 CHARGING_FAILED")
	for _, listed := range [][]nchf.Param{update.InvocationResult.Error.Invalid, release.Invalid} {
		if fmt.Sprint(listed) != "[{/multipleUnitUsage/1 counted_online}]" {
			t.Errorf("it listed %v", listed)
		}
	}
	s.paid(13, 0)
}

func TestAnOfflineCountThatOutlastsItsGroupsGrantIsNotChargedAgain(t *testing.T) {
	if known.Bug(t, "2 kB and 0 messages were charged, and not 1") {
		return
	}
	s := newSite(t, "v1", plenty)
	session := s.open()
	s.post(session+"/update", s.request(1, reportOf(1, countedBy("ONLINE", 7, 1000))), "200 SUCCESS")
	s.send(session+"/release", s.request(2, reportOf(1, countedBy("OFFLINE", 7, 1000))))
	s.paid(1, 0)
}

func TestSecondsOfIdleDataAreNoCall(t *testing.T) {
	s := newSite(t, "v1", plenty)
	session := s.post(nchf.Path, s.request(0, object{"ratingGroup": voiceGroup, "requestedUnit": object{}}), "201 SUCCESS 60").session
	s.post(session+"/update", s.request(1, reportOf(0, object{"time": 50})), "200 RATING_FAILED")
	if used := s.account().VoiceUsed; used > 0 {
		t.Errorf("%d s were charged", used)
	}
}

func TestADeferredReportDrawsOnItsOwnUPFsGrant(t *testing.T) {
	s := newSite(t, "v1", plenty)
	a, b := object{"uPFID": "a"}, object{"uPFID": "b"}
	create := s.request(0, with(octets(0, 1e6), a), with(octets(0, 1e6), b))
	update := s.post(nchf.Path, create, "201 SUCCESS 1000000 SUCCESS 1000000").session + "/update"
	deferred := object{"totalVolume": 800_000, "triggers": []object{{"triggerCategory": "DEFERRED_REPORT"}}}
	s.post(update, s.request(1, with(reportOf(1, deferred), b)), "200 SUCCESS")
	if held := s.account().Reservations; len(held) != 2 || held[0].Bought != 1000 || held[1].Bought != 200 {
		t.Errorf("%+v is held", held)
	}
	s.paid(800, 0)
}

func in(mcc string) object {
	return object{"pDUSessionChargingInformation": object{
		"userInformation": object{"servedGPSI": "msisdn-" + ada}, "pduSessionInformation": object{"servingCNPlmnId": object{"mcc": mcc}},
	}}
}

func TestAMoveThatIsOvertakenStillChangesTheZone(t *testing.T) {
	s := newSite(t, "v1", plenty)
	update := s.post(nchf.Path, with(s.request(0), in("310")), "201").session + "/update"
	s.post(update, with(s.request(2), in("")), "200")
	s.post(update, with(s.request(1), in("001")), "200")
	s.post(update, with(s.request(3, octets(1e6, 0)), in("")), "200 SUCCESS")
	if cost := s.account().Spent; cost != 9750 {
		t.Errorf("a megabyte at home cost %d", cost)
	}
}

func TestAMoveThatALaterOneHasOvertakenChangesNothing(t *testing.T) {
	s := newSite(t, "v1", plenty)
	update := s.post(nchf.Path, with(s.request(0), in("310")), "201").session + "/update"
	s.post(update, with(s.request(3), in("")), "200")
	s.post(update, with(s.request(2), in("208")), "200")
	s.post(update, with(s.request(1), in("001")), "200")
	s.post(update, with(s.request(4, octets(1e6, 0)), in("")), "200 SUCCESS")
	if cost := s.account().Spent; cost != 12500 {
		t.Errorf("a megabyte in Europe cost %d", cost)
	}
}

func TestASessionStaysInTheZoneThatItLastNamed(t *testing.T) {
	s := newSite(t, "v1", plenty)
	const home, europe, world = 9750, 12500, 95000
	update := s.post(nchf.Path, with(s.request(0), in("310")), "201").session + "/update"
	for i, step := range []struct {
		mcc  string
		cost int64
	}{{"", world}, {"001", home}, {"", home}, {"", home}, {"208", europe}, {"", europe}, {"310", world}, {"", world}} {
		before := s.account().Spent
		s.post(update, with(s.request(1+i, octets(1e6, 0)), in(step.mcc)), "200 SUCCESS")
		if cost := s.account().Spent - before; cost != step.cost {
			t.Errorf("update %d, in %q, cost %d and not %d", 1+i, step.mcc, cost, step.cost)
		}
	}
}

func TestASecondReleaseUnderASkippedNumberIsRefused(t *testing.T) {
	s := newSite(t, "v1", plenty)
	release := s.open() + "/release"
	s.post(release, s.request(3, octets(1000, 0)), "204")
	s.post(release, s.request(2, octets(1000, 0)), "404 CONTEXT_NOT_FOUND")
	s.paid(1, 0)
}

func TestAnyContainerMayHaveTheSteadyTime(t *testing.T) {
	s := newSite(t, "v1", plenty)
	entry := reportOf(1, object{"totalVolume": 1000, "triggerTimestamp": s.Now()}, object{"totalVolume": 1000})
	s.post(nchf.Path, with(s.redated(s.request(0, entry)), object{"oneTimeEvent": true}), "201 SUCCESS 2000")
}

func TestAFirstThatItsMarkedCopyHasOvertakenEndsAsThatDid(t *testing.T) {
	s := newSite(t, "v1", plenty)
	update, report := s.open()+"/update", s.request(1, octets(1000, 1e6))
	copied := s.post(update, with(report, marked), "200 SUCCESS 1000000")
	if first := s.post(update, report, "200 SUCCESS 1000000"); first.receipt != copied.receipt {
		t.Errorf("the copy got %s, and the first %s", copied.receipt, first.receipt)
	}
	for _, event := range []object{s.text(object{"chargingId": 9}), s.referenced("1"), s.text(nil)} {
		s.post(nchf.Path, with(event, marked), "400 CHARGING_FAILED")
		s.post(nchf.Path, event, "400 CHARGING_FAILED")
	}
	s.paid(1, 0)
}

func TestAnEventThatNothingTellsFromAnotherIsRefusedByDefault(t *testing.T) {
	s := newSite(t, "v1", plenty)
	s.restart(nchf.Options{})
	if got := s.post(nchf.Path, s.text(nil), "400 MANDATORY_IE_MISSING"); !strings.Contains(got.Detail, "--accept-unnamed") {
		t.Errorf("it was told %s", got.Detail)
	}
	s.paid(0, 0)
	timed := s.text(object{"invocationTimeStamp": s.Now().Add(time.Millisecond)})
	for _, event := range []object{s.text(object{"chargingId": 9}), s.referenced("1"), timed} {
		s.post(nchf.Path, event, "201 SUCCESS 1")
		s.post(nchf.Path, event, "201 SUCCESS 1")
	}
	s.paid(0, 3)
}

func TestAnImpossibleReportInALongRequestIsRefusedAlone(t *testing.T) {
	s := newSite(t, "v1", plenty)
	entries := []object{with(octets(9e11, 0), object{"uPFID": "bad", "requestedUnit": object{"time": 5}})}
	for i := range 204 {
		entries = append(entries, with(octets(1000, 0), object{"uPFID": fmt.Sprint(i)}))
	}
	got := s.post(s.open()+"/update", s.request(1, entries...), "200 RATING_FAILED"+strings.Repeat(" SUCCESS", 204))
	if s.paid(204, 0); got.InvocationResult.Error.Invalid[0].Reason != "bad_units" {
		t.Errorf("it was told %v", got.InvocationResult.Error.Invalid)
	}
}

func TestEntriesWithAUPFCountOnce(t *testing.T) {
	s := newSite(t, "v1", plenty)
	var entries []object
	for group := range 103 {
		entries = append(entries, with(octets(0, 1000), object{"ratingGroup": 100 + group, "uPFID": "u"}))
	}
	want := "200" + strings.Repeat(" SUCCESS 1000", 32) + strings.Repeat(" END_USER_SERVICE_DENIED", 71)
	s.post(s.post(nchf.Path, s.request(0), "201").session+"/update", s.request(1, entries...), want)
}

func TestALateCopyOfALongReportThatWasChargedSucceeds(t *testing.T) {
	s := newSite(t, "v1", plenty)
	update := s.open() + "/update"
	s.advance(time.Hour)
	report := s.request(1, reportOf(voiceGroup, object{"time": 3000}))
	s.post(update, report, "200 SUCCESS")
	s.post(update, s.request(2), "200")
	s.advance(10 * time.Minute)
	s.post(update, report, "200 SUCCESS")
	if used := s.account().VoiceUsed; used != 3000 {
		t.Errorf("%d s were charged", used)
	}
}

func TestAnEventsOfflineTwinInAnotherEntryIsNotChargedAgain(t *testing.T) {
	s := newSite(t, "v1", plenty)
	message := func(method string, service int) object {
		return reportOf(1, object{"quotaManagementIndicator": method + "_CHARGING", "serviceId": service, "serviceSpecificUnits": 1})
	}
	twice := s.text(object{"chargingId": 1, "multipleUnitUsage": []object{message("OFFLINE", 7), message("ONLINE", 7)}})
	for range 2 {
		s.post(nchf.Path, twice, "201 SUCCESS SUCCESS 1")
	}
	s.paid(0, 1)
	both := s.text(object{"chargingId": 2, "multipleUnitUsage": []object{message("ONLINE", 7), message("OFFLINE", 8)}})
	s.post(nchf.Path, both, "201 SUCCESS 1 SUCCESS 1")
	s.paid(0, 3)
	octets := s.request(0, reportOf(1, countedBy("ONLINE", 7, 1000)), reportOf(1, countedBy("OFFLINE", 7, 1000)))
	s.post(nchf.Path, with(octets, object{"oneTimeEvent": true}), "201 SUCCESS 1000 SUCCESS")
	s.paid(1, 3)
}

// Release 1.5.0 ignores so distant a steady time. A first copy that has none stands in for one that ran there.
func TestAMarkedCopyOfAForgottenEventFromTheLastReleaseIsNotChargedAgain(t *testing.T) {
	if known.Bug(t, "got 201 SUCCESS 1, and not 400") {
		return
	}
	s := newSite(t, "v1", plenty)
	submitted := object{"submissionTime": s.Now().Add(-10 * time.Minute)}
	for id := range 281 {
		s.post(nchf.Path, s.text(object{"chargingId": 1 + id}), "201 SUCCESS 1")
	}
	s.advance(10 * time.Minute)
	marked := s.text(object{"chargingId": 1, "retransmissionIndicator": true, "sMSChargingInformation": submitted})
	s.post(nchf.Path, with(marked, object{"subscriberIdentifier": "msisdn-" + ada}), "400 CHARGING_FAILED")
	s.paid(0, 281)
}
