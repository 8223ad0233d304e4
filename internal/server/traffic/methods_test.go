package traffic

import (
	"slices"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
)

func TestOnlyTheLatestVersionsAreCountedByMethod(t *testing.T) {
	var m Meter
	charge := func(version uint32, outcome machine.Outcome) Call {
		return Call{Outcome: outcome, Version: version, Cause: Cause{Method: "charge"}}
	}
	m.Count(time.Unix(1000, 0), charge(1, machine.OK), charge(2, machine.Declined), charge(2, machine.Declined), charge(2, machine.OK),
		charge(5, machine.Failed), charge(1, machine.Declined), Call{Refusal: "overloaded"})

	want := []status.MethodCalls{{Method: "charge", Version: 2, Calls: 3, Declined: 2}, {Method: "charge", Version: 5, Calls: 1, Failed: 1}}
	if got := m.Methods(); !slices.Equal(got, want) {
		t.Errorf("counted %+v, want %+v", got, want)
	}
	twice := m.Since(0)[0]
	twice.Add(&m.Since(0)[0])
	if want := []Declines{{"charge", 2, 4}, {"charge", 1, 2}}; twice.Declined != 6 || !slices.Equal(twice.Declines, want) {
		t.Errorf("two such replicas declined %d calls, %v; want 6, %v", twice.Declined, twice.Declines, want)
	}
}
