package sim

import (
	"testing"
	"time"

	"example.com/rulebook/internal/replica"
)

func TestAnArchiveThatBeganWithoutASmallVoterStopsNoNewRecord(t *testing.T) {
	inClub(t, func(c club) {
		volumes, small := c.mountVolumes(), c.machines[c.lastLeader%3+1]
		c.each(func(h *host) { volumes[h] = volume{total: 100e9} })
		c.join(joining{First: 1, Last: 3000, In: 1e9})
		small.stop()
		c.leader().boot.replica.ReportArchive(replica.ArchiveReport{Name: "archive", Batch: 1 << 40, Time: 1, AlarmAfter: time.Hour})
		small.sizes.LogKept, small.sizes.LogMost = promisedLog/12, promisedLog
		small.start()
		const tight = promisedLog * 21 / 16
		for i, step := range []struct {
			total   int64
			refuses bool
		}{{tight, false}, {100e9, false}, {tight, true}} { // Once it has had the room, it holds on to that.
			volumes[small] = volume{total: step.total}
			c.runFor(5 * time.Second)
			if d := small.boot.replica.Status().Disk; (d.ForNewRecords() <= 0) != step.refuses || step.total == tight && d.Alarm() == "" {
				t.Errorf("at step %d, its disk is %+v", i, d)
			}
		}
	})
}
