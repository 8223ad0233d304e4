package cli

import (
	"strings"
	"testing"

	"example.com/rulebook/client"
)

func TestTheListOfTimersSaysThatSomeAreHeld(t *testing.T) {
	for _, held := range []bool{false, true} {
		var shown strings.Builder
		if showTimers(&shown, &client.Timers{RepairNeeded: held}); strings.Contains(shown.String(), "--repair") != held {
			t.Errorf("held: %v, and it shows %s", held, &shown)
		}
	}
}
