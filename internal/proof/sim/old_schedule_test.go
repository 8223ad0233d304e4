package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/release"
)

// That would take two migrations at once. See journal/bugs/old-schedule-stops-the-cluster.md.
func TestALayoutThatLevel2ScheduledBehindAMigrationComesOnTime(t *testing.T) {
	if known.Bug(t, "takes no call, since") {
		return
	}
	open := (&world{rules: rules(t)}).newCall("open", args{Amount: accounts}).Command
	stored := slices.Concat([]command.Command{open}, storedUpgrade(3, command.Activate{Replaces: 1}),
		[]command.Command{{Body: command.Pause{}}}, storedUpgrade(5, command.Activate{Replaces: 2, At: 2}))
	startOutdated(t, release.ChangingVoters, 0, func(w *world) {
		w.runFor(10 * time.Second)
		var version uint32
		var refusal error
		w.machines[1].boot.replica.Submit(w.newCall("balance", args{}).Append(nil), func(r machine.Receipt, err error) { version, refusal = r.Version, err })
		if w.runFor(time.Second); version != 3 {
			t.Errorf("a call ran under version %d, or got %v", version, refusal)
		}
	}, stored...)
}
