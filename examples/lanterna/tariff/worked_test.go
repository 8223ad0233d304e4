package tariff_test

import (
	"slices"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/sdk/sdktest"
)

// These answers were worked out from RULES.md alone, so they bind both the rules and the model.
// In v1 a second of voice costs 1,500 at home at noon, and 12,000 in the zone world.

const undatedCall = -1 << 31 // as the date of a worked request

// A worked step is one request of a session, with the answer that the text requires.
type worked struct {
	after      time.Duration // for which a live session first reports every 150 s
	kind       string
	session    uint64
	number     uint32
	made       int64 // in seconds from the start
	caller     string
	home       bool
	part       uint64
	used, want int64

	declined, refusal string
	charged, units    int64
}

// storedCalls are so many calls of a minute, which arrive whole and are charged.
func storedCalls(first, count uint64, made int64) (steps []worked) {
	for session := first; session < first+count; session++ {
		steps = append(steps,
			worked{kind: "initial", session: session, made: made},
			worked{kind: "termination", session: session, number: 1, made: made + 60, used: 60, charged: 720_000})
	}
	return steps
}

func meanwhile(d time.Duration) []worked { return []worked{{after: d}} }

var workedCases = map[string][]worked{
	"an undated session is given a day and 15 minutes": {
		{kind: "initial", made: undatedCall},
		{kind: "update", number: 1, made: undatedCall, used: 87_301, refusal: "bad_units"},
		{kind: "update", number: 2, made: undatedCall, used: 87_300, charged: 1_047_600_000},
	},
	"a dated session is given its age and 15 minutes": {
		{kind: "initial", made: -100},
		{kind: "update", number: 1, used: 1001, refusal: "bad_units"},
		{kind: "update", number: 2, used: 1000, charged: 12_000_000},
	},
	"a session with a fast clock began when it was opened": {
		{kind: "initial", made: 100},
		{kind: "update", number: 1, made: 100, used: 901, refusal: "bad_units"},
		{kind: "update", number: 2, made: 100, used: 900, charged: 10_800_000},
	},
	"a repeat of an initial request is granted again and pays nothing": {
		{kind: "initial", used: 87_300, want: 10, charged: 1_047_600_000, units: 10},
		{kind: "initial", used: 87_300, want: 10, units: 10},
	},
	"a repeat of an impossible initial request is refused again": {
		{kind: "initial", number: 0},
		{kind: "initial", number: 1, used: 87_301, refusal: "bad_units"},
		{kind: "initial", number: 1, used: 87_301, refusal: "bad_units"},
	},
	"an overtaken report whose grant was partly taken draws on a newer one": {
		{kind: "initial", home: true, part: single(1), want: 10, units: 10},
		{kind: "update", number: 2, home: true, part: single(2), want: 100, units: 100},
		{kind: "update", number: 3, used: 6, charged: 9000},
		{kind: "update", number: 1, part: single(1), used: 10, charged: 15_000},
		{kind: "termination", number: 4, part: single(2), used: 95, charged: 94*1500 + 12_000},
	},
	"an overtaken report whose grant was wholly taken draws on a newer one": {
		{kind: "initial", home: true, part: single(1), want: 10, units: 10},
		{kind: "update", number: 2, home: true, part: single(2), want: 100, units: 100},
		{kind: "update", number: 3, used: 10, charged: 15_000},
		{kind: "update", number: 1, part: single(1), used: 10, charged: 15_000},
	},
	"an overtaken report leaves a newer grant that is not shared": {
		{kind: "initial", home: true, part: single(1), want: 10, units: 10},
		{kind: "update", number: 2, home: true, part: single(2), want: 100, units: 100},
		{kind: "update", number: 1, used: 15, charged: 10*1500 + 5*12_000},
	},
	"a report leaves a shared grant that an earlier request ended": {
		{kind: "initial", home: true, part: single(1), want: 10, units: 10},
		{kind: "update", number: 1, home: true, part: single(2), want: 100, units: 100},
		{kind: "update", number: 3, used: 1, charged: 1500},
		{kind: "update", number: 4, part: single(2)},
		{kind: "update", number: 5, part: single(1), used: 15, charged: 9*1500 + 6*12_000},
		{kind: "update", number: 2, part: single(2), used: 10, charged: 15_000},
	},
	"a stored call is charged once, whether its session is remembered or noted": slices.Concat(
		meanwhile(2*time.Hour), storedCalls(1, 6, 10),
		[]worked{
			{kind: "initial", session: 6, made: 10, declined: "repeated"},
			{kind: "termination", session: 6, number: 1, made: 70, used: 60},
			{kind: "termination", session: 1, number: 1, made: 70, used: 60, declined: "too_late"},
			{after: 2 * time.Hour, kind: "termination", session: 6, number: 1, made: 70, used: 60, declined: "too_late"},
			{kind: "initial", session: 1, made: 10, declined: "too_late"},
			{kind: "termination", session: 1, number: 1, made: 70, used: 60, declined: "too_late"},
			{kind: "termination", session: 2, number: 1, made: 70, used: 60, caller: "other", declined: "too_late"},
		},
		storedCalls(7, 1, 10)),
	"a stray report's note covers only its number": {
		{after: 2 * time.Hour, kind: "update", session: 1, number: 1, made: 40, used: 30, charged: 360_000},
		{after: 2 * time.Hour, kind: "update", session: 1, number: 1, made: 40, used: 30, declined: "too_late"},
		{kind: "update", session: 1, number: 2, made: 70, used: 30, charged: 360_000},
		{kind: "initial", session: 1, made: 10},
		{kind: "update", session: 1, number: 1, made: 40, used: 30, declined: "too_late"},
		{kind: "termination", session: 1, number: 3, made: 100, used: 30, charged: 360_000},
		{after: 2 * time.Hour, kind: "update", session: 1, number: 2, made: 70, used: 30, declined: "too_late"},
	},
	"a stray report with the number 0 is no note of its whole session": {
		{after: 2 * time.Hour, kind: "update", session: 1, made: 40, used: 30, charged: 360_000},
		{kind: "update", session: 1, number: 1<<32 - 1, made: 50, used: 30, charged: 360_000},
		{kind: "update", session: 1, number: 1, made: 70, used: 30, charged: 360_000},
	},
	"a stray report of session 0 is no note of the session with its number": slices.Concat(
		[]worked{{after: 2 * time.Hour, kind: "update", number: 2, made: 40, used: 30, charged: 360_000}},
		storedCalls(2, 1, 10)),
	"the 257th note shuts out the dates of the first": slices.Concat(
		meanwhile(2*time.Hour), storedCalls(1, 4+257, 10),
		[]worked{
			{kind: "initial", session: 500, made: 10, declined: "too_late"},
			{kind: "termination", session: 1, number: 1, made: 70, used: 60, declined: "too_late"},
			{after: 2 * time.Hour, kind: "initial", session: 500, made: 7200, declined: "too_late"},
		},
		storedCalls(501, 1, 7201)),
	"the notes of a fast clock shut out dates that were still to come": slices.Concat(
		meanwhile(2*time.Hour), storedCalls(1, 4+257, 20_000),
		[]worked{{after: 8 * time.Hour, kind: "initial", session: 500, made: 10_000, declined: "too_late"}},
		storedCalls(501, 1, 20_061)),
	"a note that is a day old leaves its date behind": slices.Concat(
		meanwhile(2*time.Hour), storedCalls(1, 5, 10),
		meanwhile(day-150*time.Second), storedCalls(6, 2, 10),
		meanwhile(150*time.Second), storedCalls(8, 1, 10),
		[]worked{
			{kind: "termination", session: 1, number: 1, made: 70, used: 60, declined: "too_late"},
			{kind: "initial", session: 9, made: 7200, declined: "too_late"},
		},
		storedCalls(10, 1, 7201)),
}

// A witness is the rules or the model.
type witness func(now time.Time, caller string, args model.Args) model.Answer

func witnesses(t *testing.T) map[string]witness {
	version := model.Version{Number: 1}
	book, ledger := sdktest.Start(t, "../v1"), model.New().StartOn(version)
	return map[string]witness{
		"rules": func(now time.Time, caller string, args model.Args) model.Answer {
			book.Advance(now.Sub(book.Now()))
			return answerOf(book.CallAs(caller, args.Method(), args), args, version)
		},
		"model": func(now time.Time, caller string, args model.Args) model.Answer {
			ledger.Caller = caller
			return ledger.Apply(now, args)
		},
	}
}

func TestTheRulesAndTheModelGiveTheAnswersOfTheText(t *testing.T) {
	for name, steps := range workedCases {
		t.Run(name, func(t *testing.T) {
			for who, call := range witnesses(t) {
				t.Run(who, func(t *testing.T) { requireWorked(t, call, steps) })
			}
		})
	}
}

func requireWorked(t *testing.T, call witness, steps []worked) {
	now, balance := sdktest.Epoch, int64(1e10)
	call(now, "network", &model.OpenArgs{Account: "ada"})
	call(now, "network", &model.TopupArgs{Account: "ada", Amount: balance})
	live := model.CreditControlArgs{Account: "ada", Kind: "initial", Session: 1e9, Made: start, Kept: 300}
	call(now, "network", &live)
	for i, s := range steps {
		for range s.after / (150 * time.Second) {
			now = now.Add(150 * time.Second)
			live.Kind, live.Number, live.Made = "update", live.Number+1, now.Unix()
			if got := call(now, "network", &live); got.Outcome != model.OK {
				t.Fatalf("before step %d, the live session got %v", i, got)
			}
		}
		if s.kind == "" {
			continue
		}
		balance -= s.charged
		if got, want := call(now, "network"+s.caller, s.args()), s.answer(balance); !got.Equal(want) {
			t.Fatalf("step %d, %+v, got\n%v, and the text says\n%v", i, s, got, want)
		}
	}
}

func (s worked) args() *model.CreditControlArgs {
	args := &model.CreditControlArgs{
		Account: "ada", Kind: s.kind, Session: s.session, Number: s.number, Zone: "world", Made: start + s.made, Kept: 300,
		Services: []model.ServiceUse{{Group: 1, Part: s.part, Service: "voice", Used: s.used, Want: s.want}},
	}
	if s.home {
		args.Zone = "home"
	}
	if s.made == undatedCall {
		args.Made = 0
	}
	return args
}

func (s worked) answer(balance int64) model.Answer {
	if s.declined != "" {
		return model.Answer{Outcome: model.Declined, Reason: s.declined, Reply: &model.CreditControlReply{Balance: balance}}
	}
	grants := []model.Grant{{Units: s.units, Refusal: s.refusal}}
	return model.Answer{Outcome: model.OK, Reply: &model.CreditControlReply{Grants: grants, ValidFor: 150, Charged: s.charged, Balance: balance}}
}
