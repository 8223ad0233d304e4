package server

import (
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/lifecycle"
)

type loneStatus struct{ Backend }

func (loneStatus) Status() status.Status { return status.Status{Name: "a1"} }

// A client then waits for that voter, as for any that has yet to compile.
func TestAWithdrawnVoteIsShownAsNone(t *testing.T) {
	s := &Server{backend: loneStatus{}}
	votes := s.stagedOf(new(lifecycle.Catalog), &lifecycle.Staged{Votes: []lifecycle.Vote{lifecycle.Withdrawn}}).Votes
	if len(votes) != 1 || votes[0].Ready || votes[0].Incapable || votes[0].Refusal != "" {
		t.Errorf("got %v", votes)
	}
}
