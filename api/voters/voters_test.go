package voters

import (
	"fmt"
	"strings"
	"testing"
)

func member(name string) Member {
	return Member{Name: name, Site: strings.ToUpper(name[:1]), Client: name + ":1", Peer: name + ":2"}
}

func listOf(names string) (l List) {
	for name := range strings.FieldsSeq(names) {
		l.Members = append(l.Members, member(name))
	}
	return l
}

// Each case's steps are applied in order, and all but the last must succeed. A name begins with its site.
func TestWhichChangesAreRefused(t *testing.T) {
	for _, c := range []struct{ voters, steps, refusal string }{
		{"a1 b1 c1", "admit a2, promote a2", "would then stop if site A were lost"},
		{"a1 b1 c1", "admit a2, force-promote a2, settle, admit b2, promote b2", ""},
		{"a1 a2 a3 b1 b2 c1 c2", "admit a4, promote a4", "site A"},
		{"a1 a2 a3 b1 b2 c1 c2", "admit a4, remove a1, settle, promote a4", ""},
		{"a1 a2 a3 b1 b2 c1 c2", "remove b1", "site A"},
		{"a1 a2 a3 b1 b2 c1 c2", "admit b3, promote b3, settle, remove b1", ""},
		{"a1 a2 a3", "remove a1, remove a2", "a1 is still leaving"},
		{"a1 a2 a3", "admit a4, promote a4, remove a4", ""},
		{"a1 a2 a3", "admit a4, remove a1, remove a4", ""},
		{"a1", "remove a1", "the last voter"},
		{"a1 a2", "remove a2, settle, admit a2", "never used again"},
		{"a1 a2", "remove a2, settle, promote a2", "never used again"},
		{"a1 a2", "admit A2", "the name a2 is taken"},
		{"a1 a2", "promote a3", "no voter or learner named a3"},
		{"a1 a2", "demote a2", "no step"},
	} {
		l, err := listOf(c.voters), error(nil)
		for step := range strings.SplitSeq(c.steps, ", ") {
			verb, name, _ := strings.Cut(step, " ")
			verb, force := strings.CutPrefix(verb, "force-")
			if err != nil {
				t.Fatalf("%s: before %q: %v", c.steps, step, err)
			} else if verb == "settle" {
				l = l.Settled()
			} else {
				l, err = l.Apply(Change{Step: Step(verb), Member: member(name), Force: force})
			}
		}
		if (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("%s from %s: got %v, want %q", c.steps, c.voters, err, c.refusal)
		}
	}
}

func TestAChangeCanBeSentAgain(t *testing.T) {
	l := listOf("a1 a2 a3")
	var made []Change
	for _, c := range []Change{{Step: Admit, Member: member("a4")}, {Step: Promote, Member: member("a4")}, {Step: Remove, Member: member("a1")}} {
		l, _ = l.Apply(c)
		made = append(made, c)
		for range 2 { // before and after it is settled
			for _, earlier := range made {
				if again, err := l.Apply(earlier); err != nil || again.Changes != l.Changes {
					t.Errorf("%v changed %v to %v, %v", earlier, l, again, err)
				}
			}
			if _, unsettled := l.Unsettled(); unsettled != 0 {
				l = l.Settled()
			}
		}
	}
}

func TestOnlyARemovedVoterGivesUpItsPorts(t *testing.T) {
	heir := member("a2")
	heir.Name = "a3"
	l := listOf("a1 a2")
	if _, err := l.Apply(Change{Step: Admit, Member: heir}); err == nil {
		t.Error("two members share their ports")
	}
	l, _ = l.Apply(Change{Step: Remove, Member: member("a2")})
	if _, err := l.Settled().Apply(Change{Step: Admit, Member: heir}); err != nil {
		t.Error(err)
	}
}
