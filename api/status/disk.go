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
	// Uncompressed is the size of a snapshot in which nothing can be compressed. Overwrites alone can bring it to that.
	Uncompressed int64 `json:"uncompressed_bytes,omitempty"`
	// Unarchived is the part of the log that is kept because an archive lacks it. Promised is the room that is held free for that.
	Unarchived int64 `json:"unarchived_bytes,omitempty"`
	Promised   int64 `json:"promised_bytes,omitempty"`
	// Lenient says that the room for that, and for overwrites, only raises the alarm, as it does below format level 5.
	// No replica of this release serves there. It reports this so that a raise can be held up: see StopsAtRaise.
	Lenient bool `json:"lenient,omitempty"`
	// Unpromised says the same of the former alone: an archive began without this voter, which has not had that room since.
	Unpromised bool `json:"unpromised,omitempty"`
}

// Percentages of a replica's room. The first goes by the likely size of its next snapshot, and the others by the largest that growth could make it.
const (
	diskAlarm       = 80
	diskLastWarning = 88
	diskFull        = 90 // new records are refused
)

// The same, for a state that has stopped compressing. No write can be refused for doing that, so a disk must have the room beforehand.
const uncompressedAlarm, uncompressedFull = 94, 97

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

// forPromise is how much more it needs while an archiver is away.
func (d Disk) forPromise() int64 { return max(d.Promised-2*d.Stretch(), 0) }

// Needed is the room that the replica is likely to need, if the state does not grow.
func (d Disk) Needed() int64 { return d.roomFor(d.likelySnapshot()) + d.forPromise() }

// spare returns what is left over of some percentage of its room, however the growth compresses. It may be negative.
func (d Disk) spare(percent int64) int64 { return d.Room()*percent/100 - d.roomFor(d.NextSnapshot()) }

// NeededUncompressed is the least room with which the replica could go on, if overwrites left nothing to compress.
func (d Disk) NeededUncompressed() int64 {
	return d.roomFor(d.Uncompressed) - d.Stretch() + min(d.saved(), d.Slack())
}

// saved is what compression spares the next snapshot, beyond what is allowed for its growth.
func (d Disk) saved() int64 { return max(d.Uncompressed-d.NextSnapshot()-d.Growth, 0) }

// forOverwrites is the room that the log leaves free for that, unless it could not fit anyway.
func (d Disk) forOverwrites() int64 {
	if d.spareUncompressed(100) < -d.Stretch() {
		return 0
	}
	return d.saved()
}

// spareBesidePromise is spare, less what an absent archiver's log must find free.
func (d Disk) spareBesidePromise(percent int64) int64 {
	if d.Promised == 0 {
		return d.spare(percent)
	}
	return d.spare(percent) - d.forPromise() - d.forOverwrites()
}

func (d Disk) spareUncompressed(percent int64) int64 {
	return d.Room()*percent/100 - d.NeededUncompressed()
}

// Promising returns the disk as it is once archives are promised so much log. A volume that could never hold that promises none.
func (d Disk) Promising(log int64) Disk {
	if d.Total >= leastVolumeFor(log) {
		d.Promised = log
	}
	return d
}

func leastVolumeFor(log int64) int64 { return log + log/4 }

// WhyNoArchive is empty if the disk can promise a new archive so much log.
func (d Disk) WhyNoArchive(log int64) string {
	d.Promised = log
	needed := max((d.roomFor(d.NextSnapshot())+d.forPromise()+d.forOverwrites())*100/diskFull, leastVolumeFor(log))
	if d.Total == 0 || d.Room() >= needed {
		return ""
	}
	return fmt.Sprintf("its disk has %d MiB of room, and needs %d to keep %d MiB of log while the archiver is away", d.Room()/mib, needed/mib, log/mib)
}

// Unsure reports whether new records may soon be refused, for growth that a snapshot might show to take much less room.
// It leaves room for half as much growth again, while that snapshot is written.
func (d Disk) Unsure() bool { return d.Growth > max(d.spare(diskLastWarning), d.Room()/50) }

// SnapshotFits reports whether the next one could be written now.
func (d Disk) SnapshotFits() bool { return d.Free+d.Reserve >= d.NextSnapshot()+d.Floor() }

// Percent says how much of its room the replica needs.
func (d Disk) Percent() int64 { return 100 * d.Needed() / max(d.Room(), 1) }

// LogFits returns how long the log may be when a snapshot begins.
func (d Disk) LogFits() int64 { return max(d.spare(100)-d.forOverwrites()+d.Stretch(), 0) }

// LogToSpare returns how long it may be, and leave a part of the room to whatever else needs it.
func (d Disk) LogToSpare() int64 { return min(max(d.spare(diskFull)+2*d.Stretch(), 0), d.LogFits()) }

// binding leaves out the precautions for which no call is refused. In a small room, the state is not what keeps out an archive's log.
func (d Disk) binding() Disk {
	if d.Lenient {
		d.Uncompressed = 0
	}
	if d.Lenient || d.Unpromised || d.Room() < leastVolumeFor(d.Promised) {
		d.Promised = 0
	}
	return d
}

// ForNewRecords returns by how much the state may grow until new records are refused. It may be negative.
func (d Disk) ForNewRecords() int64 { return d.binding().besidePrecautions() }

// Raised returns the disk as it is from format level 5 on.
func (d Disk) Raised() Disk {
	d.Lenient = false
	return d
}

// StopsAtRaise reports whether the disk takes new records now, and would not from that level on.
func (d Disk) StopsAtRaise() bool { return d.ForNewRecords() > 0 && d.Raised().ForNewRecords() <= 0 }

func (d Disk) besidePrecautions() int64 {
	return min(d.spareBesidePromise(diskFull), d.spareUncompressed(uncompressedFull)) / 2
}

// ForGrowth returns by how much it may grow at all, which leaves the log only one stretch. It also keeps
// the room for an absent archiver, and for a state that stops compressing, unless that room is gone already.
func (d Disk) ForGrowth() int64 {
	d = d.binding()
	left := d.spare(100) + d.Stretch()
	for _, precaution := range []int64{d.forArchives() - d.Stretch()/4 - d.Promised, d.spareUncompressed(100)} {
		if precaution >= -d.Stretch() {
			left = min(left, precaution)
		}
	}
	return left / 2
}

// Outgrown reports whether the next snapshot would not fit even beside an empty log. Refusing growth no longer helps then.
func (d Disk) Outgrown() bool { return d.besideNoLog() < 0 }

func (d Disk) besideNoLog() int64 { return d.spare(100) + 2*d.Stretch() }

// Without returns the disk as it would be at best, if the state lost some bytes.
func (d Disk) Without(bytes int64) Disk {
	d.State, d.Growth, d.Uncompressed = d.State-bytes, max(d.Growth-bytes, -d.Snapshot), max(d.Uncompressed-bytes, 0)
	return d
}

// Exhausted reports whether the log is about to take the last of the room.
func (d Disk) Exhausted() bool {
	return d.Free < max(d.Slack()/2, d.Stretch()/4) || d.Unarchived > d.forArchives() && !d.Outgrown()
}

// forArchives returns how much log may await an archive. It leaves room for the snapshot that lets the log shrink again.
func (d Disk) forArchives() int64 { return d.LogFits() + d.Stretch()/2 }

// Tight reports whether the state or the log could fill the disk within seconds.
func (d Disk) Tight() bool { return d.Total > 0 && (d.besidePrecautions() < 256*mib || d.Exhausted()) }

// short goes by the last snapshot alone, while that holds too little of the state to say how the rest compresses.
func (d Disk) short() bool {
	if d.Growth > d.State/2 {
		d = d.Without(d.Growth)
	}
	return d.Percent() >= diskAlarm
}

// Alarm is empty while there is room.
func (d Disk) Alarm() string {
	consequence := fmt.Sprintf("New records are refused from %d%%", diskFull)
	switch awaitsArchive := d.Unarchived > d.forArchives()/2; {
	case d.Total == 0:
		return ""
	case d.Outgrown():
		consequence = "Its next snapshot may not fit, and the log would then fill the rest"
	case awaitsArchive && d.Promised > d.forArchives():
		consequence = fmt.Sprintf("It also keeps %d MiB of log that an archive lacks, and calls may be refused from %d MiB, until `rulebook archive` catches up or is retired",
			d.Unarchived/mib, d.forArchives()/mib)
	case awaitsArchive:
		consequence = fmt.Sprintf("It also keeps %d MiB of log that an archive lacks. The archive gets a gap once that no longer fits, unless `rulebook archive` catches up", d.Unarchived/mib)
	case d.short():
	case d.spare(diskLastWarning) < d.forPromise():
		consequence += fmt.Sprintf(", and for that the newest %d MiB of the state count uncompressed, until a snapshot holds them", d.Growth/mib)
	case d.spareBesidePromise(diskLastWarning) < 0:
		consequence += fmt.Sprintf(", and for that %d MiB more count, in case the records are overwritten with data that does not compress", d.saved()/mib)
	case d.spareUncompressed(uncompressedAlarm) < 0:
		consequence = fmt.Sprintf("But they need %d MiB, or %d%%, if the records are overwritten with data that does not compress, and new records are refused once that is %d%%",
			d.NeededUncompressed()/mib, 100*d.NeededUncompressed()/max(d.Room(), 1), uncompressedFull)
	case d.Free >= min(d.Total/20, 512*mib):
		return ""
	}
	if d.besidePrecautions() <= 0 && d.ForNewRecords() > 0 && d.Unarchived <= d.forArchives()/2 {
		consequence = "No call is refused for that now, but all may be if an archiver stays away, or if the records are overwritten with data that does not compress"
	}
	log := "the log"
	if d.forPromise() > 0 {
		log = fmt.Sprintf("the %d MiB of log that an archive may lack", d.Promised/mib)
	}
	return fmt.Sprintf("its disk is short of room: two snapshots and %s need %d MiB, which is %d%% of the %d MiB that it can use, and %d MiB are free. "+
		"%s. Enlarge the volume, or remove other files from it", log, d.Needed()/mib, d.Percent(), d.Room()/mib, d.Free/mib, consequence)
}
