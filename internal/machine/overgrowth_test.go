package machine

import (
	"fmt"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
)

// Neither the sweep nor calls take the records far beyond their quota by converting them, and both go on once it is raised.
func TestAMigrationWaitsForRoom(t *testing.T) {
	const records, quota = 200, 7800 // which they nearly fill
	for _, level := range []int{release.ChangingVoters, release.Mended} {
		m := start(t, Genesis{Voters: 1, Level: level, Module: variant(t, "whole"), Limits: settings.Limits{StateBytes: quota, SweepRecords: 1}}, Options{})
		defer m.Close()
		for i := range records {
			apply(t, m, call(t, m, "add", `{"key": "%d", "amount": 1}`, 100+i))
		}
		upgrade(t, m, variant(t, "tenths"))
		for range records {
			apply(t, m, command.Command{Body: command.Sweep{}})
		}
		if level < release.Mended {
			if m.Catalog().Migration != nil {
				t.Errorf("at level %d the migration must end, as it always has", level)
			}
			continue
		}
		refused, waiting := uint64(0), ""
		for i := range records {
			if read := receiptOf(t, m, call(t, m, "get", `{"key": "%d"}`, 100+i)); read.Outcome != OK {
				t.Fatalf("a read needs no room, but got %s", read.Reason)
			}
			if receiptOf(t, m, call(t, m, "add", `{"key": "%d", "amount": 1}`, 100+i)).Reason == protocol.StateFull {
				refused, waiting = refused+1, fmt.Sprint(100+i)
			}
		}
		if g := m.Catalog().Migration; g == nil || !g.Paused || refused != m.Usage().Unconverted || -m.room() > quota/settings.Overdraft+50 {
			t.Fatalf("the records are %d bytes over their quota, %d calls were refused, and the migration is %+v", -m.room(), refused, g)
		}
		apply(t, m, call(t, m, "remove", `{"key": "%s"}`, waiting))
		apply(t, m, command.Command{Body: command.SetQuotas{Quotas: settings.Quotas{Records: 2 * quota}}}, command.Command{Body: command.Resume{}})
		for range records {
			apply(t, m, command.Command{Body: command.Sweep{}})
		}
		if g := m.Catalog().Migration; g != nil {
			t.Errorf("with room, the migration is still %+v", g)
		}
	}
}
