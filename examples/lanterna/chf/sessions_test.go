package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/chf/nchf"
	"example.com/rulebook/examples/lanterna/model"
)

const plenty = 1_000_000_000

func TestEveryVersionChargesEachRequestOnceAtEitherGateway(t *testing.T) {
	for version := 1; version <= model.Latest; version++ {
		if testing.Short() && version > 1 && version < model.Latest { // Compiling them is most of the cost.
			continue
		}
		t.Run(fmt.Sprint("v", version), func(t *testing.T) {
			s := newSite(t, fmt.Sprint("v", version), plenty)
			thrice := func(path string, body object, want string) response {
				first := s.post(path, body, want)
				for _, copied := range []object{body, with(body, marked)} {
					if got := s.post(path, copied, want); got.receipt != first.receipt || got.session != first.session {
						t.Errorf("the copy got %s at %q, and the first %s at %q", got.receipt, got.session, first.receipt, first.session)
					}
				}
				return first
			}
			session := thrice(nchf.Path, s.request(0, octets(0, 1e6)), "201 SUCCESS 1000000").session
			thrice(session+"/update", s.request(1, octets(800_000, 2e6)), "200 SUCCESS 2000000")
			thrice(session+"/release", s.request(2, octets(5000, 0)), "204")
			thrice(nchf.Path, s.referenced("1"), "201 SUCCESS 1")
			unnamed := s.text(nil)
			s.post(nchf.Path, unnamed, "201 SUCCESS 1")
			s.post(nchf.Path, unnamed, "400 CHARGING_FAILED")
			s.post(nchf.Path, with(unnamed, marked), "400 CHARGING_FAILED")
			s.post(session+"/update", s.request(3, octets(1000, 1e6)), "404 CONTEXT_NOT_FOUND")
			if s.paid(805, 2); len(s.account().Reservations) > 0 {
				t.Errorf("%+v is still held", s.account().Reservations)
			}
		})
	}
}

func TestACopyWithALaterTimeIsNeverChargedAgain(t *testing.T) {
	s := newSite(t, "v1", plenty)
	session := s.open()
	update, unnumbered := s.request(1, octets(1000, 1e6)), s.request(0, octets(2000, 0))
	first := s.post(session+"/update", update, "200 SUCCESS 1000000")
	other := s.post(nchf.Path, with(s.request(0), object{"notifyUri": "other"}), "201").session
	s.post(other+"/update", unnumbered, "200 SUCCESS")
	reporting, identified, anonymous := s.request(0, octets(4000, 0)), s.text(object{"chargingId": 9}), s.text(nil)
	s.post(nchf.Path, reporting, "201 SUCCESS")
	s.post(nchf.Path, identified, "201 SUCCESS 1")
	s.post(nchf.Path, anonymous, "201 SUCCESS 1")

	s.advance(7300 * time.Millisecond)
	if got := s.post(session+"/update", s.redated(update), "200 SUCCESS 1000000"); got.receipt != first.receipt {
		t.Errorf("the copy got %s, and the first %s", got.receipt, first.receipt)
	}
	for range 2 {
		s.post(other+"/update", s.redated(unnumbered), "400 CHARGING_FAILED")
		s.post(nchf.Path, s.redated(reporting), "400 CHARGING_FAILED")
		s.post(nchf.Path, s.redated(anonymous), "400 CHARGING_FAILED")
		s.paid(7, 2)
		s.advance(2 * time.Minute)
		s.post(nchf.Path, s.redated(identified), "400 CHARGING_FAILED")
	}
	s.advance(10 * time.Minute)
	s.post(session+"/update", s.redated(update), "200 SUCCESS 1000000") // The session remembers it.
	s.post(nchf.Path, s.redated(identified), "400 CHARGING_FAILED")
	s.paid(7, 2)
}

func TestACopyWhoseFirstWasLostIsCharged(t *testing.T) {
	s := newSite(t, "v1", plenty)
	session := s.post(nchf.Path, with(s.request(0, octets(0, 1e6)), marked), "201 SUCCESS 1000000").session
	s.post(session+"/update", with(s.request(1, octets(1000, 0)), marked), "200 SUCCESS")
	s.post(nchf.Path, with(s.submitted(9), marked), "201 SUCCESS 1")
	s.advance(time.Hour)
	late := s.redated(s.request(2, octets(1000, 1e6)))
	first := s.post(session+"/update", late, "200 SUCCESS 1000000")
	s.advance(time.Minute)
	if got := s.post(session+"/update", s.redated(late), "200 SUCCESS 1000000"); got.receipt != first.receipt {
		t.Errorf("the copy got %s, and the first %s", got.receipt, first.receipt)
	}
	s.post(session+"/release", s.redated(s.request(0, octets(1000, 0))), "204")
	s.paid(3, 1)
}

func TestAnotherRequestUnderAUsedNameIsRefused(t *testing.T) {
	s := newSite(t, "v1", plenty)
	session := s.open()
	s.post(session+"/update", s.request(1, octets(1000, 0)), "200 SUCCESS")
	s.post(session+"/update", s.request(1, octets(2000, 0)), "400 CHARGING_FAILED")
	s.post(session+"/update", with(s.request(1, octets(2000, 0)), marked), "400 CHARGING_FAILED")
	s.post(nchf.Path, s.text(object{"chargingId": 9}), "201 SUCCESS 1")
	s.advance(time.Microsecond)
	s.post(nchf.Path, s.text(object{"chargingId": 9}), "400 CHARGING_FAILED")
	s.advance(10 * time.Minute)
	s.post(session+"/update", s.request(1, octets(1000, 0)), "400 CHARGING_FAILED")
	s.paid(1, 1)
}

func TestEventsWithNoIdentifierAreToldApartByAllThatTheySay(t *testing.T) {
	s := newSite(t, "v1", plenty)
	s.post(nchf.Path, s.text(object{"to": "bob"}), "201 SUCCESS 1")
	s.post(nchf.Path, s.text(object{"to": "eve"}), "201 SUCCESS 1")
	s.advance(time.Microsecond)
	s.post(nchf.Path, s.text(object{"to": "eve"}), "201 SUCCESS 1")
	s.paid(0, 3)
	stamp := fmt.Sprintf(`"invocationTimeStamp":%q,"subscriberIdentifier":"msisdn-%s","oneTimeEvent":true`, s.Now().Format(time.RFC3339), ada)
	s.post(nchf.Path, `{`+stamp+`,"nfConsumerIdentification":{"nFName":"a","nodeFunctionality":"SMSF"}}`, "201 SUCCESS 1")
	s.post(nchf.Path, `{ "nfConsumerIdentification": {"nodeFunctionality": "SMSF", "nFName": "\u0061"}, `+stamp+"}\n", "400 CHARGING_FAILED")
	s.paid(0, 4)
}

func TestAnSMFThatNeverNumbersItsRequestsPaysForEachOnce(t *testing.T) {
	s := newSite(t, "v1", plenty)
	session := s.open()
	var sent []object
	for i := range 80 { // more than the grants that a session may hold, and the numbers that it remembers
		s.advance([]time.Duration{time.Millisecond, 40 * time.Millisecond, 3 * time.Second}[i%3])
		sent = append(sent, s.request(0, octets(1000, 1e6)))
		for _, copied := range []object{sent[i], with(sent[i], marked), sent[i/2]} {
			if got := s.post(session+"/update", copied, "200 SUCCESS 1000000"); got.InvocationSequenceNumber != 0 {
				t.Fatalf("the answer has the number %d", got.InvocationSequenceNumber)
			}
		}
	}
	s.paid(80, 0)

	// Two in one millisecond cannot be numbered apart.
	s.advance(time.Second)
	first := s.Now().Truncate(time.Millisecond)
	s.post(session+"/update", with(s.request(0, octets(1000, 0)), object{"invocationTimeStamp": first}), "200 SUCCESS")
	s.post(session+"/update", with(s.request(0, octets(1000, 0)), object{"invocationTimeStamp": first.Add(time.Microsecond)}), "400 CHARGING_FAILED")

	s.advance(10 * time.Minute)
	s.post(session+"/update", sent[3], "400 CHARGING_FAILED")
	s.advance(60 * 24 * time.Hour)
	s.post(session+"/update", s.request(0, octets(1000, 1e6)), "200 SUCCESS 1000000")
	s.advance(time.Second)
	s.post(session+"/release", s.request(0, octets(1000, 0)), "204")
	s.paid(83, 0)
}

func TestEqualReportsOfOneSecondAreNotTakenForCopies(t *testing.T) {
	s := newSite(t, "v1", plenty)
	report := func(number, container int) object {
		return s.request(number, object{"ratingGroup": 1, "requestedUnit": object{}, "usedUnitContainer": []object{{"localSequenceNumber": container, "totalVolume": 1000}}})
	}
	unnumbered := s.open() + "/update"
	for container := range 10 {
		s.post(unnumbered, report(0, 1+container/2), "200 SUCCESS 1000000")
	}
	s.post(unnumbered, with(report(0, 5), object{"triggers": []object{{"triggerType": "RAT_CHANGE"}}}), "400 CHARGING_FAILED")
	s.paid(5, 0)

	stuck := s.post(nchf.Path, s.request(0), "201").session + "/update"
	s.post(stuck, report(1, 1), "200 SUCCESS 1000000")
	s.post(stuck, report(1, 2), "400 CHARGING_FAILED")
	s.paid(6, 0)
}

func TestUsageThatIsNotChargedIsNoSuccess(t *testing.T) {
	s := newSite(t, "v1", plenty)
	session := s.open()
	seconds := object{"ratingGroup": 2, "usedUnitContainer": []object{{"time": 30}}}
	impossible := with(octets(9e11, 0), object{"ratingGroup": 3})
	const want = "[{/multipleUnitUsage/1 other_unit} {/multipleUnitUsage/2 bad_units}]"
	update := s.post(session+"/update", s.request(1, octets(1000, 0), seconds, impossible), "200 SUCCESS RATING_FAILED RATING_FAILED")
	release := s.post(session+"/release", s.request(2, octets(1000, 0), seconds, impossible), "400 CHARGING_FAILED")
	if fmt.Sprint(update.InvocationResult.Error.Invalid) != want || fmt.Sprint(release.Invalid) != want {
		t.Errorf("the update blamed %v, and the release %v", update.InvocationResult.Error.Invalid, release.Invalid)
	}
	s.paid(2, 0)

	long := append(slices.Repeat([]object{{"ratingGroup": 5}}, 300), octets(9e11, 1e6))
	s.post(s.post(nchf.Path, s.request(0), "201").session+"/update", s.request(1, long...), "200"+strings.Repeat(" SUCCESS", 300)+" RATING_FAILED")
}

func TestContainersAddUp(t *testing.T) {
	s := newSite(t, "v1", plenty)
	s.post(s.open()+"/release", s.request(1,
		object{"ratingGroup": 1, "usedUnitContainer": []object{
			{"totalVolume": 3000, "uplinkVolume": 1000, "downlinkVolume": 2000, "time": 9, "serviceId": 4},
			{"uplinkVolume": 500, "downlinkVolume": 500, "quotaManagementIndicator": "OFFLINE_CHARGING"}, {},
		}},
		object{"ratingGroup": 2, "UsedUnitContainer": []object{{"totalVolume": 5_000_000_000}}},
		object{"ratingGroup": voiceGroup, "usedUnitContainer": []object{{"time": 12, "totalVolume": 1000}}, "requestedUnit": object{"totalVolume": 1}},
	), "204")
	if s.paid(5_000_004, 0); s.account().VoiceUsed != 12 {
		t.Errorf("%d seconds were charged", s.account().VoiceUsed)
	}
}

func TestAnEmptyAccountIsToldToStop(t *testing.T) {
	s := newSite(t, "v1", 975)
	created := s.post(nchf.Path, s.request(0, octets(0, 1e9)), "201 SUCCESS 100000")
	refused := s.post(created.session+"/update", s.request(1, octets(100_000, 1e6)), "200 QUOTA_LIMIT_REACHED")
	if created.MultipleUnitInformation[0].FinalUnitIndication == nil || fmt.Sprint(refused.MultipleUnitInformation[0].Triggers) != "[{QUOTA_EXHAUSTED}]" {
		t.Errorf("the answers were %+v and %+v", created.MultipleUnitInformation, refused.MultipleUnitInformation)
	}
	s.post(nchf.Path, s.request(0, octets(0, 1e6)), "403 QUOTA_LIMIT_REACHED")
	s.post(nchf.Path, s.text(nil), "403 QUOTA_LIMIT_REACHED")
	s.paid(100, 0)
}

func TestEachUPFHasItsOwnQuota(t *testing.T) {
	s := newSite(t, "v1", plenty)
	session := s.open()
	at := func(upf string, used int64) object { return with(octets(used, 1e6), object{"uPFID": upf}) }
	both := s.post(session+"/update", s.request(1, at("a", 1000), at("b", 0)), "200 SUCCESS 1000000 SUCCESS 1000000")
	s.post(session+"/update", s.request(2, at("b", 1000)), "200 SUCCESS 1000000")
	if s.paid(2, 0); len(s.account().Reservations) != 2 || both.MultipleUnitInformation[1].UPFID != "b" {
		t.Errorf("%+v is held, after %+v", s.account().Reservations, both.MultipleUnitInformation)
	}
}

func TestASessionKeepsWhatALaterRequestLeavesOut(t *testing.T) {
	s := newSite(t, "v1", plenty)
	in := func(mcc string) object {
		return object{"pDUSessionChargingInformation": object{
			"userInformation": object{"servedGPSI": "msisdn-" + ada}, "pduSessionInformation": object{"servingCNPlmnId": object{"mcc": mcc, "mnc": "01"}},
		}}
	}
	session := s.post(nchf.Path, with(s.request(0), in("310")), "201").session
	cost := func(number int, more object) int64 {
		before := s.account().Spent
		s.post(session+"/update", with(s.request(number, octets(1e6, 0)), more), "200 SUCCESS")
		return s.account().Spent - before
	}
	bare := object{"pDUSessionChargingInformation": nil, "subscriberIdentifier": nil, "nfConsumerIdentification": object{}}
	if abroad, unsaid, home := cost(1, in("310")), cost(2, bare), cost(3, in("001")); unsaid != abroad || home >= abroad {
		t.Errorf("it cost %d abroad, %d with no country, and %d at home", abroad, unsaid, home)
	}
	s.post(session+"/update", with(s.request(4, octets(1000, 0)), object{"subscriberIdentifier": "imsi-001019999999999"}), "400 MANDATORY_IE_INCORRECT")
}

func TestASubscriberMayHaveOnlyASUPI(t *testing.T) {
	s := newSite(t, "v6", plenty)
	unnamed := object{"pDUSessionChargingInformation": nil}
	s.post(nchf.Path, with(s.request(0, octets(0, 1e6)), unnamed), "404 USER_UNKNOWN")
	s.call("swap_sim", struct{ Account, IMSI string }{ada, adasSIM})
	s.advance(2 * time.Second)
	session := s.post(nchf.Path, with(s.request(0, octets(0, 1e6)), unnamed), "201 SUCCESS 1000000").session
	s.post(session+"/release", s.request(1, octets(1000, 0)), "204")
	s.paid(1, 0)
}

func TestAMessageThatIsReceivedIsNotChargedToItsSender(t *testing.T) {
	s := newSite(t, "v1", plenty)
	fromAda := func(kind string) object {
		return s.text(object{"subscriberIdentifier": "imsi-001019999999999", "sMSChargingInformation": object{"sMMessageType": kind, "originatorInfo": object{"originatorGPSI": "msisdn-" + ada}}})
	}
	s.post(nchf.Path, fromAda("DELIVER"), "404 USER_UNKNOWN")
	s.paid(0, 0)
	s.post(nchf.Path, fromAda("SUBMISSION"), "201 SUCCESS 1")
}

func TestOddAndHugeRequestsChargeNothing(t *testing.T) {
	s := newSite(t, "v1", plenty)
	session := s.open()
	update := session + "/update"
	sound := s.request(1, octets(1000, 0))
	reporting := func(container string) string {
		return fmt.Sprintf(`{"nfConsumerIdentification":{},"invocationTimeStamp":%q,"invocationSequenceNumber":1,"multipleUnitUsage":[{"ratingGroup":1,"usedUnitContainer":%s}]}`, s.Now().Format(time.RFC3339), container)
	}
	for _, body := range []any{
		"", "[]", `"text"`, "{", "{} {}", "\xff\xfe{\x00}\x00", `{"a":"` + "\xff" + `"}`, strings.Repeat(`{"a":`, 100_000),
		reporting(`[{"totalVolume":-5}]`), reporting(`[{"totalVolume":1.5}]`), reporting(`[{"totalVolume":"1000"}]`), reporting(`[{"totalVolume":18446744073709551616}]`),
		reporting(`[{"totalVolume":1000,"totalVolume":0}]`), reporting(`[{"totalVolume":1000,"TotalVolume":0}]`), reporting(`{"totalVolume":1000}`),
		reporting(`[{"totalVolume":1000}],"UsedUnitContainer":[]`), reporting(`[{"totalVolume":1000}`), reporting(`[1000]`),
		with(sound, object{"invocationSequenceNumber": -1}), with(sound, object{"multipleUnitUsage": make([]struct{}, 1001)}),
	} {
		s.post(update, body, "400 INVALID_MSG_FORMAT")
	}
	if got := s.post(update, reporting(`[{},{"time":-1}]`), "400 INVALID_MSG_FORMAT"); got.Invalid[0].Param != "/multipleUnitUsage/0/usedUnitContainer/1/time" {
		t.Errorf("it blamed %+v", got.Invalid)
	}
	for _, change := range []object{{"nfConsumerIdentification": nil}, {"invocationTimeStamp": nil}, {"multipleUnitUsage": []object{{}}}} {
		s.post(update, with(sound, change), "400 MANDATORY_IE_MISSING")
	}
	for _, stamp := range []any{"noon", time.Time{}, s.Now().Add(48 * time.Hour), "2200-01-01T00:00:00Z"} {
		s.post(update, with(sound, object{"invocationTimeStamp": stamp}), "400 MANDATORY_IE_INCORRECT")
	}
	s.post(update, "null", "400 MANDATORY_IE_MISSING")
	s.post(update, with(sound, object{"oneTimeEvent": true}), "400 MANDATORY_IE_INCORRECT")
	s.post(update, with(sound, object{"padding": strings.Repeat("x", 5<<20)}), "413")
	s.post(update, sound, "415", "Content-Type", "text/plain")
	s.post(update, sound, "415", "Content-Encoding", "gzip")
	s.post(nchf.Path+"/nothing/update", sound, "404 CONTEXT_NOT_FOUND")
	s.post(session, sound, "404 RESOURCE_URI_STRUCTURE_NOT_FOUND")
	s.post(nchf.Path, s.text(object{"subscriberIdentifier": "nai-ada@example.net", "sMSChargingInformation": nil}), "404 USER_UNKNOWN")
	s.post(nchf.Path, with(sound, object{"subscriberIdentifier": "msisdn-447700900002"}), "400 MANDATORY_IE_INCORRECT")
	s.post(update, reporting(`[{"totalVolume":18446744073709551615},{"totalVolume":2000}]`), "200 RATING_FAILED")
	s.paid(0, 0)

	var groups []object
	for group := range 1000 {
		groups = append(groups, with(octets(1000, 0), object{"ratingGroup": 100 + group}))
	}
	s.post(update, s.request(2, groups...), "400 CHARGING_FAILED")
	s.paid(0, 0)
	many := object{"ratingGroup": 1, "usedUnitContainer": make([]object, 20_000)}
	for i := range 20_000 {
		many["usedUnitContainer"].([]object)[i] = object{"totalVolume": 1000, "localSequenceNumber": i}
	}
	s.post(update, s.request(3, many), "200 SUCCESS", "Content-Type", "Application/JSON; charset=utf-8")
	s.paid(20_000, 0)
}
