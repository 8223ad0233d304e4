package server

import (
	"context"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/replica/govern"
	"example.com/rulebook/internal/server/fair"
)

func TestAnUpgradeWaitsForTimersThatHoldTooManyModules(t *testing.T) {
	for modules, refused := range map[int]bool{1: false, 4: false, 5: true} {
		if refusal := checkModules(&status.Timers{Modules: modules}, 4<<30); (refusal != nil) != refused {
			t.Errorf("with %d modules and 4 GiB, got %v", modules, refusal)
		}
	}
}

// behind is a replica that knows only version 1, which has no timers, until it has ordered a command.
// It then finds version 2, whose timers await a repair.
type behind struct {
	Backend
	caughtUp bool
}

func (b *behind) Submit(_ []byte, done func(machine.Receipt, error)) {
	b.caughtUp = true
	done(machine.Receipt{Outcome: machine.OK}, nil)
}

func (b *behind) Catalog() *lifecycle.Catalog {
	if !b.caughtUp {
		return &lifecycle.Catalog{Versions: []lifecycle.Version{{Number: 1}}, Registry: new(lifecycle.Registry)}
	}
	return &lifecycle.Catalog{Versions: []lifecycle.Version{{Number: 1}, {Number: 2}}, Registry: &lifecycle.Registry{Timers: make([]lifecycle.Timer, 1)}}
}

func (b *behind) Status() status.Status {
	var own status.Status
	own.Timers = &status.Timers{RepairNeeded: b.caughtUp}
	return own
}

func TestAStaleCatalogLetsNoCommandPassUnchecked(t *testing.T) {
	for _, body := range []command.Body{
		command.Activate{Replaces: 2},
		command.Job{Replaces: 2},
		command.Job{JobID: "a retry, which names no version"},
		command.DropTable{Name: "record@1"},
	} {
		s := &Server{backend: new(behind), advice: new(govern.Advice), stopping: t.Context()}
		operator := &conn{member: cluster.Member{Role: cluster.Operator}}
		operator.singles.line = fair.New(s.advice).Connection("operator", "")
		ctx := context.WithValue(t.Context(), connKey{}, operator)
		if refusal := s.checkHarm(ctx, body); refusal.GetCode() != protocol.RepairNeeded {
			t.Errorf("a command %#v got %v", body, refusal)
		}
	}
}
