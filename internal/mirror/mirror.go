// Package mirror keeps a PostgreSQL database current with an archive: the entries, a history for each key, and the rules' totals.
//
//	archive --> follower: replays --> workers: rows of text --> held until attested --> booker: history, totals, position
//	                 \--> keys that have changed --> their latest values ------------------------> filers: entries
//
// Why it is right:
//
//  1. Nothing is written before a seal of the cluster's covers it (archive.Held).
//  2. One transaction writes the movements of whole commands, adds them to the totals, and moves the position from the value that it
//     expects. So each is booked once, and no sum has half a transfer. The history is whole up to that position (booker.go).
//  3. Only the holder of a lock writes, and it first ends every session of the holder before it. All its sessions are on one server (database.go).
//  4. After any trouble it begins afresh from the position in the database, and checks that position's hash against its replay (start.go).
//  5. An entry's shares are a pure function of the entry and the catalog, and every change of either is booked. So a key's
//     movements add up to its shares, and come in the order of both their indexes and their times (reader.go).
//     Where the log does not lead on, a census books whatever differs (census.go).
//  6. Entries are written apart, and give way to the history, so that a rewrite of them all does not hold it up. They are never ahead of the position, and
//     writing one twice does no harm. Their own position says from where a replay must find the keys that have changed (changed.go).
//
// journal/mirror.md has the designs that were rejected.
package mirror

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/internal/archive"
)

// Config is what a mirror needs.
type Config struct {
	// Open opens the archive, afresh after any trouble.
	Open     func(context.Context) (*archive.Archive, error)
	Database *Address
	// Since is the logged time from which an empty database gets its history, if the archive reaches back to it.
	Since time.Time
	// KeptThrough is the operator's word for the last index that a restore or an override kept. It counts only if the archive does not say.
	KeptThrough *uint64
	// Keep is how long history is kept, and KeepMovements the rows that move a total.
	Keep, KeepMovements time.Duration
	// Connections is how many write the history, and how many the entries.
	Connections int
	Log         *slog.Logger
	Metrics     *Metrics
	// Ready is called once, when the database has all that the archive had at the start.
	Ready func(index uint64)
}

const leastPause, mostPause = 500 * time.Millisecond, 15 * time.Second

// A service is a mirror, with what it remembers from one attempt to the next.
type service struct {
	Config
	programs programs
	reached  bool // both the archive and the database, at some time
	worked   bool // The booker has done a batch.
	ready    bool
	nul      nulSpelling
	dropping sync.Mutex // keeps a partition from going while the booker needs it. Nobody waits for it within a transaction
	detours  detours
	detoured bool // by the last attempt
}

// Run follows the archive until ctx ends, or it meets an error that trying again cannot cure.
// So that a mistake shows at once, that includes an archive or a database which is out of reach at the start.
func Run(ctx context.Context, c Config) error {
	s := &service{Config: c}
	defer s.programs.close()
	for pause := leastPause; ; pause = min(2*pause, mostPause) {
		began := time.Now()
		err := explain(s.attempt(ctx))
		switch {
		case ctx.Err() != nil:
			return nil
		case !s.reached || isLasting(err, s.worked):
			return err
		case codeOf(err) == untranslatable && s.nul == exactNul:
			pause, s.nul = leastPause, legibleNul
			s.Log.Warn(`an index cannot take a NUL in JSON, so this mirror will write each as \uFFFD. Put legible() in that index to keep them`)
		case s.detoured || time.Since(began) > time.Minute:
			pause, s.detoured = leastPause, false
		}
		s.Metrics.setbacks.Inc()
		s.Log.Warn("the mirror is held up, and will go on from the database's position", "error", err, "in", pause)
		sleep(ctx, pause)
	}
}

// attempt follows the archive until there is an error.
func (s *service) attempt(ctx context.Context) (err error) {
	a, err := s.Open(ctx)
	if err != nil {
		return err
	}
	db, err := s.Database.open(ctx)
	if err != nil {
		return err
	}
	defer db.close()
	s.reached = true
	if err := db.takeOver(ctx, s.Log, s.Metrics); err != nil {
		return err
	}
	ctx, end := context.WithCancelCause(ctx)
	var holding errgroup.Group
	holding.Go(func() error { end(db.hold(ctx)); return nil })
	defer holding.Wait()
	defer end(nil)
	if err = s.follow(ctx, a, db); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return db.blameIndexes(ctx, err)
}

// follow runs the stages. If the archive fails, those that write first finish what has been attested.
func (s *service) follow(ctx context.Context, a *archive.Archive, db *database) error {
	sessions, err := db.sessions(ctx, 2+2*s.Connections)
	if err != nil {
		return err
	}
	lanes, filers := sessions[2:2+s.Connections], sessions[2+s.Connections:]
	for _, session := range sessions[2:] { // A crash that takes back one of their commits takes back every later position too.
		if _, err := session.Exec(ctx, `SET synchronous_commit = off`); err != nil {
			return err
		}
	}
	from, err := readPosition(ctx, sessions[0])
	if err != nil {
		return err
	}
	start, err := s.findStart(ctx, a, sessions[0], from)
	if err != nil {
		return err
	}
	defer start.state.Close()
	s.Metrics.noteStart(from, from.is(lineOf(start.head)) && from.index >= start.head.Index)
	s.Log.Info("following the archive", "database", s.Database.String(), "mirrored", from.index, "snapshot", start.state.Index())

	batches, filings, slots := make(chan *batch, waitingBatches), make(chan *filing, waitingFilings), make(chan struct{}, waitingFilings)
	idle := make(chan struct{})
	b := &booker{service: s, session: sessions[0], lanes: lanes, idle: idle, at: from}
	if err := b.prepare(ctx); err != nil {
		return err
	}
	writers, writing := errgroup.WithContext(ctx)
	tidying, stopTidying := context.WithCancel(writing)
	writers.Go(func() error { return s.tidy(tidying, sessions[1]) })
	writers.Go(func() error {
		defer close(filings)
		defer close(idle)
		return b.run(writing, batches, filings)
	})
	writers.Go(func() error {
		defer stopTidying()
		return s.file(writing, filers, filings, slots, idle, start.head.Index)
	})
	f := newFollower(s, start, batches, slots)
	stopped := f.run(writing)
	close(batches)
	err = writers.Wait()
	if s.detours.keepFor(lineOf(start.head), b.at); err != nil {
		return err
	}
	s.detoured = s.detours.note(start.state, stopped)
	return stopped
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
