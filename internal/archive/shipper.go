package archive

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"example.com/rulebook/internal/replica/wire"
)

const (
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
		err = s.create(ctx)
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

func (s *shipper) create(ctx context.Context) error {
	data, err := s.draft.encode(s.Cluster.Credentials)
	if err != nil {
		return err
	}
	return s.Store.Create(ctx, s.draft.name(), data)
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
