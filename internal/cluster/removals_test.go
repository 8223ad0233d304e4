package cluster

import (
	"slices"
	"strings"
	"testing"

	"example.com/rulebook/api/voters"
)

// So one that an operator signs a step behind the voters stops counting too soon, which is why CheckRemoval refuses it.
func TestARemovalInMidRotationCountsByItsSignersAuthority(t *testing.T) {
	dir, load := initCluster(t)
	var list voters.List
	for _, c := range []struct {
		step    Step
		removes string
		want    []string
	}{{Trust, "x", []string{"x"}}, {Switch, "y", []string{"x", "y"}}, {Retire, "z", []string{"y", "z"}}} {
		_, err := Rotate(dir, c.step)
		check(t, err)
		order, err := load("operator").Sign(voters.Order{Step: voters.Remove, Name: c.removes})
		check(t, err)
		list = list.Ordered(order)
		if got := load("a1").RemovedWithKeys(list, voters.Set{}); !slices.Equal(got, c.want) {
			t.Errorf("after %s: got %v, want %v", c.step, got, c.want)
		}
	}
}

func TestRemovedVotersAreNeverAMajorityOfAnEarlierList(t *testing.T) {
	_, load := initCluster(t)
	operator := load("operator")
	// Each is the first voters, and then those that are added and removed.
	for history, want := range map[string]string{
		"a +b": "", "abc": "", "abc +d -a": "bc", "abcde -a": "", "abcde +f -a +g -b": "cde", "abcdefg -a -b": "", "abc +d +e +f +g -a": "bc", "abc +d +e -e": "",
	} {
		var list voters.List
		changes := strings.Fields(history)
		for _, name := range changes[0] {
			list.Members = append(list.Members, voters.Member{Name: string(name)})
		}
		for _, change := range changes[1:] {
			order := voters.Order{Step: voters.Promote, Name: change[1:]}
			if _, number := list.Find(order.Name); number == 0 {
				list.Members = append(list.Members, voters.Member{Name: order.Name})
			} else {
				order.Step, list.Members[number-1].Stage = voters.Remove, voters.Removed
			}
			order, err := operator.Sign(order)
			check(t, err)
			list = list.Ordered(order)
		}
		if got := strings.Join(operator.Unremovable(list, voters.Set{}), ""); got != want {
			t.Errorf("after %s: got %q, want %q", history, got, want)
		}
	}
	if CheckRemoval(voters.Change{}, nil, nil, []string{"old", "new"}) == nil {
		t.Error("a removal is allowed in the middle of a rotation")
	}
}
