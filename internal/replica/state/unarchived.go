package state

import (
	"sort"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/replica/consensus"
)

// Nothing can fill a gap in an archive, so the log that one lacks stays while the disk has room to spare. Sizes.LogMost of it
// is promised: it counts in the disk's need, so that it fits when the archiver is away. If other files take that room
// all the same, calls are refused before the promise is broken.

// absentTicks is how long an archive may stand still, on a volume that is too small for the promise, before calls come first.
const absentTicks = int(30 * time.Second / consensus.TickInterval)

// reliefTicks is long enough for every voter to measure its disk, and report on it.
const reliefTicks = int(3 * time.Second / consensus.TickInterval)

// Archives says what they want of the log.
type Archives struct {
	From    uint64 // the first batch that one needs, or math.MaxUint64
	Begun   bool   // some archive holds anything
	Binding bool   // new records are refused before they take the room for its log
}

// unarchived follows the log that archives lack.
type unarchived struct {
	Archives
	bytes         uint64 // of it, that are kept
	stillTicks    int    // for which they have lacked some, and taken none
	relievedTicks int    // for which it has not fitted here, and another voter has had room for it
}

// keepForArchives returns the first batch that is to stay for their sake. Call it at every tick.
func (t *Trimmer) keepForArchives(a Archives) uint64 {
	u := &t.unarchived
	if u.stillTicks++; a.From != u.From {
		u.stillTicks = 0
	}
	if u.Archives, u.bytes = a, 0; a.From >= t.milestones[len(t.milestones)-1].index {
		u.stillTicks, u.relievedTicks = 0, 0
		return a.From
	}
	if u.relievedTicks++; t.after(a.From) < t.keeper.logFits() || !t.keptElsewhere() {
		u.relievedTicks = 0
	}
	most := t.mostForArchives()
	beyond := sort.Search(len(t.milestones), func(i int) bool { return t.logged-t.milestones[i].logged < most })
	if beyond > 0 {
		a.From = max(a.From, t.milestones[beyond-1].index)
	}
	u.bytes = t.after(a.From)
	return a.From
}

func (t *Trimmer) mostForArchives() uint64 {
	space, most := t.keeper.Space(), t.most()
	if space.Total == 0 {
		return most
	}
	if t.unarchived.Begun {
		most = max(most, uint64(space.LogToSpare()))
	}
	most = max(min(most, t.keeper.logFits()), uint64(space.Stretch()/4))
	owed := space.Promised > 0 || t.unarchived.stillTicks < absentTicks || space.Outgrown()
	if owed && t.cfg.Roster.Self() != 0 && t.unarchived.relievedTicks < reliefTicks {
		most = max(most, t.cfg.Sizes.LogMost)
	}
	return most
}

// keptElsewhere reports whether a voter with plenty of room has all that the archives could get from this one.
func (t *Trimmer) keptElsewhere() bool {
	for _, p := range t.cfg.Roster.InReach() {
		if p.Report.State == status.Serving && p.Report.Disk.Total == 0 && p.Base <= max(t.unarchived.From, t.cfg.Log.Base()) {
			return true
		}
	}
	return false
}

// WhyNoArchive says why the disk cannot promise a new archive its log, or is empty.
func (k *Keeper) WhyNoArchive() string { return k.Space().WhyNoArchive(int64(k.cfg.Sizes.LogMost)) }
