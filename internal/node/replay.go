package node

import (
	"fmt"
	"io"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/node/storage"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/wire"
)

// Replay runs a copy of a replica's log on a copy of its snapshot, outside any cluster.
type Replay struct {
	machine *machine.Machine
	at      consensus.Position
	chains  map[uint64][16]byte // the running hash after each batch that no seal has passed yet
	sealed  uint64              // batch
}

// Replaying loads a snapshot's file, and gives it to f for as long as f runs.
func Replaying(snapshot io.Reader, f func(*Replay) error) error {
	var failure error
	_, err := inspectBackup(snapshot, func(meta consensus.SnapshotMeta, m *machine.Machine) {
		failure = f(&Replay{machine: m, at: meta.Position, chains: map[uint64][16]byte{}, sealed: meta.Index})
	})
	if err != nil {
		return err
	}
	return failure
}

// Position returns the last batch in the state.
func (r *Replay) Position() consensus.Position { return r.at }

// Index returns that of the last command in the state.
func (r *Replay) Index() uint64 { return r.machine.Index() }

// Catalog returns the state's versions.
func (r *Replay) Catalog() *machine.Catalog { return r.machine.Catalog() }

// Apply runs the next batch, and checks the results so far against its seal. emit may be nil.
func (r *Replay) Apply(b consensus.Batch, emit func(command []byte, receipt *machine.Receipt)) error {
	var contents wire.Batch
	err := contents.Parse(b.Data)
	if err != nil {
		return err
	}
	if chain, ok := r.chains[contents.Seal.Index]; ok && chain != contents.Seal.Hash {
		return fmt.Errorf("by index %d this machine's results differ from those of the cluster: use the binary that the replicas run", r.Index())
	}
	for ; r.sealed < contents.Seal.Index; r.sealed++ {
		delete(r.chains, r.sealed)
	}
	err = r.machine.Apply(contents.Time, contents.Commands, func(i int, receipt *machine.Receipt) {
		if emit != nil {
			emit(contents.Commands[i], receipt)
		}
	})
	r.machine.Settle(r.Index())
	r.at, r.chains[b.Index] = b.Position, r.machine.Chain()
	return err
}

// WriteBackup writes the state as a backup.
func (r *Replay) WriteBackup(w io.Writer) error {
	state := r.machine.Snapshot()
	defer state.Close()
	return storage.WriteSnapshotFile(w, consensus.SnapshotMeta{
		Position: r.at, Decided: r.at.Term, Command: r.Index(),
		Version: r.Catalog().Active().Number, Unconverted: r.machine.Usage().Unconverted,
	}, state)
}
