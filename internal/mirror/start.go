package mirror

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/consensus"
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
	terms     terms
	vintage
	recounted      uint32 // the last version whose recount is booked
	completeBefore time.Time
	entries        mark // how far those have got
	former         bool // release 1.5.0 wrote it
}

// miscounts reports whether the database's sums may have an entry that is counted by another version than countingVersion gives.
// Release 1.5.0 counted one by the active version even while it had earlier steps to run.
// If it had not finished a recount, it may have booked such steps without the recount that follows them here.
func (p *position) miscounts(m *machine.Machine) bool {
	active := m.Catalog().Active()
	return p.former && active.Number > 1 &&
		(p.recounted < active.Number || earliest(p.completeBefore, completeBefore(m)).Before(timeOf(active.ActivatedAt)))
}

// A line is one history of one cluster.
type line struct {
	cluster, history string
	era              uint64
}

func lineOf(h archive.Head) line { return line{h.Cluster, h.History, h.Era} }

func (l line) is(other line) bool { return l.cluster == other.cluster && l.history == other.history }

const positionSQL = `SELECT origin, cluster, history, era, m.index, m.time, hash, landmarks, terms::json, level, raised, recounted, complete_before,
	coalesce(e.index, -1), coalesce(e.time, m.time), format <> $1 FROM mirror m, mirror_entries e WHERE origin IS NOT NULL`

func readPosition(ctx context.Context, q querier) (p position, err error) {
	var hash []byte
	var filed time.Time
	err = q.QueryRow(ctx, positionSQL, format).Scan(&p.origin, &p.cluster, &p.history, &p.era, &p.index, &p.time, &hash, &p.landmarks, &p.terms,
		&p.level, &p.raised, &p.recounted, &p.completeBefore, &p.entries.index, &filed, &p.former)
	if copy(p.hash[:], hash); errors.Is(err, pgx.ErrNoRows) {
		return position{entries: unloaded}, nil
	} else if p.entries != unloaded {
		p.entries.time = filed.UnixNano()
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

func (s *service) findStart(ctx context.Context, a *archive.Archive, q querier, from position) (*start, error) {
	head, snapshots, err := a.Survey(ctx)
	if err != nil {
		return nil, err
	} else if len(snapshots) == 0 {
		return nil, errNoSnapshot
	}
	s.detours.keepFor(lineOf(head), from)
	if snapshots = s.detours.usable(snapshots); len(snapshots) == 0 {
		s.detours.spoilt = nil
		return nil, errNoSnapshot
	}
	begin := &start{head: head, from: from, kept: neverParted}
	chosen := begin.choose(snapshots, s.Since, s.detours.parted)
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
	var doubt string
	if b.kept, doubt, err = b.parting(); doubt != "" {
		if word == nil {
			return refuse("the archive begins at index %d of another history than the mirror's, and does not say where they part, since %s. "+
				"Nothing was changed. Pass --kept-through with the last index that the restore or the override kept, "+
				"or the lowest if there were several", b.state.Index(), doubt)
		}
		b.kept = min(b.kept, *word)
	}
	if b.kept != neverParted && min(b.kept, b.state.Index()) >= b.from.index {
		b.rebase = causeGap
	}
	return err
}

// parting returns the last index that the state shares with the mirror's history. If it gives a doubt, that may be an earlier one.
func (b *start) parting() (kept uint64, doubt string, err error) {
	m, sameCluster := b.state.Machine(), b.head.Cluster == b.from.cluster
	kept, overridden, err := parting(b.from.landmarks, landmarksOf(m))
	if !b.from.hasAllLandmarksTo(vintageOf(m), sameCluster) || !sameCluster && !m.NotesRestore(b.head.Cluster) {
		return kept, "an earlier release may have restored it unrecorded, or wrote the mirror's position", err
	} else if !overridden {
		return kept, "", err
	}
	if theirs := b.state.WritersHistory(); sameCluster && consensus.EraOf(theirs.Began) >= consensus.EraOf(b.state.Position().Term) {
		if index, known := b.from.terms.keptBy(theirs); known {
			return min(kept, index), "", err
		}
	}
	return kept, "the override may have kept commands that were never final, in place of some that the mirror has", err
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
