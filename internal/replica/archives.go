package replica

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/replica/attest"
	"example.com/rulebook/internal/replica/consensus"
)

// An archiver reads the released log from one replica, and tells all of them how far it has saved it.
// Each keeps the log that the archive lacks, as it would for a voter that is catching up, and shows the lag.
// Reports are kept apart by the name in their credentials, so that nobody can hide another's lag, or release the log that another needs.

const (
	releasedBytes = 256 << 10
	// An archive that nobody reports on is an alarm for this long, and then forgotten.
	forgetArchiveAfter = time.Hour
	mostArchives       = 8 // for each name that reports
)

// ArchiveReport says what an archive holds: the log through Batch, and the commands through Index,
// which were all that had been released by the cluster's Time.
type ArchiveReport struct {
	Name, By     string // By is the name in the archiver's credentials
	Batch, Index uint64
	Time         int64
	AlarmAfter   time.Duration
	Trouble      string
}

// ReleasedLog is the part of a replica's log that a majority has attested.
type ReleasedLog struct {
	Cluster, History string
	Role             status.Role
	Serving          bool
	Time             int64
	// The log holds the batches after Base. Hash is the attested one at Released.
	Base, Released uint64
	Hash           attest.Hash
	Snapshot       consensus.SnapshotMeta

	Batches []consensus.Batch
	// Contradicts says that the cluster's history lacks the batch that they were to follow.
	Contradicts bool
}

// ReadReleased returns some of the released batches that follow a position, if it has any.
func (r *Replica) ReadReleased(after consensus.Position) (part ReleasedLog, err error) {
	defer r.catchLogFailure()
	err = errors.New("its log cannot be read") // if that unwinds the stack
	part, log := r.releasedLog(), r.ordered
	history := log.History()
	switch {
	case !part.Serving:
	case consensus.EraOf(after.Term) < consensus.EraOf(history.Began) && !history.Keeps(after):
		part.Contradicts = true
	case after.Index < part.Base || after.Index > part.Released || !log.Holds(r.applier.Shown().Position):
	case !log.Holds(after):
		part.Contradicts = true
	case after.Index < part.Released:
		part.Batches = log.Batches(after.Index+1, part.Released+1, releasedBytes)
	}
	return part, nil
}

// ReportArchive takes an archiver's word, and returns what ReadReleased would without any batches.
func (r *Replica) ReportArchive(report ArchiveReport) ReleasedLog {
	r.archives.note(report, r.loop.Elapsed())
	return r.releasedLog()
}

func (r *Replica) releasedLog() ReleasedLog {
	shown := r.applier.Shown()
	part := ReleasedLog{
		Cluster: r.File.ID, History: r.History(), Role: status.Follower, Serving: r.serving() && !r.broken, Time: r.Now().UnixNano(),
		Base: r.ordered.Base(), Released: shown.Index, Hash: shown.Hash, Snapshot: r.keeper.Snapshots.OnDisk(),
	}
	if _, leads := r.role.Term(); leads {
		part.Role = status.Leader
	} else if r.Self == 0 {
		part.Role = status.Observer
	}
	return part
}

// logWanted returns the first batch that a child or an archive may still need.
func (r *Replica) logWanted() uint64 {
	return min(r.feeder.Wanted(), r.currentArchives().wanted(r.ordered.Base()))
}

// currentArchives forgets the reports that are old, or were made by a name that is now revoked.
func (r *Replica) currentArchives() archives {
	if catalog := r.Catalog(); catalog != nil {
		r.archives = slices.DeleteFunc(r.archives, func(a archive) bool {
			_, revoked := catalog.Revoked[a.By]
			return revoked
		})
	}
	return r.archives.current(r.loop.Elapsed())
}

// archives are those that have been reported on lately.
type archives []archive

type archive struct {
	ArchiveReport
	heardAt, troubledAt time.Duration
}

// note never goes back, and lets trouble linger for a moment, since two archivers may speak of one archive.
func (as *archives) note(report ArchiveReport, now time.Duration) {
	at := slices.IndexFunc(as.current(now), func(a archive) bool { return a.Name == report.Name && a.By == report.By })
	if at < 0 {
		if justStarted := report.Time == 0 && report.Trouble == ""; justStarted || as.countBy(report.By) == mostArchives {
			return
		}
		at, *as = len(*as), append(*as, archive{})
	}
	a := &(*as)[at]
	if report.Trouble != "" || now-a.troubledAt > time.Second {
		a.Trouble, a.troubledAt = report.Trouble, now
	}
	if report.Time >= a.Time {
		a.Batch, a.Index, a.Time = report.Batch, report.Index, report.Time
	}
	a.Name, a.By, a.AlarmAfter, a.heardAt = report.Name, report.By, report.AlarmAfter, now
}

func (as *archives) current(now time.Duration) archives {
	*as = slices.DeleteFunc(*as, func(a archive) bool { return now-a.heardAt > forgetArchiveAfter })
	return *as
}

func (as archives) countBy(name string) (n int) {
	for _, a := range as {
		if a.By == name {
			n++
		}
	}
	return n
}

// wanted leaves out an archive for which it is too late.
func (as archives) wanted(base uint64) uint64 {
	wanted := uint64(math.MaxUint64)
	for _, a := range as {
		if a.Batch >= base {
			wanted = min(wanted, a.Batch)
		}
	}
	return wanted
}

// describe adds the archives to a status, with their alarms. An archive that several names report on is shown once, with the longest lag.
func (as archives) describe(s *status.Status) {
	for _, a := range as {
		var lag time.Duration
		if a.Time != 0 {
			lag = max(s.Time.Sub(time.Unix(0, a.Time)), 0)
		}
		shown := status.Archive{Name: a.Name, By: a.By, Index: a.Index, LagSeconds: lag.Round(time.Millisecond).Seconds(), Trouble: a.Trouble}
		if at := slices.IndexFunc(s.Archives, func(other status.Archive) bool { return other.Name == a.Name }); at < 0 {
			s.Archives = append(s.Archives, shown)
		} else if shown.LagSeconds > s.Archives[at].LagSeconds {
			s.Archives[at] = shown
		}
		switch {
		case lag > a.AlarmAfter && a.Trouble != "":
			s.Alarms = append(s.Alarms, fmt.Sprintf("the archive %s is over %v behind, at index %d: %s", a.Name, a.AlarmAfter, a.Index, a.Trouble))
		case lag > a.AlarmAfter:
			s.Alarms = append(s.Alarms, fmt.Sprintf("the archive %s is over %v behind, at index %d: check that `rulebook archive` runs", a.Name, a.AlarmAfter, a.Index))
		case a.Trouble != "":
			s.Alarms = append(s.Alarms, fmt.Sprintf("the archive %s is in trouble: %s", a.Name, a.Trouble))
		}
	}
}
