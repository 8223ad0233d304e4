package sim

import (
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica"
)

// promisedLog stands for the 4 GiB that replicas keep for an archive.
const promisedLog = 2 << 20

// An archivedClub has an archive, and calls that only fill the log.
type archivedClub struct {
	club
	volumes  map[*host]volume
	archiver *story
}

func inArchivedClub(t *testing.T, script func(archivedClub)) {
	inClub(t, func(c club) {
		c.each(func(h *host) {
			h.stop()
			h.sizes.LogKept, h.sizes.LogMost = promisedLog/12, promisedLog
			h.start()
			c.runFor(3 * time.Second)
		})
		a := archivedClub{c, c.mountVolumes(), &story{world: c.world}}
		c.join(joining{First: 1, Last: 3000, In: 1e9})
		a.archive()
		c.every(20*time.Millisecond, func() {
			if !c.disksFull() {
				malformed := command.Call{Method: "look", Args: make([]byte, 4000)}
				for i := range malformed.Args {
					malformed.Args[i] = byte(c.upTo(256))
				}
				c.leader().boot.replica.Submit(command.Encode(malformed), func(machine.Receipt, error) {})
			}
		})
		script(a)
	})
}

// archive fails the test if it meets a gap.
func (a archivedClub) archive() {
	a.archiver.archive(a.leader(), line{})
	a.each(func(h *host) {
		h.boot.replica.ReportArchive(replica.ArchiveReport{Name: "archive", Batch: a.archiver.archived.Index, Time: a.status().Time.UnixNano(), AlarmAfter: time.Hour})
	})
}

func TestAnArchiveThatCannotBeginHoldsNoLogOnShortDisks(t *testing.T) {
	inArchivedClub(t, func(c archivedClub) {
		c.each(func(h *host) {
			c.volumes[h] = volume{total: 2 * promisedLog, others: promisedLog / 4}
			h.boot.replica.ReportArchive(replica.ArchiveReport{Name: "mistyped", Trouble: "not a directory", AlarmAfter: time.Hour})
		})
		for range 900 {
			if c.archive(); c.runUntil(100*time.Millisecond, c.disksFull) {
				t.Fatal("calls are refused, although the only archive keeps up")
			}
		}
	})
}

func TestShortDisksKeepTheLogThatAnArchiveLacks(t *testing.T) {
	inArchivedClub(t, func(c archivedClub) {
		c.each(func(h *host) { c.volumes[h] = volume{total: 2 * promisedLog, others: promisedLog / 4} })
		c.await("an alarm", time.Minute, func() bool { return c.alarmed("log that an archive lacks") })
		if c.disksFull() {
			t.Error("calls were refused as soon as the alarm came")
		}
		c.await("calls are refused", time.Minute, c.disksFull)
		if c.runFor(time.Minute); !c.disksFull() {
			t.Error("calls are admitted again")
		}
		if d := c.status().Disk; d.Free < d.NextSnapshot()+d.Floor() {
			t.Errorf("the log has taken the room of the snapshot that would free it: %+v", d)
		}
		c.archive()
		c.await("calls are admitted", 5*time.Second, func() bool { return !c.disksFull() })
		for range 100 {
			if c.archive(); c.runUntil(100*time.Millisecond, c.disksFull) {
				t.Fatal("calls are refused, although the archive keeps up")
			}
		}
	})
}

func TestAnAbsentArchiverStopsNoCall(t *testing.T) {
	inArchivedClub(t, func(c archivedClub) {
		c.each(func(h *host) { c.volumes[h] = volume{total: 6 * promisedLog} })
		lacks := func(bytes int64) func() bool {
			return func() bool {
				if c.disksFull() {
					t.Fatalf("calls are refused, with the disk %+v", c.status().Disk)
				}
				return c.status().Disk.Unarchived > bytes
			}
		}
		c.await("twice the promised log", time.Minute, lacks(2*promisedLog))
		c.archive()
		if c.runUntil(2*time.Minute, lacks(6*promisedLog)) || c.status().Disk.Unarchived > 0 {
			t.Errorf("the log does not give way: %+v", c.status().Disk)
		}
	})
}

func TestOneShortDiskLeavesAnArchivesLogToTheOthers(t *testing.T) {
	inArchivedClub(t, func(c archivedClub) {
		small := c.machines[c.lastLeader%3+1]
		c.each(func(h *host) { c.volumes[h] = volume{total: 10e9} })
		c.volumes[small] = volume{total: 2 * promisedLog, others: promisedLog / 4}
		c.runFor(time.Minute)
		if d := small.boot.replica.Status().Disk; d.Exhausted() {
			t.Errorf("its disk is %+v", d)
		}
		c.archive()
	})
}
