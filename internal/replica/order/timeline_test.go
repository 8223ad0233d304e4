package order

import (
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica/loop"
)

// stopped is a host whose clock stands at one time.
type stopped struct {
	loop.Host
	at time.Duration
}

func (s stopped) Elapsed() time.Duration { return s.at }

func TestATimelineDividesAWaitAmongTheStages(t *testing.T) {
	route := &recorder{term: 2}
	in := NewIntake(loop.New(stopped{at: 101}, nil, 0), route, "a1", 1, nil)
	b := Alone(command.Encode(command.Call{}), func(machine.Receipt, error) {})
	b.Timeline = &Timeline{Arrived: 100}
	in.AdmitAll(b)
	in.Forward(103, 0, 2)
	in.Executed(1, Turn{Logged: 104, Began: 105, Ended: 106})

	in.Undone([]uint64{1})
	route.term = 3
	in.Forward(120, 0, 3)
	in.Executed(1, Turn{Logged: 133, Began: 137, Ended: 142})
	if got, want := b.Timeline.Waits(148), [Stages]time.Duration{1, 2, 30, 4, 5, 6}; got != want || len(route.sent) != 2 {
		t.Errorf("the stages took %v, and the parcels %v were sent", got, route.sent)
	}
}

func TestNoStageIsNegative(t *testing.T) {
	timeline := Timeline{Arrived: 100, ended: [Stages]time.Duration{105, 104, 104, 110, 111}}
	if got, want := timeline.Waits(112), [Stages]time.Duration{5, 0, 0, 5, 1, 1}; got != want {
		t.Errorf("the stages took %v", got)
	}
}
