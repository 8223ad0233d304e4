package mirror

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/node"
)

// This file decides from which snapshot an attempt replays, and whether the log leads on from the database's position.

// A position is how far the history has got.
type position struct {
	origin string // empty while the database is
	line
	index     uint64
	time      time.Time
	hash      [16]byte
	landmarks string // see parting.go
	vintage
	recounted uint32 // the last version whose recount is booked
	entries   mark   // how far those have got
}

// A line is one history of one cluster.
type line struct {
	cluster, history string
	era              uint64
}

func lineOf(h archive.Head) line { return line{h.Cluster, h.History, h.Era} }

func (l line) is(other line) bool { return l.cluster == other.cluster && l.history == other.history }

func readPosition(ctx context.Context, q querier) (p position, err error) {
	var hash []byte
	err = q.QueryRow(ctx, `SELECT origin, cluster, history, era, m.index, m.time, hash, landmarks, level, raised, recounted, coalesce(e.index, -1) FROM mirror m, mirror_entries e WHERE origin IS NOT NULL`).
		Scan(&p.origin, &p.cluster, &p.history, &p.era, &p.index, &p.time, &hash, &p.landmarks, &p.level, &p.raised, &p.recounted, &p.entries.index)
	if copy(p.hash[:], hash); errors.Is(err, pgx.ErrNoRows) {
		return position{entries: unloaded}, nil
	}
	return p, err
}

// A start is a state from which to replay.
type start struct {
	state *archive.State
	head  archive.Head
	from  position
	// rebase is the cause of a census with which the history goes on from that very state. It is empty if the log leads on from the position.
	rebase string
	kept   uint64 // the last index that both histories may share
}

var (
	errParted     = errors.New("the archive has other results than the mirror at the same index, as after a restore or an override")
	errNoSnapshot = errors.New("the archive has no snapshot yet that can be used")
)

// detours is what earlier attempts have found out about one line's archive.
type detours struct {
	line    line
	parted  *position // from which the log does not lead on
	spoilt  []string  // snapshots that cannot be loaded
	suspect uint64    // the segment that could not be run last time
	// No snapshot leads past a flaw unless it starts from this segment or a later one, and has at least this index.
	segment, index uint64
}

// note takes the error with which a replay has stopped, and reports whether the next attempt will take another way.
// A segment that is missing or damaged gets a second try, since the store may be at fault.
func (d *detours) note(s *start, err error) (learnt bool) {
	flaw, flawed := errors.AsType[*archive.Flaw](err)
	was, at := *d, s.state.Segment()
	switch {
	case errors.Is(err, errParted):
		d.parted = &s.from
		return true
	case flawed && flaw.Kind == archive.Gap:
		d.segment, d.index = at, s.state.Index()+1
	case !flawed && !errors.Is(err, node.ErrDiffers):
	case at == d.suspect:
		d.segment = at + 1
	default:
		d.suspect = at
	}
	return d.segment > was.segment
}

// usable leaves out the snapshots that are spoilt, and those before a flaw once there is one beyond it.
func (d *detours) usable(all []archive.Snapshot) []archive.Snapshot {
	sound := slices.DeleteFunc(all, func(s archive.Snapshot) bool { return slices.Contains(d.spoilt, s.Name()) })
	return sound[max(slices.IndexFunc(sound, func(s archive.Snapshot) bool { return s.Segment >= d.segment && s.Index >= d.index }), 0):]
}

func (s *service) findStart(ctx context.Context, a *archive.Archive, q querier, from position) (*start, error) {
	head, snapshots, err := a.Survey(ctx)
	if err != nil {
		return nil, err
	} else if len(snapshots) == 0 {
		return nil, errNoSnapshot
	}
	if !s.detours.line.is(lineOf(head)) {
		s.detours = detours{line: lineOf(head)}
	}
	if snapshots = s.detours.usable(snapshots); len(snapshots) == 0 {
		s.detours.spoilt = nil
		return nil, errNoSnapshot
	}
	begin := &start{head: head, from: from, kept: neverParted}
	chosen := begin.choose(snapshots, s.Since, s.detours.parted != nil && *s.detours.parted == from)
	if begin.state, err = a.LoadSnapshot(ctx, chosen); err != nil {
		if flaw, flawed := errors.AsType[*archive.Flaw](err); flawed && flaw.Kind != archive.Unsigned {
			s.detours.spoilt = append(s.detours.spoilt, chosen.Name())
		}
		return nil, err
	}
	if err := cmp.Or(begin.admit(ctx, q), begin.findParting(s.KeptThrough)); err != nil {
		begin.state.Close()
		return nil, err
	}
	if from.is(lineOf(head)) && head.Index < from.index {
		s.Log.Warn("the archive ends before the mirror does, so it may be an old copy. Nothing is written until it has got further", "archive", head.Index, "mirrored", from.index)
	}
	return begin, nil
}

// choose returns the last snapshot from which a replay misses nothing that the database lacks, or else the first.
func (b *start) choose(snapshots []archive.Snapshot, since time.Time, parted bool) archive.Snapshot {
	early, moved := func(archive.Snapshot) bool { return false }, !b.from.is(lineOf(b.head))
	switch {
	case b.from.origin == "":
		b.rebase, early = causeOpening, func(s archive.Snapshot) bool { return !s.Time.After(since) }
	case parted || moved && b.head.Index < b.from.index:
		b.rebase = causeRestore
	case b.from.entries == unloaded:
		early = func(s archive.Snapshot) bool { return s.Index <= b.from.index }
	default:
		early = func(s archive.Snapshot) bool { return int64(s.Index) <= b.from.entries.index }
	}
	chosen := snapshots[0]
	for _, s := range snapshots {
		if early(s) {
			chosen = s
		}
	}
	if b.rebase == "" && chosen.Index > b.from.index {
		if b.rebase = causeGap; moved {
			b.rebase = causeRestore
		}
	}
	return chosen
}

// findParting also finds out if a new history has lost nothing that the database has, and only begins later.
// If the state does not say where they part, it takes the operator's word.
func (b *start) findParting(word *uint64) (err error) {
	if b.rebase != causeRestore || b.from.is(lineOf(b.head)) {
		return nil
	}
	b.kept, err = parting(b.from.landmarks, landmarksOf(b.state.Machine()))
	if !b.showsParting() {
		if word == nil {
			return refuse("the archive begins at index %d of another history than the mirror's, and does not say where they part, since release 1.4.0 or an earlier one may have restored it unrecorded. "+
				"Nothing was changed. Pass --kept-through with the last index that the restore or the override kept, or the lowest if there were several", b.state.Index())
		}
		b.kept = min(b.kept, *word)
	}
	if b.kept != neverParted && min(b.kept, b.state.Index()) >= b.from.index {
		b.rebase = causeGap
	}
	return err
}

// showsParting reports whether the state is sure to have the landmark at which it left the mirror's history.
func (b *start) showsParting() bool {
	m, sameCluster := b.state.Machine(), b.head.Cluster == b.from.cluster
	return b.from.hasAllLandmarksTo(vintageOf(m), sameCluster) && (sameCluster || m.NotesRestore(b.head.Cluster))
}

func (b *start) origin() string {
	origin := b.state.Machine().Origin()
	return hex.EncodeToString(origin[:16])
}

// admit refuses the archive of another ledger, or of a history that came before the mirror's.
func (b *start) admit(ctx context.Context, q querier) error {
	from, head := b.from, b.head
	if from.origin == "" || from.is(lineOf(head)) {
		return nil
	}
	if from.origin != b.origin() {
		return refuse("the database mirrors cluster %s, and the archive is of %s, which was not restored from that. Nothing was changed. Give each ledger a database or a schema of its own", from.cluster, head.Cluster)
	}
	var left bool
	if err := q.QueryRow(ctx, `SELECT EXISTS (SELECT FROM mirror_left WHERE cluster = $1 AND history = $2)`, head.Cluster, head.History).Scan(&left); err != nil {
		return err
	}
	other := head.Cluster != from.cluster
	if left || other && !cluster.IsRestored(head.Cluster) || !other && head.Era < from.era {
		return refuse("the archive ends in history %s, which the mirror has left behind for history %s after a restore or an override. Nothing was changed. "+
			"Name the new cluster's archive, or mirror this one to another database", head.History, from.history)
	}
	if other && cluster.IsRestored(from.cluster) && head.Time < from.time.UnixNano() { // Only the clock tells which was restored from which.
		return fmt.Errorf("the archive is of another restored cluster than the mirror, and ends earlier, at %s, so it may be an old one", timeOf(head.Time).Format(time.RFC3339))
	}
	return nil
}
