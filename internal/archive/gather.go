package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/wire"
)

// The shipper reads its next segment from the replicas here.

const (
	// A segment is saved after this long, or sooner at this size.
	segmentEvery, segmentBytes = 500 * time.Millisecond, 8 << 20
	// The log is read in small parts, since a large one would hold up the replica's other packets.
	readEvery = 25 * time.Millisecond
	// A replica has this long to reply at first, and twice as long after each failure in a row.
	leastPatience, mostPatience = 500 * time.Millisecond, 16 * time.Second
)

// gather adds to the draft until it is due.
func (s *shipper) gather(ctx context.Context) error {
	s.drained = false // A pause may take all of its time.
	for due := time.Now().Add(segmentEvery); s.bytes < segmentBytes && time.Now().Before(due); {
		if err := s.read(ctx); err != nil {
			return err
		}
		if s.drained {
			sleep(ctx, readEvery)
		}
	}
	return nil
}

var errNoSource = errors.New("the log cannot be read")

// read adds the next batches to the draft.
func (s *shipper) read(ctx context.Context) error {
	s.drained = false
	source, err := s.choose()
	if err != nil {
		return err
	}
	s.patience = min(max(s.patience, leastPatience), mostPatience)
	ctx, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	d, from := s.draft, source.Name
	log, err := source.client.ReadReleased(ctx, from, client.LogPosition(d.end()))
	switch {
	case err != nil:
		s.sources.failed(from, err)
		s.patience *= 2
		return waitingFor("the log, which replica %s did not send: %v", from, err)
	case log.Cluster != d.Cluster:
		return refusal{fmt.Errorf("replica %s is now of cluster %s, and the archive is of %s. A restored cluster is a new one: give it a new place", from, log.Cluster, d.Cluster)}
	case log.Contradicts || log.Serving && d.Mark.Contradicts(markAt(log, d.end())):
		return refusal{fmt.Errorf("after an operator's override, the cluster's history %s lacks commands that the archive holds, which ends at index %d of history %s. "+
			"The archive is sound, and has those commands. Keep it, have the replicas forget it with --retire, and archive the cluster to a new place", log.History, s.tail.Index, s.tail.History)}
	case log.Base > d.end().Index:
		return s.skip(from, log)
	}
	s.patience, s.missed = 0, time.Time{}
	d.enter(log.History)
	for _, b := range log.Batches {
		if err := s.parsed.Parse(b.Data); err != nil {
			return refusal{fmt.Errorf("%w: archive with the rulebook that the replicas run", err)}
		}
		d.batches = append(d.batches, consensus.Batch{Position: consensus.Position(b.LogPosition), Data: b.Data})
		d.Mark = markAt(log, d.end())
		d.Index, d.Time, s.bytes = d.Index+uint64(len(s.parsed.Commands)), max(d.Time, s.parsed.Time), s.bytes+len(b.Data)
	}
	if s.drained = log.Released == d.end().Index && log.Serving; s.drained {
		d.Time, d.Seal = max(d.Time, log.Time), wire.Seal{Index: log.Released, Hash: log.Hash}
	} else if len(log.Batches) == 0 {
		s.sources.failed(from, errors.New("it is behind the archive"))
	}
	return nil
}

// markAt returns the mark that a replica has for the era of a batch, or zero.
func markAt(log client.ReleasedLog, p consensus.Position) consensus.Mark {
	if era := consensus.EraOf(p.Term); log.Marks[uint64(era)] != 0 {
		return consensus.Mark{Era: era, Nonce: log.Marks[uint64(era)]}
	}
	return consensus.Mark{}
}

// choose returns the best replica that has the next batch, or the best of all if none has.
func (s *shipper) choose() (from source, err error) {
	best, all, err := s.sources.serving()
	if err == errUnheard {
		return from, err
	} else if err != nil {
		return from, fmt.Errorf("%w: %w", errNoSource, err)
	}
	after := s.draft.end().Index
	if at := slices.IndexFunc(best, func(r source) bool { return r.Base <= after }); at >= 0 {
		return best[at], nil
	}
	if !all && after > 0 {
		return from, errUnheard
	}
	return best[0], nil
}

// skip makes the draft begin at a replica's snapshot, as the first segment does, and any that follows a gap.
func (s *shipper) skip(from string, log client.ReleasedLog) error {
	d := s.draft
	if len(d.batches) > 0 || log.Snapshot.Index < log.Base {
		s.sources.failed(from, errors.New("it has dropped the log that the archive needs"))
		return waitingFor("another replica than %s, which has dropped the log that the archive needs", from)
	}
	if d.Number != 1 {
		if s.missed.IsZero() {
			s.missed = time.Now()
		}
		err := s.sources.mayGiveUp(d.end().Index, from, s.missed)
		if errors.Is(err, errNoSource) {
			s.missed = time.Time{}
		}
		if err != nil {
			return err
		}
	}
	d.After, d.AfterIndex, d.Index = consensus.Position(log.Snapshot), log.SnapshotIndex, log.SnapshotIndex
	d.enter(log.History)
	d.Mark = markAt(log, d.After)
	return nil
}
