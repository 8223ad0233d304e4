package voters

import (
	"fmt"
	"testing"

	"example.com/rulebook/internal/proof/known"
)

func TestAVoterCanBeMovedAnyNumberOfTimes(t *testing.T) {
	if known.Bug(t, "a cluster can have 63 voters in its life") {
		return
	}
	l := listOf("a0")
	for i := range 100 {
		old, heir := member(fmt.Sprint("a", i)), member(fmt.Sprint("a", i+1))
		for _, c := range []Change{{Step: Admit, Member: heir}, {Step: Promote, Member: heir}, {Step: Remove, Member: old}} {
			var err error
			if l, err = l.Apply(c); err != nil {
				t.Fatalf("move %d: %v", i+1, err)
			}
			if _, unsettled := l.Unsettled(); unsettled != 0 {
				l = l.Settled()
			}
		}
	}
}
