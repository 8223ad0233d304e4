package sim

import (
	"testing"
	"time"

	"example.com/rulebook/api/status"
)

// untilSnapshot runs until the leader's disk has a snapshot of all that it has executed so far.
func (c club) untilSnapshot(within time.Duration) {
	c.t.Helper()
	index := c.status().Index
	c.await("a snapshot", within, func() bool { return c.leader().disk.meta.Command >= index })
}

func TestGrowthCountsOnceWhileTheOldSnapshotIsRemoved(t *testing.T) {
	inClub(t, func(c club) {
		volumes := c.mountVolumes()
		c.join(joining{First: 1, Last: 5000, In: 1e9})
		c.each(func(h *host) { volumes[h], h.shredsIn = volumeOf(h, 16<<20, 74), 4*time.Second })
		c.untilSnapshot(time.Minute)
		c.runFor(2 * time.Second)
		if s := c.status(); s.Disk.Growth != 0 || len(s.Alarms) > 0 {
			t.Errorf("the snapshot holds the whole state, but the disk is %+v, and the alarms are %q", s.Disk, s.Alarms)
		}
	})
}

func TestGrowthThatMayNotFitIsMeasuredBeforeItsTurn(t *testing.T) {
	inClub(t, func(c club) {
		volumes := c.mountVolumes()
		c.join(joining{First: 1, Last: 1, In: 1e9})
		c.untilSnapshot(time.Minute)
		c.join(joining{First: 2, Last: 5000, In: 1e9})
		volumes[c.leader()] = volumeOf(c.leader(), 2<<20, 85)
		c.untilSnapshot(time.Second)
		measured := c.leader().disk.meta
		c.join(joining{First: 5001, Last: 5001, In: 1e9})
		if c.runFor(2 * time.Second); c.leader().disk.meta != measured {
			t.Error("it wrote another, with hardly any growth to measure")
		}
	})
}

// A replica that races its replay against a copy keeps its state for a while beside the snapshot that it copied.
func TestWhatACopiedSnapshotHoldsIsNoGrowth(t *testing.T) {
	inClub(t, func(c club) {
		const ahead = 1 << 30
		for _, j := range []joining{{First: 1, Last: 100, In: 1e9}, {First: 101, Last: 200, In: 1e9}} {
			c.join(j)
			c.leader().boot.replica.NoteSpace(status.Disk{Total: 16 << 20, Free: 15 << 20, Snapshot: 1 << 20}, ahead)
			if growth := c.status().Disk.Growth; growth != 0 {
				t.Errorf("%d bytes count as newer than a snapshot that is ahead of the state", growth)
			}
		}
	})
}

func TestAReplicaThatHasDiscardedItsSnapshotStillKnowsItsNeed(t *testing.T) {
	inClub(t, func(c club) {
		volumes, h := c.mountVolumes(), c.leader()
		c.join(joining{First: 1, Last: 5000, In: 1e9})
		c.untilSnapshot(time.Minute)
		c.runFor(time.Second)
		v := volumeOf(h, 2<<20, 95)
		v.others += int64(len(h.disk.state)) // which is set aside
		volumes[h], h.copiesHang = v, true
		_ = disk{h.boot}.DiscardSnapshot()
		if c.runFor(2 * time.Second); !c.alarmed("short of room") || !c.alarmed("new records are refused") {
			t.Errorf("its disk is %+v, and the alarms are %q", c.status().Disk, c.status().Alarms)
		}
	})
}

func TestTheDiskAllowsForAllThatASnapshotHoldsUncompressed(t *testing.T) {
	inClub(t, func(c club) {
		c.mountVolumes()[c.leader()] = volume{total: 10e9}
		c.join(joining{First: 1, Last: 5000, In: 1e9})
		c.untilSnapshot(time.Minute)
		c.runFor(time.Second)
		if d := c.status().Disk; d.Uncompressed < d.Snapshot*98/100 || d.Uncompressed > d.Snapshot*102/100 { // This disk compresses nothing.
			t.Errorf("it is %+v", d)
		}
	})
}
