// Package state manages the life of a replica's copy of the replicated state. It loads
// the state from a snapshot, fetching one from a peer if need be. It writes new snapshots,
// and trims the log behind them. It discards the state and starts again when that has
// diverged from the majority's, or is too far behind to catch up from the log.
//
//	Empty --> Fetching --> Empty --> Loading --> Live --> Empty
//
// Any of these phases may lead to Halted, which only a restart or an operator ends.
package state

import (
	"errors"
	"fmt"
	"io"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/apply"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/loop"
	"example.com/rulebook/internal/replica/members"
	"example.com/rulebook/internal/sandbox"
)

const fetchRetryTicks = 20

// Phase is where the state is in its life.
type Phase int

// The phases.
const (
	Empty    Phase = iota // there is no state, and nothing is under way to get one
	Fetching              // another replica's snapshot is being copied
	Loading               // its own snapshot is being read
	Live                  // the log is being executed
	Halted                // it will execute no more, but goes on saving the log and voting
)

// Disk holds at most one snapshot, and beside it at most one state that an operator has chosen.
type Disk interface {
	// Snapshot returns zero if there is none.
	Snapshot() consensus.SnapshotMeta
	// ReadSnapshot and its reader report proven damage, and only that, as consensus.ErrDamaged.
	ReadSnapshot() (io.ReadCloser, error)
	WriteSnapshot(consensus.SnapshotMeta, *machine.Snapshot) error
	// FetchSnapshot replaces the snapshot with a copy of another replica's. Unless
	// within is 0, it gives up as soon as it is plain that it would take longer, with context.DeadlineExceeded.
	FetchSnapshot(from cluster.Replica, within time.Duration) error
	DiscardSnapshot() error
	// SnapshotOwed reports whether the last snapshot was put off, and there is now room for one.
	SnapshotOwed() bool
	// RoomForLog returns by how many bytes the log could grow when the snapshot came, and still leave room for the next. It may be negative.
	RoomForLog() int64

	// Chosen returns zero if there is none. Writing or fetching one replaces the last.
	Chosen() consensus.SnapshotMeta
	WriteChosen(consensus.SnapshotMeta, *machine.Snapshot) error
	FetchChosen(from cluster.Replica, order uint64) error
	// AdoptChosen makes it the snapshot, atomically.
	AdoptChosen() error
	DiscardChosen() error

	// SaveEvidence keeps the record of a fork, and says where.
	SaveEvidence(Evidence) (path string, err error)
}

// Log is the log that the state follows.
type Log interface {
	Term() uint64
	Base() uint64
	Commit() uint64
	Holds(consensus.Position) bool
	History() consensus.History
	SetSnapshot(consensus.SnapshotMeta)
	Trim(index uint64)
}

// Others is the replicas that this one can turn to: the voters, or an observer's parent.
type Others interface {
	// SnapshotWanted returns the least batch that a snapshot must hold for the log to go on, or 0.
	SnapshotWanted() uint64
	// Source returns whom to copy such a snapshot from after so many failures, and the batch that it holds, or 0.
	Source(needed uint64, failures int) (from cluster.Replica, snapshot uint64)
	// Consult asks a replica that has released the given command.
	Consult(released uint64, q Inquiry)
	// Majority reports whether some members include a majority of every set of voters that may be in force.
	Majority(consensus.Set) bool
}

// Sizes are the amounts that follow from the machine's size, or that a simulation scales down.
type Sizes struct {
	// LogKept is how much log stays for replicas that are away, and LogMost how
	// much for those that are present and catching up.
	LogKept, LogMost uint64
	// A large state raises the first to KeptShare of its size. Heavy traffic raises the second, up to MostShare of that size.
	KeptShare, MostShare float64
	// SnapshotEvery is the time between snapshots of a small state.
	SnapshotEvery time.Duration
	// Restart is the time within which even the largest snapshot should be loaded, and the log after it replayed.
	Restart time.Duration
	// Doubled is the bytes of records that any snapshot may keep in memory after a sweep has replaced them, or 0 for no limit.
	Doubled uint64
	// Shortcut is what it takes to copy and load the smallest snapshot, and compile its rules.
	Shortcut time.Duration
	// LoadRate is how fast a snapshot is loaded, and at best copied, in bytes of state a second.
	LoadRate float64
	// Workers is how many can share the commands of a replay.
	Workers int
}

// Config is what a Keeper needs.
type Config struct {
	Loop    *loop.Loop
	Disk    Disk
	Log     Log
	Applier *apply.Applier
	Roster  *members.Roster
	Others  Others
	Sizes   Sizes
	Name    string
	Now     func() time.Time // the cluster's

	// OnLoaded follows the start of a new state, and OnAbandoned its end.
	OnLoaded, OnAbandoned func()
}

// Keeper moves the state from one phase to the next.
type Keeper struct {
	cfg        Config
	phase      Phase // never Fetching, which follows from what the snapshot lane does
	halt       string
	weighed    weighed
	unreadable consensus.SnapshotMeta // a snapshot that it kept, but could not load

	fetchAt       int // tick
	fetchFailures int
	crowdedOut    bool // the disk had no room for the snapshot that it must copy
	sourceless    bool
	shortcut      shortcut
	shortage      shortage

	space    status.Disk
	measured sizeAt // the snapshot that space counts

	Snapshots *Snapshots
	Forks     *Forks
	Choice    *Choice
	Trimmer   *Trimmer
}

// NewKeeper starts Empty.
func NewKeeper(cfg Config) *Keeper {
	k := &Keeper{cfg: cfg}
	k.Snapshots = &Snapshots{cfg: &k.cfg, keeper: k}
	k.Forks = &Forks{cfg: &k.cfg, keeper: k, Inquest: Inquest{cfg: &k.cfg, keeper: k}}
	k.Choice = &Choice{cfg: &k.cfg, keeper: k}
	k.Trimmer = &Trimmer{cfg: &k.cfg, keeper: k}
	k.Snapshots.note()
	return k
}

// Phase returns the present one.
func (k *Keeper) Phase() Phase {
	if k.phase == Empty && k.Snapshots.copying {
		return Fetching
	}
	return k.phase
}

// Live reports whether the Applier has a state.
func (k *Keeper) Live() bool { return k.phase == Live }

// WhyHalted says why it is, if it is.
func (k *Keeper) WhyHalted() string { return k.halt }

// Sourceless reports whether nobody within reach had the snapshot that it last wanted.
func (k *Keeper) Sourceless() bool { return k.sourceless }

// FailedCopies counts the attempts to copy a snapshot that have failed in a row.
func (k *Keeper) FailedCopies() int { return k.fetchFailures }

// Withholds reports whether others should not copy its snapshot, because it could not
// be loaded or is still being tried. A copy in an unknown format would halt them too.
func (k *Keeper) Withholds() bool {
	return k.phase == Loading || k.phase == Halted && k.Snapshots.onDisk == k.unreadable
}

// Halt ends execution for good.
func (k *Keeper) Halt(reason string) {
	k.halt, k.shortage = reason, shortage{}
	k.Choice.withdraw("it has halted")
	k.cfg.Loop.Log.Error("halted", "reason", reason)
	k.abandon(Halted)
}

// Stuck takes a turn of executing that ended in an error. It waits for memory, repairs a damaged state, and halts for anything else.
func (k *Keeper) Stuck(r apply.Result) {
	if sandbox.ShortOfMemory(r.Err) {
		k.awaitMemory(r.Err, turnRetryTicks)
		return
	}
	if halt, ok := errors.AsType[*machine.Halt](r.Err); ok && halt.Damaged() {
		k.Forks.unreadable(r.StuckAt, halt)
		return
	}
	k.fail(r.Err)
}

// fail halts for an error from executing or loading.
func (k *Keeper) fail(err error) {
	if halt, ok := errors.AsType[*machine.Halt](err); ok {
		k.Halt(fmt.Sprintf("it cannot run the command at index %d: %v. Nothing from that index on was applied here. "+
			"Mend this host or install a newer rulebook, and start it again", halt.Index, halt.Cause))
		return
	}
	k.Halt(fmt.Sprintf("it cannot load its state: %v. Mend this host or install a newer rulebook, and start it again", err))
}

// SkipAhead gives up the state for a later snapshot.
func (k *Keeper) SkipAhead() {
	k.cfg.Loop.Log.Info("skipping ahead to a snapshot", "from", k.cfg.Applier.Head().Command)
	k.abandon(Empty)
}

// abandon gives up the state, and all who wait for it.
func (k *Keeper) abandon(next Phase) {
	k.phase = next
	k.cfg.Applier.Abandon()
	k.Snapshots.Drop()
	k.Snapshots.grantWishes(errors.New("the replica had to give up its state; try another"))
	k.cfg.OnAbandoned()
}

// Obtain loads the snapshot if there is no state, and fetches one first
// if the one on the disk will not do.
func (k *Keeper) Obtain() {
	if k.Snapshots.copying || k.phase == Loading {
		return
	}
	if !k.Live() {
		k.cfg.Applier.Free()
	}
	if k.Choice.advance(); k.Snapshots.copying {
		return
	}
	needed := k.cfg.Others.SnapshotWanted()
	if k.phase == Empty {
		needed = max(needed, k.cfg.Log.Base(), k.Forks.pastFork, 1)
	}
	switch {
	case k.Snapshots.onDisk.Index < needed:
		k.fetch(needed)
	case k.phase == Empty && !k.cfg.Applier.Working() && !k.AwaitsMemory():
		k.load()
	}
}

func (k *Keeper) load() {
	l, meta, began := k.cfg.Loop, k.Snapshots.onDisk, k.cfg.Loop.Elapsed()
	k.phase, k.sourceless = Loading, false
	k.cfg.Applier.Load(meta, k.cfg.Disk.ReadSnapshot, func(r apply.Result) {
		switch _, unable := errors.AsType[*machine.Halt](r.Err); {
		case sandbox.ShortOfMemory(r.Err):
			k.phase = Empty
			k.awaitMemory(r.Err, loadRetryTicks)
		case unable:
			k.fail(r.Err)
		case errors.Is(r.Err, consensus.ErrDamaged):
			l.Log.Error("the snapshot is damaged; setting it aside to fetch another", "error", r.Err)
			k.phase = Empty
			k.Snapshots.copy(k.cfg.Disk.DiscardSnapshot, func(err error) {
				if err != nil {
					k.fail(errors.Join(r.Err, err))
				}
			})
		case r.Err != nil && k.cfg.Disk.Snapshot() != meta: // it proved damaged while a peer was copying it
			k.phase = Empty
			k.Snapshots.note()
		case r.Err != nil:
			k.unreadable = meta
			k.Halt(fmt.Sprintf("it cannot load its snapshot: %v. That proves no damage, so the snapshot was kept. "+
				"Start it again with the rulebook that wrote the snapshot, and replace the disk if an I/O error lasts", r.Err))
		default:
			l.Log.Info("snapshot loaded", "index", meta.Command, "version", meta.Version, "took", l.Elapsed()-began)
			k.phase, k.Forks.pastFork, k.shortage = Live, 0, shortage{}
			k.Trimmer.released = 0
			k.Snapshots.stored = sizeAt{meta.Index, k.cfg.Applier.Head().Usage.Size()}
			k.measured = k.Snapshots.stored
			k.Snapshots.gauge, k.Snapshots.begunAt = gauge{}, 0
			k.cfg.OnLoaded()
		}
	})
}

func (k *Keeper) source(needed uint64) (from cluster.Replica, snapshot uint64) {
	return k.cfg.Others.Source(needed, k.fetchFailures)
}

func (k *Keeper) fetch(needed uint64) {
	l := k.cfg.Loop
	if l.Ticks() < k.fetchAt {
		return
	}
	from, offered := k.source(needed)
	if k.sourceless = offered == 0; k.sourceless {
		return
	}
	l.Log.Info("fetching a snapshot", "from", from.Name)
	k.Snapshots.copy(func() error { return k.cfg.Disk.FetchSnapshot(from, 0) }, func(err error) {
		k.fetchAt = l.Ticks() + fetchRetryTicks
		if k.noteFetch(err); err == nil {
			k.fetchFailures, k.Snapshots.alarm = 0, ""
			return
		}
		k.fetchFailures++
		k.Snapshots.alarm = fmt.Sprintf("fetching a snapshot from %s failed, and will be tried again: %v", from.Name, err)
		l.Log.Warn("fetching a snapshot failed", "from", from.Name, "error", err)
	})
}
