package cluster

import (
	"slices"
	"testing"

	"example.com/rulebook/api/voters"
)

// So one that an operator signs a step behind the voters stops counting too soon, which docs/voters.md lists as a limit.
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
		if got := load("a1").RemovedWithKeys(list, 0); !slices.Equal(got, c.want) {
			t.Errorf("after %s: got %v, want %v", c.step, got, c.want)
		}
	}
}
