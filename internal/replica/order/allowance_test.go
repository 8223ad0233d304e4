package order

import (
	"fmt"
	"testing"
	"time"

	"example.com/rulebook/internal/machine/command"
)

func TestEachWayHasAnAllowanceOfBootsThatRefills(t *testing.T) {
	a := allowances{}
	for _, step := range []struct {
		at      time.Duration
		learner int
		stamps  []string
		want    int
	}{
		{0, 0, []string{"top", "middle", "thief"}, 2048},
		{0, 0, []string{"top", "middle", "thief", "invented"}, 0},
		{0, 0, []string{"top", "middle"}, 3072 - 2048},
		{0, 0, []string{"top"}, 4096 - 3072},
		{0, 0, []string{"second", "middle", "thief", "a", "b"}, 1024},
		{0, 0, []string{"second"}, 4096 - 1024},
		{0, 8, nil, 4096},
		{0, 8, []string{"invented"}, 0},
		{0, 9, []string{"top"}, 3072},
		{time.Minute, 0, []string{"top", "middle", "thief"}, 11},
	} {
		var cmd []byte
		for _, name := range step.stamps {
			cmd = command.AppendStamp(cmd, name)
		}
		ways, taken := waysOf(step.learner, append(cmd, byte(command.KindPing))), 0
		for taken < mostBoots && a.spend(ways, step.at) {
			taken++
		}
		if taken != step.want {
			t.Errorf("%+v: %d boots were taken", step, taken)
		}
	}
}

// When a voter is lost, whole branches hang for some seconds far down the tree, just as all boots are new to the next leader.
func TestAThousandObserversMayComeByAnyOneWay(t *testing.T) {
	var cmd []byte
	for depth := range 8 {
		cmd = command.AppendStamp(cmd, fmt.Sprint("observer ", depth))
		a, ways := allowances{}, waysOf(0, cmd)
		for boot := range 1000 {
			if !a.spend(ways, 0) {
				t.Fatalf("only %d boots were taken at depth %d", boot, depth)
			}
		}
	}
}

func TestAnObserverMayRestartEvery15SecondsForEver(t *testing.T) {
	var cmd []byte
	for _, name := range []string{"top", "upper", "lower", "restarting"} {
		cmd = command.AppendStamp(cmd, name)
	}
	a, ways := allowances{}, waysOf(0, cmd)
	for boot := range mostBoots {
		if !a.spend(ways, time.Duration(boot)*15*time.Second) {
			t.Fatalf("only %d boots were taken", boot)
		}
	}
}
