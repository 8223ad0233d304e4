package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/node/storage"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/wire"
)

const (
	// A segment is saved after this long, or sooner at this size.
	segmentEvery, segmentBytes = 500 * time.Millisecond, 8 << 20
	// The log is read in small parts, since a large one would hold up the replica's other packets.
	readEvery = 25 * time.Millisecond
	// A replica has this long to reply at first, and twice as long after each failure in a row.
	leastPatience, mostPatience = 500 * time.Millisecond, 16 * time.Second
	// The log is not read while a ping waits.
	pingWithin = 2 * time.Second
	// A last segment that has stood for this long is read again, since an operator may have had it replaced.
	staleAfter = 2 * time.Second
	// Once stopped, it waits this long for a source, since the replicas' last replies may be out of date.
	lastChance = 3 * time.Second
)

// shipper copies the log from the cluster to the store. It holds one segment at a time: while
// the store is down, the log waits on the replicas' disks, where it also outlives the archiver.
type shipper struct {
	*archiver
	tail     *segment  // the last in the store, or nil if that must be looked up
	tailAt   time.Time // when it saw that there
	lostTail *segment  // the tail, if the store no longer had it
	adopted  bool      // what it found in the store is durable. One that has been away may come back as a fresh copy
	draft    *segment  // the next, or nil
	bytes    int       // of its batches
	drained  bool      // it ends with the last batch that its source had released
	marked   uint64    // the index in the mark that it wrote last
	patience time.Duration
	quiet    time.Time // since when it has read no command, or zero
	missed   time.Time // since when most voters have lacked the next batch, or zero
	quorate  time.Time // when it first found most voters serving, if it had to wait for others
	parsed   wire.Batch
}

// run ends once it has caught up after the end of stopping, and a snapshot leads to what it has saved.
func (s *shipper) run(ctx, stopping context.Context) error {
	var waits spell
	for stopped := (time.Time{}); ; {
		last := stopping.Err() != nil
		if last && stopped.IsZero() {
			stopped = time.Now()
		}
		err := s.ship(ctx)
		if _, refused := errors.AsType[refusal](err); refused {
			return err
		}
		if waits.trouble(err) {
			s.troubled(shipping, err)
		}
		switch {
		case last && err == nil && s.drained && s.tail != nil && s.isBased():
			return nil
		case ctx.Err() != nil || last && errors.Is(err, errNoSource) && time.Since(stopped) >= lastChance:
			s.Log.Warn("stopping with the archive perhaps behind", "index", s.report().Index)
			return nil
		case errors.Is(err, errWaiting):
			sleep(ctx, readEvery)
		case err != nil:
			sleep(ctx, retryAfter)
		}
	}
}

// ship gathers a segment and saves it. What it had read before its source failed is saved all the same.
func (s *shipper) ship(ctx context.Context) error {
	if s.tail == nil {
		if err := s.findTail(ctx); err != nil {
			return err
		}
	}
	if s.draft == nil {
		s.draft, s.bytes = s.tail.next(), 0
	}
	gathering := s.gather(ctx)
	if s.draft.end() == s.tail.end() {
		if gathering == nil {
			if there, err := s.hasTail(ctx); !there {
				return err
			}
		}
		s.publish(s.tail.Number, s.draft) // the cluster is idle, so the store is up to date as it is
		s.pingIfQuiet(ctx)
		return gathering
	}
	if s.draft.Index > s.tail.Index {
		s.quiet = time.Time{}
	}
	if err := s.save(ctx); err != nil {
		return err
	}
	return gathering
}

// pingIfQuiet lets a restore reach a time after the callers' last command. If it fails, the next one will do.
func (s *shipper) pingIfQuiet(ctx context.Context) {
	if s.quiet.IsZero() {
		s.quiet = time.Now()
	}
	if s.PingAfter == 0 || !s.drained || time.Since(s.quiet) < s.PingAfter {
		return
	}
	if source, err := s.choose(); err == nil {
		ctx, cancel := context.WithTimeout(ctx, pingWithin)
		defer cancel()
		s.quiet = time.Time{}
		source.client.Ping(ctx)
	}
}

// findTail claims the archive if need be, and looks up its last segment.
func (s *shipper) findTail(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeWithin)
	defer cancel()
	defer s.watchStore()()
	archive, _ := s.head()
	if archive == nil {
		var err error
		if archive, err = s.open(ctx); err != nil {
			return err
		}
		s.update(func() { s.archive = archive })
	} else if err := archive.stillThere(ctx); err != nil {
		s.adopted = false
		return err
	}
	if !s.adopted {
		if err := archive.store.Adopt(); err != nil {
			return err
		}
		s.adopted = true
	}
	snapshots, _, err := archive.snapshots(ctx)
	if err != nil {
		return err
	}
	last, err := archive.lastSegment(ctx, snapshots)
	tail := &segment{header: header{Cluster: archive.cluster}}
	if err == nil && last > 0 {
		tail, err = archive.segment(ctx, last)
	}
	if at := slices.IndexFunc(snapshots, func(s Snapshot) bool { return s.Segment == last }); at >= 0 && isMissing(err) {
		tail, err = archive.before(ctx, snapshots[at]) // Only that still names it, so it is written again.
	}
	if f, flawed := errors.AsType[*Flaw](err); flawed && f.Kind != Missing {
		return refusal{fmt.Errorf("the archive's last segment cannot be followed, since %w. Put back a sound copy, or move it away to have it written again", f)}
	}
	if err != nil {
		return err
	}
	if _, saved := s.head(); tail.Number < saved || s.hasLostTail(tail, snapshots) {
		s.Log.Warn("the store lacks a segment that it had, so the archive is read afresh", "had", saved, "last", tail.Number)
		s.update(func() {
			s.saved, s.spoilt, s.setBack = progress{}, 0, true
			s.caughtUp, s.owed = false, math.MaxUint64 // until it has caught up again
		})
		s.marked = 0 // which may have gone too
	}
	s.tail, s.tailAt, s.lostTail, s.draft, s.drained, s.missed = tail, time.Now(), nil, nil, false, time.Time{}
	s.publish(tail.Number, tail)
	return nil
}

// hasLostTail reports whether a tail that was missed has neither come back as the last, nor been pruned by another archiver.
func (s *shipper) hasLostTail(last *segment, snapshots []Snapshot) bool {
	lost := s.lostTail
	return lost != nil && lost.sum != last.sum && (len(snapshots) == 0 || lost.Number >= firstNeeded(snapshots))
}

// hasTail reports whether the store still has the tail, and forgets it if not. It may have been pruned, or an earlier copy put back.
func (s *shipper) hasTail(ctx context.Context) (there bool, err error) {
	if s.tail.sum == "" {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, storeWithin)
	defer cancel()
	defer s.watchStore()()
	if there, err = s.Store.Has(ctx, s.tail.name()); err == nil && !there {
		s.tail, s.lostTail, s.adopted = nil, s.tail, false
	}
	return there, err
}

func isMissing(err error) bool {
	f, flawed := errors.AsType[*Flaw](err)
	return flawed && f.Kind == Missing
}

// before returns the segment before a snapshot's first. If that has gone too, it returns an empty one that ends at the snapshot.
func (a *Archive) before(ctx context.Context, s Snapshot) (*segment, error) {
	if previous, err := a.segment(ctx, s.Segment-1); !isMissing(err) {
		return previous, err
	}
	file, err := a.store.Open(ctx, s.Name())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	meta, _, err := storage.ReadSnapshotFile(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.Name(), err)
	}
	return &segment{header: header{Cluster: a.cluster, Number: s.Segment - 1, After: meta.Position, AfterIndex: s.Index, Index: s.Index, Time: s.Time.UnixNano()}}, nil
}

// open begins an archive only in a place where neither the state nor a replica has one, since a folder that is not mounted looks empty too.
func (s *shipper) open(ctx context.Context) (*Archive, error) {
	best, all, err := s.sources.serving()
	if err != nil {
		return nil, err
	}
	heardEnough := all || s.hasWaitedEnough()
	remembered := s.sources.remembered() // before the store is asked, since another archiver may be beginning it
	there, err := s.Store.Has(ctx, manifestName)
	if err == nil && !there && !remembered && heardEnough {
		if remembered, err = s.isNoted(ctx, best[0]); remembered {
			there, err = s.Store.Has(ctx, manifestName)
		}
	}
	switch {
	case err != nil:
		return nil, err
	case !there && remembered:
		return nil, fmt.Errorf("%s holds no archive, although the cluster has one there. Mount it, or put it back. "+
			"If it is gone for good, an operator must run `rulebook archive --retire --to %[1]s`, and a new one then begins", s.Store)
	case !there && !heardEnough:
		return nil, errUnheard
	case !there:
		if err := checkRoom(best); err != nil {
			return nil, err
		}
	}
	return claim(ctx, s.Store, best[0].Cluster)
}

// checkRoom refuses to begin an archive whose archiver could not be away without a gap, or a stop.
func checkRoom(serving []source) error {
	for _, r := range serving {
		if r.NoRoom != "" {
			return refusal{fmt.Errorf("voter %s has no room for an archive: %s. None was begun. Enlarge its volume, or remove other files from it", r.Name, r.NoRoom)}
		}
	}
	return nil
}

// hasWaitedEnough reports whether a new archive may begin without the replicas that are unheard.
// An archiver reports to every voter, and they tell each other, so a majority that serves knows of any archive that has run for a moment.
func (s *shipper) hasWaitedEnough() bool {
	grace, majority := s.sources.grace()
	if majority && s.quorate.IsZero() {
		s.quorate = time.Now()
	}
	return majority && time.Since(s.quorate) >= grace
}

// gather adds to the draft until it is due.
func (s *shipper) gather(ctx context.Context) error {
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

// save adds the draft to the store. If another archiver was first, this one carries on from that one's segments.
func (s *shipper) save(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeWithin)
	defer cancel()
	defer s.watchStore()()
	archive, _ := s.head()
	err := archive.stillThere(ctx)
	if err == nil && s.tail.sum != "" && time.Since(s.tailAt) >= staleAfter {
		switch there, err := archive.segment(ctx, s.tail.Number); {
		case isMissing(err):
			s.tail, s.lostTail = nil, s.tail
			return nil
		case err == nil && there.sum != s.tail.sum:
			s.tail = nil
			return nil
		case isFlaw(err): // It is still followed, since a later snapshot leads past it.
			s.Log.Error("the archive has a flaw, and will go on from a new snapshot", "flaw", err)
			s.update(func() { s.spoilt, s.owed, s.flaw = s.tail.Number, s.draft.Number, lasting(err) })
		}
	}
	follows := err == nil
	if follows {
		follows, err = s.hasTail(ctx) // or this would leave a hole that the replicas can still fill
	}
	if follows {
		err = s.Store.Create(ctx, s.draft.name(), s.draft.encode())
		follows = err == nil
	}
	if follows {
		// A number is also free once it has been pruned. The one before has then gone too.
		follows, err = s.hasTail(ctx)
	}
	if follows {
		if s.draft.After != s.tail.end() {
			s.update(func() { s.owed = s.draft.Number }) // no earlier snapshot leads past a gap
		}
		s.tail, s.tailAt, s.draft = s.draft, time.Now(), nil
		s.publish(s.tail.Number, s.tail)
		return s.markEnd(ctx)
	}
	// Even an error may have left the segment there, so only the store can say where the log ends.
	if s.tail = nil; errors.Is(err, fs.ErrExist) {
		s.update(func() { s.noteCaughtUp(s.draft.Number) }) // it is ready to take over, even if it never wins
		return nil
	}
	return err
}

// markEnd notes in the store how far the log has reached, and only then removes its earlier mark.
func (s *shipper) markEnd(ctx context.Context) error {
	earlier := s.marked
	if s.tail.Index == earlier {
		return nil
	}
	if err := s.Store.Create(ctx, endName(s.tail.Index), nil); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	s.marked = s.tail.Index
	return s.Store.Remove(ctx, endName(earlier))
}

// publish says that the store holds so many segments, and with them all that the given one does.
func (s *shipper) publish(segments uint64, like *segment) {
	s.update(func() {
		s.saved = progress{segments, like.end().Index, like.Index, max(like.Time, s.saved.time)}
		s.noteCaughtUp(segments)
	})
}

// noteCaughtUp takes the segment that holds all that the shipper has read.
func (s *shipper) noteCaughtUp(segment uint64) {
	if s.drained && !s.caughtUp {
		s.caughtUp, s.owed = true, segment
	}
}
