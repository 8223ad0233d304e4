package drill

import (
	"testing"

	"example.com/rulebook/internal/proof/drill/report"
)

func TestATimeoutExcusesOnlyAShareOfTheCommands(t *testing.T) {
	for timedOut, want := range map[int]int{0: 0, 10: 0, 11: 1, 1000: 1} {
		d := drill{Options: Options{TimeoutPercent: 1}, timedOut: timedOut}
		d.checkTimeouts(1000)
		if got := d.violations.List(); len(got) != want {
			t.Errorf("%d of 1000 ran out of time, and the violations are %q", timedOut, got)
		}
	}
}

func TestAWindowWithNoAnswerIsTheLeastServed(t *testing.T) {
	served := report.Window{Commands: 100, Answered: 100, LeastServed: 0.99}
	if got := leastServed([]report.Window{served, {Commands: 100}, served}); got != 0 {
		t.Errorf("across an outage, it is %v", got)
	}
	if got := leastServed([]report.Window{served, {}}); got != served.LeastServed {
		t.Errorf("with an idle window, it is %v", got)
	}
}

func TestEveryViolationOfALongRunIsListed(t *testing.T) {
	var d drill
	for i := range 100 {
		d.violations.Addf("alarm", "number %d", i)
	}
	if got := d.violations.List(); len(got) != 100 {
		t.Errorf("it lists %q", got)
	}
}
