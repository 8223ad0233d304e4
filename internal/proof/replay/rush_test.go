package replay

import (
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/release"
)

// A carrier is a machine with Lanterna's real rules.
type carrier struct {
	*machine.Machine
	t *testing.T
}

func (c carrier) apply(now int64, cmd command.Command) {
	check(c.t, c.Apply(now, [][]byte{cmd.Append(nil)}, func(_ int, r *machine.Receipt) {
		if r.Outcome > machine.Declined {
			c.t.Fatalf("%+v", *r)
		}
	}))
	c.Settle(c.Index())
}

func (c carrier) call(now int64, args model.Args) {
	m := method(c.Catalog().Active().Description, args.Method())
	c.apply(now, command.Command{By: "gateway", Body: command.Call{Method: m.Name, Args: must(m.Args.Marshal(nil, args))(c.t)}})
}

// rushes upgrades from v1 to v2 again and again, and counts the verdicts. For the length of each probation
// the calls go to other accounts, of which some share began nearly empty.
func rushes(t *testing.T, f workload.File, calls int, empty float64) map[protocol.Verdict]int {
	f.Accounts = min(f.Accounts, calls) / 1000 * 1000
	rush := f
	rush.LowBalanceShare = empty
	usual, poor := f.Population(), rush.Population()
	elsewhere := func(op workload.Op) model.Args {
		op.Account += usual.Accounts
		return poor.Args(op)
	}
	genesis := machine.Genesis{Seed: 1, Voters: voters, Level: release.Highest, Time: launch, Module: module(t, "v1")}
	c := carrier{must(machine.New(genesis, machine.Options{Loader: compiler}))(t), t}
	defer c.Close()
	for op := range usual.Provision() {
		c.call(launch, usual.Args(op))
		c.call(launch, elsewhere(op))
	}
	verdicts, calm := map[protocol.Verdict]int{}, 0
	for cmd := range f.Commands() {
		switch now, active := launch+int64(cmd.Due), c.Catalog().Active(); {
		case active.Probation.Verdict == protocol.ProbationRunning:
			c.call(now, elsewhere(cmd.Op))
		case active.Probation.Verdict == protocol.ProbationPassed:
			c.apply(now, command.Command{Body: command.Rollback{Replaces: active.Number}})
		case calm < 5000:
			calm++
			c.call(now, usual.Args(cmd.Op))
		default:
			calm = 0
			activate := command.Activate{Replaces: active.Number, Probation: protocol.UsualTerms, Rises: outcomes.UsualRises(protocol.UsualTerms, "")}
			for _, step := range upgradeOnTerms(module(t, "v2"), activate) {
				c.apply(now, step)
			}
		}
		if calls--; calls == 0 {
			break
		}
	}
	for _, v := range c.Catalog().Versions {
		verdicts[v.Probation.Verdict]++
	}
	return verdicts
}

func TestARushOfEmptyAccountsRollsNothingBack(t *testing.T) {
	files, calls := probationWorkloads(t)
	if testing.Short() {
		calls = 16_000
	}
	for _, f := range files {
		for _, empty := range []float64{0.5, 1} {
			verdicts := rushes(t, *f, calls, empty)
			passed, failed := verdicts[protocol.ProbationPassed], verdicts[protocol.ProbationFailed]
			if t.Logf("%s rush-%v: %d of %d", f.Name, empty, failed, passed+failed); failed > 0 || passed == 0 && len(files) == 1 {
				t.Errorf("in %s, with a share of %v empty, %d upgrades passed and %d were rolled back", f.Name, empty, passed, failed)
			}
		}
	}
}
