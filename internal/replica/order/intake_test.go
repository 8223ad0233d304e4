package order

import (
	"errors"
	"slices"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica/loop"
)

// bench is an intake whose parcels go nowhere.
type bench struct {
	*Intake
	route *recorder
	ended []string // the names, and any refusal's code
}

func newBench() *bench {
	b := &bench{route: &recorder{term: 2}}
	b.Intake = NewIntake(loop.New(stopped{}, nil, 0), b.route, "a1", 1, nil)
	return b
}

// call admits one, and forwards what it can.
func (b *bench) call(name string, bytes int) {
	b.Admit((&command.Command{By: name, Body: command.Call{Method: "m", Args: make([]byte, bytes)}}).Append(nil), func(_ machine.Receipt, err error) {
		if unserved, ok := errors.AsType[*Unserved](err); ok && !unserved.Unknown {
			name += " " + unserved.Code
		}
		b.ended = append(b.ended, name)
	})
	b.Forward(0, 0, 2)
}

// wait returns the parcels that are sent meanwhile.
func (b *bench) wait(ticks int) []uint64 {
	b.route.sent = nil
	for range ticks {
		b.loop.Tick()
		b.Tick(false)
		b.Forward(0, 0, 2)
	}
	return b.route.sent
}

func (b *bench) answer(number uint64) {
	b.Executed(number, Turn{})
	b.Answer(number, slices.Repeat([]machine.Receipt{{Index: 1}}, b.find(number).count), nil)
	b.Forward(0, 0, 2)
}

func TestParcelsAreSentAgainOnlyOnceAProbeShowsTheirLoss(t *testing.T) {
	b := newBench()
	for range 5 {
		b.call("shop", 0)
	}
	for i, ticks := range []int{31, 61, 121, 121} {
		if early, sent := b.wait(ticks-1), b.wait(1); early != nil || !slices.Equal(sent, []uint64{1, 5}) {
			t.Fatalf("try %d sent %v early, and then %v", i, early, sent)
		}
	}
	b.answer(1)
	if sent := b.wait(20); sent != nil {
		t.Errorf("it sent %v, which may wait at the leader", sent)
	}
	b.answer(5)
	if sent := b.wait(30); !slices.Equal(sent, []uint64{2, 3, 4}) {
		t.Errorf("it sent %v, once the newest had overtaken the others", sent)
	}
}

func TestNamesTakeTurnsWithTheirBulkAndSmallCallsPass(t *testing.T) {
	b := newBench()
	for range 40 {
		b.call("bulk", 50_000)
	}
	b.call("bulk", 0)
	sent := len(b.route.sent)
	if b.call("shop", 0); sent > 3 || len(b.route.sent) != sent+1 {
		t.Fatalf("%d parcels left at once, and %d with another name's small call", sent, len(b.route.sent))
	}
	b.call("other", 1000)
	for number := uint64(1); !b.Idle(); number++ {
		b.answer(number)
	}
	if at := slices.Index(b.ended, "other"); at > sent+2 || len(b.ended) != 43 || b.Waiting() != 0 || b.hold.out != 0 {
		t.Errorf("they were answered in the order %v, and %d still wait", b.ended, b.Waiting())
	}
}

func TestWhatIsHeldLimitsTheClientsAndIsRefusedInTheEnd(t *testing.T) {
	b := newBench()
	for range 4 {
		b.call("bulk", 50_000)
	}
	if b.wait(shortTicks); b.BulkLimit() != 0 {
		t.Error("a short hold limits the clients")
	}
	if b.wait(1); b.BulkLimit() == 0 {
		t.Error("a long one does not")
	}
	b.wait(longestHoldTicks + easedTicks)
	if refused := "bulk " + protocol.Overloaded; !slices.Equal(b.ended, []string{refused, refused}) || b.BulkLimit() != 0 {
		t.Errorf("it ended %q, and the limit is %d", b.ended, b.BulkLimit())
	}
	b.call("late", 50_000)
	if b.FailAll(Refusal("a1", protocol.Stopping, "is stopping")); b.ended[len(b.ended)-1] != "late "+protocol.Stopping || !b.Idle() || b.Waiting() != 0 {
		t.Errorf("as it stopped, it had ended %q", b.ended)
	}
}

func TestAParcelClosesAtSoManyCommands(t *testing.T) {
	b := newBench()
	b.SetTogether(3)
	for range 7 {
		b.Admit(command.Encode(command.Call{}), func(machine.Receipt, error) {})
	}
	if b.Forward(0, 0, 2); len(b.route.sent) != 3 {
		t.Errorf("seven commands took the parcels %v", b.route.sent)
	}
}
