package history

import "testing"

func TestAJumpMustFitTheAnswers(t *testing.T) {
	for _, c := range []struct {
		name            string
		failed, counted uint32
		wrong           bool
	}{{"a right one", 12, 12, false}, {"none", 12, 0, true}, {"an early one", 10, 10, true}, {"a late one", 51, 51, true},
		{"one that missed a call", 13, 12, true}, {"one that counted a call twice", 12, 13, true}} {
		var ran []execution
		for i := range uint64(c.failed) {
			ran = append(ran, execution{Command: &Command{Method: "settle"}, answer: Answer{Index: 10 + i, Version: 2, Outcome: "failed"}})
		}
		k := checker{History: &History{Versions: []Version{
			{Number: 1, First: 1},
			{Number: 2, First: 10, Settings: Settings{Flaw: "brittle"}, Window: 1000, Allowed: 100, Verdict: "failed", Jump: Jump{"settle", c.counted, c.counted}},
			{Number: 3, First: 10 + uint64(c.failed), Why: "probation"},
		}}}
		if k.probations(ran); len(k.violations) > 0 != c.wrong {
			t.Errorf("%s: %v", c.name, k.violations)
		}
	}
}
