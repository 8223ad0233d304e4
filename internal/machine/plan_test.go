package machine

import (
	"slices"
	"testing"

	"example.com/rulebook/internal/machine/command"
)

// One conflict teaches the machine that a transfer's second argument is a key. From then on, transfers join groups.
func TestGroupsFollowEveryKeyOfATransfer(t *testing.T) {
	m := start(t, Genesis{Voters: 1, Module: variant(t, "whole")}, Options{Workers: 2, Grain: 1, Patience: -1})
	defer m.Close()
	var commands [][]byte
	for _, c := range []command.Command{
		call(t, m, "add", `{"key": "a", "amount": 5}`),
		call(t, m, "add", `{"key": "b", "amount": 5}`),
		call(t, m, "add", `{"key": "c", "amount": 5}`),
		{Body: command.Ping{}},
		call(t, m, "move", `{"from": "c", "to": "a", "amount": 1}`),
		call(t, m, "get", `{"key": "a"}`),
	} {
		commands = append(commands, c.Append(nil))
	}
	for _, want := range []struct{ groups, queue []int32 }{
		{[]int32{0, 1, 2, 3, 2, 0}, []int32{0, 5, 1, 2, 4, 3}},
		{[]int32{0, 1, 0, 3, 0, 0}, []int32{0, 2, 4, 5, 1, 3}},
	} {
		if err := m.Apply(0, commands, nil); err != nil {
			t.Fatal(err)
		}
		if p := &m.block.plan; !slices.Equal(p.groups, want.groups) || !slices.Equal(p.queue, want.queue) {
			t.Errorf("the groups are %v and the queue is %v; want %v", p.groups, p.queue, want)
		}
	}
}
