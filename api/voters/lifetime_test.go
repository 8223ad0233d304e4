package voters

import (
	"fmt"
	"strings"
	"testing"
)

func TestTheLastMovesAreWarnedOfAndTheNextIsRefused(t *testing.T) {
	l := listOf("a0")
	for i := range Most - 1 {
		left := Most - 1 - i
		if warning := l.RoomWarning(); strings.Contains(warning, fmt.Sprintf("room for %d more", left)) != (left <= 14) {
			t.Errorf("with room for %d, the warning is %q", left, warning)
		}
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
	after, err := l.Apply(Change{Step: Admit, Member: member("a255")})
	if err == nil || !strings.Contains(err.Error(), "a cluster can have 255 voters in its life") {
		t.Errorf("one more admission: %v", err)
	}
	if voting := after.Voting(); after.Revision != l.Revision || len(voting) != 1 || voting[0].Name != "a254" {
		t.Errorf("the refusal leaves %+v", after)
	}
}

func TestAVoterCanBeMovedAnyNumberOfTimes(t *testing.T) {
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
