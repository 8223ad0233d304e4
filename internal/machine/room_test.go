package machine

import (
	"strings"
	"testing"

	"example.com/rulebook/internal/release"
)

func TestAWriteThatIsDeclinedWhileItCatchesUpStaysWithinTheOverdraft(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs thousands of timers")
	}
	s := &showing{t: t, m: start(t, Genesis{Voters: 1, Level: release.Highest, Module: stepsModule(t, "a11")}, Options{}), lines: map[string][]string{}}
	defer s.m.Close()
	s.run(strings.Fields("open a tick=10 note=swell"))
	s.run(strings.Fields("quota records=100"))
	s.now = 20_000 * second
	s.run(strings.Fields("pay a note=decline"))
	if excess := -s.m.room() - s.m.catalog.Overdraft(0); excess > 0 {
		t.Errorf("the records are %d bytes beyond their overdraft", excess)
	}
}
