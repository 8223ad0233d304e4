package status

import "fmt"

const mib = 1 << 20

// Disk says, in bytes, how a replica's data fits its volume. The zero value stands for one that is unknown.
// docs/sizing.md says how large a disk should be.
type Disk struct {
	Total int64 `json:"total_bytes"`
	// Free includes snapshots that are unfinished or replaced, since those give way to the log.
	Free     int64 `json:"free_bytes"`
	Snapshot int64 `json:"snapshot_bytes"`
	Log      int64 `json:"log_bytes"`
	// Reserve is set aside, so that the replica can start when the volume is full.
	Reserve int64 `json:"reserve_bytes"`
	// State is the size of the records and receipts, and Growth how much of that is newer than the snapshot.
	State  int64 `json:"state_bytes"`
	Growth int64 `json:"growth_bytes"`
	// Unarchived is the part of the log that an archive lacks. Nothing could replace it, so it is not dropped to make room.
	Unarchived int64 `json:"unarchived_bytes,omitempty"`
}

// Percentages of a replica's room. The first goes by its last snapshot, and the others by the largest that the next could be.
const (
	diskAlarm       = 80
	diskLastWarning = 88
	diskFull        = 90 // new records are refused
)

// Slack is what the log's files take beyond its batches. It is also what a start may need, and so the size of the reserve.
func (d Disk) Slack() int64 { return min(32*mib, d.Total/5) }

// Floor is the free space that a snapshot leaves to the log, and that a replica waits for after its disk was full.
func (d Disk) Floor() int64 { return d.Slack() * 3 / 4 }

// Room is all that the replica can use: what it holds, and what is free.
func (d Disk) Room() int64 { return d.Free + d.Snapshot + d.Log + d.Reserve }

// Stretch is the least log that should fit between two snapshots, and again while one is written.
func (d Disk) Stretch() int64 { return min(d.Room()/10, gib) }

// NextSnapshot is its size, if nothing that is new can be compressed.
func (d Disk) NextSnapshot() int64 { return d.Snapshot + d.Growth }

// likelySnapshot is its size, if what is new compresses as well as the rest did.
func (d Disk) likelySnapshot() int64 {
	if held := d.State - d.Growth; d.Snapshot > 0 && held > d.Snapshot {
		return int64(float64(d.State) / float64(held) * float64(d.Snapshot))
	}
	return d.NextSnapshot()
}

// roomFor returns the room with which a replica can go on for ever, writing snapshots of some size.
func (d Disk) roomFor(snapshot int64) int64 { return 2 * (snapshot + d.Stretch() + d.Slack()) }

// Needed is the room that the replica is likely to need, if the state does not grow.
func (d Disk) Needed() int64 { return d.roomFor(d.likelySnapshot()) }

// spare returns what is sure to be left over of some percentage of its room. It may be negative.
func (d Disk) spare(percent int64) int64 { return d.Room()*percent/100 - d.roomFor(d.NextSnapshot()) }

// Unsure reports whether new records may soon be refused, for growth that a snapshot might show to take much less room.
// It leaves room for half as much growth again, while that snapshot is written.
func (d Disk) Unsure() bool { return d.Growth > max(d.spare(diskLastWarning), d.Room()/50) }

// SnapshotFits reports whether the next one could be written now.
func (d Disk) SnapshotFits() bool { return d.Free+d.Reserve >= d.NextSnapshot()+d.Floor() }

// Percent says how much of its room the replica needs.
func (d Disk) Percent() int64 { return 100 * d.Needed() / max(d.Room(), 1) }

// LogFits returns how long the log may be when a snapshot begins.
func (d Disk) LogFits() int64 { return max(d.spare(100)+d.Stretch(), 0) }

// ForNewRecords returns by how much the state may grow until new records are refused. It may be negative.
func (d Disk) ForNewRecords() int64 { return d.spare(diskFull) / 2 }

// ForGrowth returns by how much it may grow at all, which leaves the log only one stretch.
func (d Disk) ForGrowth() int64 { return (d.spare(100) + d.Stretch()) / 2 }

// Outgrown reports whether the next snapshot would not fit even beside an empty log. Refusing growth no longer helps then.
func (d Disk) Outgrown() bool { return d.spare(100)+2*d.Stretch() < 0 }

// Without returns the disk as it would be at best, if the state lost some bytes.
func (d Disk) Without(bytes int64) Disk {
	d.State, d.Growth = d.State-bytes, max(d.Growth-bytes, -d.Snapshot)
	return d
}

// Exhausted reports whether the log is about to take the last of the room.
func (d Disk) Exhausted() bool {
	return d.Free < max(d.Slack()/2, d.Stretch()/4) || d.Unarchived > d.forArchives() && !d.Outgrown()
}

// forArchives returns how much log may await an archive. It leaves room for the snapshot that lets the log shrink again.
func (d Disk) forArchives() int64 { return d.LogFits() + d.Stretch()/2 }

// Tight reports whether the state or the log could fill the disk within seconds.
func (d Disk) Tight() bool { return d.Total > 0 && (d.ForNewRecords() < 256*mib || d.Exhausted()) }

// Alarm is empty while there is room.
func (d Disk) Alarm() string {
	nearlyFull, awaitsArchive := d.Free < min(d.Total/20, 512*mib), d.Unarchived > d.forArchives()/2
	short := 100*d.roomFor(d.Snapshot)/max(d.Room(), 1) >= diskAlarm
	mayNeedMore := !short && d.spare(diskLastWarning) < 0
	if !short && !mayNeedMore && !nearlyFull && !awaitsArchive {
		return ""
	}
	consequence := fmt.Sprintf("New records are refused from %d%%", diskFull)
	if d.Outgrown() {
		consequence = "Its next snapshot may not fit, and the log would then fill the rest"
	} else if awaitsArchive {
		consequence = fmt.Sprintf("It also keeps %d MiB of log that an archive lacks, and calls are refused from %d MiB, until `rulebook archive` catches up or is retired",
			d.Unarchived/mib, d.forArchives()/mib)
	} else if mayNeedMore {
		consequence += fmt.Sprintf(", and for that the newest %d MiB of the state count uncompressed, until a snapshot holds them", d.Growth/mib)
	}
	return fmt.Sprintf("its disk is short of room: two snapshots and the log need %d MiB, which is %d%% of the %d MiB that it can use, and %d MiB are free. "+
		"%s. Enlarge the volume, or remove other files from it", d.Needed()/mib, d.Percent(), d.Room()/mib, d.Free/mib, consequence)
}
