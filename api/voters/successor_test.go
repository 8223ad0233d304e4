package voters

import "testing"

func TestAVoterIsNotRemovedForASuccessorThatWasGivenUp(t *testing.T) {
	for stage, removes := range map[Stage]bool{Learner: true, Voter: true, Removed: false} {
		l := List{Members: []Member{{Name: "a1"}, {Name: "b1"}, {Name: "a2", Stage: stage}}}
		if _, err := l.Apply(Change{Step: Remove, Member: l.Members[0], Force: true, Successor: "a2"}); (err == nil) != removes {
			t.Errorf("with a successor that is %v, it got %v", stage, err)
		}
	}
}
