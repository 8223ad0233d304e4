package sdktest

import (
	"errors"
	"fmt"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/rehearsal"
)

// pastBytes is what a replica remembers of the latest calls.
const pastBytes = 8 << 20

// rehearse makes the plan that `rulebook upgrade` would, from the test's records and calls.
func (b *Book) rehearse(activate command.Activate, o options) (*plan.Plan, error) {
	if err := b.checkHeld(); err != nil && !activate.Repair {
		return nil, err
	}
	host := rehearsal.Host{Loader: loader{}, Cores: 4, Workers: 1, Aside: func(work func()) { work() }} // With fewer cores, it would rest.
	p := rehearsal.NewParticipant(b.t.Context(), host, command.ID{})
	defer p.Leave()
	p.Show(b.past.Scene(b.machine, p.Cue()))
	_, since, err := p.Await()
	if err != nil {
		return nil, err
	}
	account, err := p.Run(rehearsal.Request{
		Module: activate.Module, Replaces: activate.Replaces, Repair: activate.Repair, KeepOld: activate.KeepOld,
		Probation: activate.Probation, Rises: activate.Rises, Since: since,
	})
	if refused, ok := errors.AsType[*rehearsal.Refused](err); ok {
		return nil, refusal(refused.Receipt)
	} else if err != nil {
		return nil, err
	}
	account.Commands.Load = 0 // A test's calls have no rate.
	found := plan.Judge([]*plan.Plan{account})
	found.Guard(plan.Safeguards{KeepIfRoom: !o.keepOld && !o.noKeepOld, Discard: o.discard})
	return found, nil
}

// checkHeld refuses what a replica would not even order.
func (b *Book) checkHeld() error {
	contents := b.machine.Contents()
	if timers := b.machine.Catalog().DescribeTimers(&contents, b.now.UnixNano()); timers == nil || !timers.RepairNeeded {
		return nil
	}
	return refusal(machine.Receipt{Reason: protocol.RepairNeeded, Detail: status.TimersHeld})
}

// blocks returns those of a plan, or nil.
func blocks(p *plan.Plan) (err error) {
	for _, block := range p.Blocks {
		err = errors.Join(err, fmt.Errorf("%s: %s", block.Code, block.Message))
	}
	if err == nil {
		return nil
	}
	for _, stuck := range p.Records.StuckExamples {
		err = fmt.Errorf("%w\n%q: %s", err, stuck.Key, stuck.What)
	}
	return fmt.Errorf("%w\nThe rehearsal blocks the upgrade. Correct that, or pass sdktest.Force() to go ahead all the same", err)
}
