package server

import (
	"fmt"
	"strings"
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
)

func TestAChangeNeedsAVoterThatReachesAMajority(t *testing.T) {
	after := voters.List{Members: []voters.Member{{Name: "a1"}, {Name: "a2"}, {Name: "b1"}, {Name: "b2"}, {Name: "c1", Stage: voters.Leaving}}}
	atA, atB := status.Counted{Misses: []string{"b1", "b2"}}, status.Counted{Misses: []string{"a1", "a2"}}
	for want, counted := range map[string]map[string]status.Counted{
		"<nil>":                  {"a1": {}, "a2": {Misses: []string{"b1"}}, "b1": {Misses: []string{"a2"}}},
		"start or remove b1, b2": {"a1": {}, "a2": {}, "c1": {}},
		"mend the network":       {"a1": atA, "a2": atA, "b1": atB, "b2": atB, "c1": {}},
	} {
		if err := checkMajority(after, "c1", counted); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
