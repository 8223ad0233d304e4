package node

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/node/storage"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/wire"
	"example.com/rulebook/internal/size"
)

// The machine takes this much of the log at a time: enough for all its workers to share,
// and little enough that what it replaces can stay in memory.
const turnBatches, turnBytes = 64, 256 << 10

// ErrDiffers means that a replay did not get the results that the cluster had attested.
var ErrDiffers = errors.New("the results here differ from those of the cluster")

// Replay is a copy of the state outside any cluster: a snapshot, and whatever log has been run on it since.
// Backups are verified, and survivors salvaged, archives kept and new clusters restored, all with one of these.
type Replay struct {
	// AfterTurn, if it is set, may ask anything of the state after each few batches that Run has run, and wherever a term ends.
	AfterTurn func() error

	history  consensus.PackedHistory
	machine  *machine.Machine
	programs *programs
	at       consensus.Position
	results  map[uint64]result // of each batch that no seal has passed yet
	sealed   uint64            // batch
	attested uint64            // command
	endedAt  int64
	last     turn
	parsed   [turnBatches]wire.Batch
}

// result is the running hash after a batch, and the index of its last command.
type result struct {
	chain [16]byte
	index uint64
}

// turn is some batches that were run from a state to which the machine can still rewind.
type turn struct {
	at      consensus.Position
	index   uint64
	batches []consensus.Batch
	until   Until
}

// OpenReplay loads a snapshot's file as a replica would, and so checks its checksums and its digest.
func OpenReplay(snapshot io.Reader) (*Replay, error) {
	meta, state, err := storage.ReadSnapshotFile(snapshot)
	if err != nil {
		return nil, fmt.Errorf("this is not a sound backup: %w", err)
	}
	r := &Replay{programs: newPrograms(), at: meta.Position, sealed: meta.Index, history: meta.History}
	if r.machine, err = machine.Restore(state, machine.Options{Loader: r.programs, Workers: workers(), Yield: yieldCore, TraceSteps: 1, RecallBytes: recallBytes()}); err != nil {
		r.programs.Keep(nil)
		return nil, fmt.Errorf("the backup cannot be loaded: %w", err)
	}
	r.results, r.last = map[uint64]result{meta.Index: {r.machine.Chain(), r.Index()}}, turn{at: r.at, index: r.Index()}
	return r, nil
}

// Close frees the state.
func (r *Replay) Close() {
	r.machine.Close()
	r.programs.Keep(nil)
}

// Machine returns the state, to be looked at.
func (r *Replay) Machine() *machine.Machine { return r.machine }

// Position returns the last batch that the state holds whole.
func (r *Replay) Position() consensus.Position { return r.at }

// WritersHistory returns that of the replica from which the snapshot comes. It is zero if the snapshot does not say.
func (r *Replay) WritersHistory() consensus.History { return r.history.Unpack() }

// Index returns that of the last command in the state.
func (r *Replay) Index() uint64 { return r.machine.Index() }

// Attested returns the index of the last command whose results a seal has confirmed.
func (r *Replay) Attested() uint64 { return r.attested }

// Catalog returns the state's versions.
func (r *Replay) Catalog() *lifecycle.Catalog { return r.machine.Catalog() }

// Until bounds a replay: the state may hold no later index, logged time or version.
type Until struct {
	Index   uint64
	Time    int64
	Version uint32
}

// End is no bound at all.
var End = Until{math.MaxUint64, math.MaxInt64, math.MaxUint32}

// Emit hears of each command as it is run. What it is given is valid until it returns.
type Emit func(command []byte, receipt *machine.Receipt)

// Run runs the next batches, and checks the results against their seals. emit may be nil.
// If it reports that it has reached the bound, the state may end within a batch, and no more can be run.
func (r *Replay) Run(batches []consensus.Batch, until Until, emit Emit) (reached bool, err error) {
	for len(batches) > 0 && !reached && err == nil {
		n, bytes := 0, 0
		for ; n < min(len(batches), turnBatches) && bytes < turnBytes && batches[n].Term == batches[0].Term; n++ {
			bytes += len(batches[n].Data)
		}
		n, reached, err = r.turn(batches[:n], until, emit)
		if batches = batches[n:]; err == nil && r.AfterTurn != nil {
			err = r.AfterTurn()
		}
	}
	return reached || r.Index() == until.Index, err
}

// turn returns how many batches it ran whole. It stops early if they leave much to settle.
func (r *Replay) turn(batches []consensus.Batch, until Until, emit Emit) (whole int, reached bool, err error) {
	r.last = turn{r.at, r.Index(), batches, until}
	r.machine.Settle(r.Index())
	r.machine.Unload(append(modulesInUse(r.Catalog()), r.machine.TimerModules()...), r.programs.Keep)
	if whole, reached, err = r.apply(r.machine.ApplySome, batches, until, emit); err != nil || r.Catalog().Active().Number <= until.Version {
		return whole, reached, err
	}
	// Only running the log shows where a version begins, so the turn is undone, and run again up to there.
	next := r.Catalog().Versions[until.Version]
	if until.Index = next.First - 1; next.Why != protocol.BySchedule {
		until.Index-- // That command brought the version about, and wrote nothing of its own. A schedule takes no index.
	}
	r.last.until, r.endedAt = until, next.ActivatedAt
	if err := r.runAgain(); err != nil {
		return whole, true, err
	}
	if active := r.Catalog().Active().Number; active != until.Version {
		return whole, true, fmt.Errorf("no state has version %d, since its schedule began it at the very command that ended it. "+
			"Use --until-index %d for version %d, or --until-index %d for version %d", until.Version, r.Index(), active, r.Index()+1, next.Number)
	}
	return whole, true, nil
}

// EndedAt returns the logged time at which the next version was activated, if the replay has stopped just before that. Otherwise it is 0.
func (r *Replay) EndedAt() int64 { return r.endedAt }

func (r *Replay) rewind() {
	r.machine.Rewind(r.last.index)
	r.at = r.last.at
}

func (r *Replay) runAgain() error {
	r.rewind()
	_, _, err := r.apply(r.machine.ApplyAll, r.last.batches, r.last.until, nil)
	return err
}

// CoveredBy reports whether a seal vouches for every command in the state.
func (r *Replay) CoveredBy(seal wire.Seal) bool {
	return seal.Index > r.at.Index || seal.Index == r.at.Index && r.results[seal.Index].index == r.Index()
}

// Confirm checks a state that has reached its bound against a seal that covers it. It runs on as far as the seal, and then
// comes back. The batches must include all from the bound to the seal.
// If this binary cannot run that far, the state stays unconfirmed, which is no error.
func (r *Replay) Confirm(batches []consensus.Batch, seal wire.Seal) (err error) {
	if seal.Index == r.at.Index {
		return r.Check(seal)
	}
	r.rewind()
	var ahead []consensus.Batch
	for _, b := range slices.Concat(r.last.batches, batches) {
		if b.Index == r.at.Index+uint64(len(ahead))+1 && b.Index <= seal.Index {
			ahead = append(ahead, b)
		}
	}
	for some := range slices.Chunk(ahead, turnBatches) {
		if _, _, err = r.apply(r.machine.ApplyAll, some, End, nil); err != nil {
			break
		}
	}
	if _, halted := errors.AsType[*machine.Halt](err); halted || err == nil {
		err = r.Check(seal)
	}
	return cmp.Or(err, r.runAgain())
}

func (r *Replay) apply(run func([]machine.Batch) error, batches []consensus.Batch, until Until, emit Emit) (whole int, reached bool, err error) {
	var work []machine.Batch
	var differs error
	room, end := until.Index-r.Index(), r.Index()
	before := result{r.machine.Chain(), r.Index()}
	for i := 0; i < len(batches) && !reached; i++ {
		b := &r.parsed[i]
		if err := b.Parse(batches[i].Data); err != nil {
			return 0, false, err
		}
		if b.Time > until.Time {
			room = 0
		}
		next := machine.Batch{Time: b.Time, Commands: b.Commands[:min(uint64(len(b.Commands)), room)]}
		if emit != nil {
			next.Emit = func(i int, receipt *machine.Receipt) { emit(b.Commands[i], receipt) }
		}
		if reached = len(next.Commands) < len(b.Commands) || b.Time > until.Time; !reached {
			next.Done = func() {
				r.machine.NoteLandmark(machine.Landmark{Era: uint64(consensus.EraOf(batches[i].Term)), Index: before.index, Chain: before.chain})
				before = result{r.machine.Chain(), r.Index()}
				r.at, r.results[batches[i].Index] = batches[i].Position, before
				whole, differs = whole+1, cmp.Or(differs, r.Check(b.Seal))
			}
		}
		work, room, end = append(work, next), room-uint64(len(next.Commands)), end+uint64(len(next.Commands))
	}
	err = run(work)
	return whole, reached && r.Index() == end, cmp.Or(differs, err)
}

// Check compares the results with a seal, if that is for a recent batch which has been run.
func (r *Replay) Check(seal wire.Seal) error {
	own, ok := r.results[seal.Index]
	if ok && own.chain != seal.Hash {
		r.attested = min(r.attested, max(own.index, 1)-1) // A resolve may contradict an earlier seal.
		return fmt.Errorf("by index %d %w. Either this is not the binary that the replicas run, or an operator resolved a fork there", own.index, ErrDiffers)
	}
	r.attested = max(r.attested, own.index)
	for ; r.sealed < min(seal.Index, r.at.Index); r.sealed++ {
		delete(r.results, r.sealed)
	}
	return nil
}

func modulesInUse(c *lifecycle.Catalog) (modules []protocol.Hash) {
	for _, m := range append(c.Needed(0, size.Memory()), c.Complete()...) {
		modules = append(modules, m.Hash)
	}
	return modules
}

// CancelSchedule cancels the scheduled upgrade. No log leads to that state, so no more can be run after it.
func (r *Replay) CancelSchedule() { r.machine.Unschedule() }

// Pause pauses the timers and the sweep. Like CancelSchedule, it comes last.
func (r *Replay) Pause() { r.machine.PauseBackground() }

// Trust trusts a caller, if the state's level can. Like CancelSchedule, it comes last.
func (r *Replay) Trust(name string) error { return r.machine.TrustCaller(name) }

// WriteBackup writes the state as a snapshot's file.
func (r *Replay) WriteBackup(w io.Writer) error { return r.WriteBackupFor(w, "") }

// WriteBackupFor is WriteBackup for a file that says which archive it belongs to.
func (r *Replay) WriteBackupFor(w io.Writer, archive string) error {
	state, meta := r.machine.Snapshot(), r.meta()
	defer state.Close()
	meta.Archive = archive
	// A mirror reads there what an override has kept. The marks are left out, since they differ between replicas.
	if h := r.WritersHistory(); archive != "" && consensus.EraOf(h.Began) == consensus.EraOf(r.at.Term) {
		meta.History = consensus.History{Began: h.Began, Kept: h.Kept}.Pack()
	}
	return storage.WriteSnapshotFile(w, meta, state)
}

func (r *Replay) meta() consensus.SnapshotMeta {
	return consensus.SnapshotMeta{
		Position: r.at, Decided: r.at.Term, Command: r.Index(), Level: r.Catalog().Level,
		Version: r.Catalog().Active().Number, Unconverted: r.machine.Usage().Unconverted,
	}
}
