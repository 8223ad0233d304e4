package cluster

import (
	"testing"

	"example.com/rulebook/api/voters"
)

// The links of a member close a moment after the book has its removal.
func TestALearnerGainsNoRightsByItsRemoval(t *testing.T) {
	_, load := initCluster(t)
	f := load("a1").File
	admitted, err := f.FirstVoters().Apply(voters.Change{Step: voters.Admit, Member: voters.Member{Name: "d1", Site: "D", Client: "d1:1", Peer: "d1:2"}})
	check(t, err)
	removed, err := admitted.Apply(voters.Change{Step: voters.Remove, Member: voters.Member{Name: "d1"}})
	check(t, err)
	b := NewBook(f)
	b.Follow(admitted)
	if b.Hear("b1", Word{Voters: &removed}); b.Entitled("d1") {
		t.Error("it is entitled by a voter's list")
	}
	if b.Follow(removed); b.Entitled("d1") {
		t.Error("it is entitled by the replica's own list")
	}
}
