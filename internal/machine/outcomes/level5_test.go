package outcomes

import (
	"testing"

	"example.com/rulebook/api/protocol"
)

var (
	ok       = protocol.Outcomes{Calls: 1}
	declined = protocol.Outcomes{Calls: 1, Declined: 1}
	failed   = protocol.Outcomes{Calls: 1, Failed: 1}
)

// A stream says who sends each call, and how it ends.
type stream func(i int) (Caller, protocol.Outcomes)

// from is some callers by turns, of whose calls so many in a hundred end badly.
func from(callers, percent int, bad protocol.Outcomes) stream {
	return func(i int) (Caller, protocol.Outcomes) {
		if (i+1)*percent/100 > i*percent/100 {
			return Caller(1 + i%callers), bad
		}
		return Caller(1 + i%callers), ok
	}
}

// flooded adds nine bad calls of one caller to each call of a stream.
func flooded(s stream, by Caller, bad protocol.Outcomes) stream {
	return func(i int) (Caller, protocol.Outcomes) {
		if i%10 == 9 {
			return s(i / 10)
		}
		return by, bad
	}
}

// firstJump returns what a trial finds in 10,000 calls, and at which.
func firstJump(callsBefore int, before, now stream, ask func() Opinion) (outcome string, at int) {
	var recent Recent
	for i := range callsBefore {
		recent.Count(before(i))
	}
	trial := recent.Trial()
	for i := range 10_000 {
		by, call := now(i)
		if outcome = trial.Count(by, call, Usual, ask); outcome != "" {
			return outcome, i + 1
		}
	}
	return "", 0
}

// The previous rules cannot run here, so the shares alone decide.
func TestWhatIsAJump(t *testing.T) {
	for _, c := range []struct {
		name        string
		calls       int // under the version before
		before, now stream
		want        string
		at          int
	}{
		{"a gateway has all declined", 200_000, from(1, 0, ok), from(1, 100, declined), "declined", 81},
		{"two gateways have", 1000, from(2, 0, ok), from(2, 100, declined), "declined", 81},
		{"a crowd has", 1000, from(800, 0, ok), from(800, 100, declined), "declined", 81},
		{"one call in a hundred fails", 10_000, from(1, 0, ok), from(1, 1, failed), "failed", 1300},
		{"as many failed before", 10_000, from(1, 1, failed), from(1, 1, failed), "", 0},
		{"all were declined before", 1000, from(1, 100, declined), from(1, 100, declined), "", 0},
		{"most accounts run empty", 1000, from(1, 5, declined), from(1, 70, declined), "", 0},
		{"too few calls came before", 99, from(1, 0, ok), from(1, 100, declined), "", 0},
		{"half fail, after few calls", 50, from(1, 0, ok), from(1, 50, failed), "failed", 28},
		{"a stranger floods beside a gateway", 1000, from(1, 5, declined), flooded(from(1, 5, declined), 99, declined), "", 0},
		{"one of a crowd floods", 1000, from(50, 5, declined), flooded(from(50, 5, declined), 50, declined), "", 0},
		{"one of a crowd floods with failures", 1000, from(50, 0, ok), flooded(from(50, 0, ok), 3, failed), "", 0},
		// These two are the rule's limits.
		{"the main caller floods", 1000, from(1, 0, ok), flooded(from(1, 50, declined), 1, declined), "declined", 161},
		{"one of two gateways has all declined", 1000, from(2, 0, ok), flooded(from(1, 0, ok), 2, declined), "", 0},
	} {
		got, at := firstJump(c.calls, c.before, c.now, func() Opinion { return CannotRun })
		if got != c.want || at != c.at {
			t.Errorf("%s: found %q at call %d, want %q at %d", c.name, got, at, c.want, c.at)
		}
	}
}

func TestASecondOpinionTellsTheRulesFromTheCalls(t *testing.T) {
	for _, c := range []struct {
		name        string
		calls       int // under the version before
		before, now stream
		accepted    int // of a hundred declined calls, by the previous rules
		at, asked   int
	}{
		{"all are declined", 1000, from(1, 0, ok), from(1, 100, declined), 100, 81, 64},
		{"all are, after one call", 1, from(1, 0, ok), from(1, 100, declined), 100, 81, 64},
		{"half are, where 5% were", 1000, from(1, 5, declined), from(1, 50, declined), 90, 188, 64},
		{"all are, where most were", 1000, from(1, 70, declined), from(1, 100, declined), 30, 121, 64},
		{"every account runs empty, or the main caller floods", 1000, from(1, 5, declined), from(1, 100, declined), 0, 0, 448},
		{"half run empty, as a price rises", 1000, from(1, 5, declined), from(1, 50, declined), 30, 0, 384},
		{"a stranger sends what only the new rules decline", 1000, from(1, 5, declined), flooded(from(1, 5, declined), 99, declined), 100, 0, 0},
		// These are the rule's limits.
		{"a quarter are, where 5% were", 1000, from(1, 5, declined), from(1, 25, declined), 80, 0, 0},
		{"all are, after no call", 0, from(1, 0, ok), from(1, 100, declined), 100, 0, 0},
		{"the main caller sends what only the new rules decline", 1000, from(1, 0, ok), flooded(from(1, 0, ok), 1, declined), 100, 89, 64},
	} {
		asked := 0
		_, at := firstJump(c.calls, c.before, c.now, func() Opinion {
			asked++
			if _, call := from(1, c.accepted, declined)(asked); call == declined {
				return WouldAccept
			}
			return WouldNotAccept
		})
		if at != c.at || asked != c.asked {
			t.Errorf("%s: a jump at call %d after %d opinions, want %d after %d", c.name, at, asked, c.at, c.asked)
		}
	}
}
