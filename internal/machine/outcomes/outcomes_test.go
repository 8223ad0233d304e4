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
		{"a stranger floods beside a gateway", 1000, from(1, 5, declined), flooded(from(1, 5, declined), 99, declined), "", 0},
		{"one of a crowd floods", 1000, from(50, 5, declined), flooded(from(50, 5, declined), 50, declined), "", 0},
		{"one of a crowd floods with failures", 1000, from(50, 0, ok), flooded(from(50, 0, ok), 3, failed), "", 0},
		// These two are the rule's limits.
		{"the main caller floods", 1000, from(1, 0, ok), flooded(from(1, 50, declined), 1, declined), "declined", 161},
		{"one of two gateways has all declined", 1000, from(2, 0, ok), flooded(from(1, 0, ok), 2, declined), "", 0},
	} {
		var recent Recent
		for i := range c.calls {
			recent.Count(c.before(i))
		}
		trial, got, at := recent.Trial(), "", 0
		for i := range 10_000 {
			by, call := c.now(i)
			if got = trial.Count(by, call, Usual); got != "" {
				at = i + 1
				break
			}
		}
		if got != c.want || at != c.at {
			t.Errorf("%s: found %q at call %d, want %q at %d", c.name, got, at, c.want, c.at)
		}
	}
}
