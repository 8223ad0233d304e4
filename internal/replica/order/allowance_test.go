package order

import (
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
)

func TestEachWayHasAnAllowanceOfBootsThatRefills(t *testing.T) {
	a := allowances{}
	for _, step := range []struct {
		at      time.Duration
		learner int
		stamps  []string
		want    int
	}{
		{0, 0, []string{"top", "middle", "thief"}, 256},
		{0, 0, []string{"top", "middle", "thief", "invented"}, 0},
		{0, 0, []string{"top", "middle"}, 1024 - 256},
		{0, 0, []string{"top", "other", "thief", "a", "b"}, 64},
		{0, 0, []string{"top"}, 2048 - 1024 - 64},
		{0, 8, nil, 2048},
		{0, 8, []string{"invented"}, 0},
		{0, 9, []string{"top"}, 1024},
		{time.Minute, 0, []string{"top", "middle", "thief"}, 4},
	} {
		var command []byte
		for _, name := range step.stamps {
			command = machine.AppendStamp(command, name)
		}
		ways, taken := waysOf(step.learner, append(command, byte(machine.Ping))), 0
		for taken < mostBoots && a.spend(ways, step.at) {
			taken++
		}
		if taken != step.want {
			t.Errorf("%+v: %d boots were taken", step, taken)
		}
	}
}
