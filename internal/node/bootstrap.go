package node

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"

	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/durable"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/node/storage"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/consensus"
)

// writeFirstState writes the file that an operator later sends to each voter's Bootstrap.
func writeFirstState(dir string, meta consensus.SnapshotMeta, m *machine.Machine) error {
	view := m.Snapshot()
	defer view.Close()
	return durable.OS.Create(filepath.Join(dir, cluster.FirstStateFile), 0o600, func(file *os.File) error {
		return storage.WriteSnapshotFile(file, meta, view)
	})
}

// firstVolume returns the name of an empty volume, unless there is a sign that the cluster has served.
func (n *Node) firstVolume() string {
	if n.book.KnowsOfChanges() {
		return ""
	}
	return n.disk.Volume()
}

// Bootstrap reads and checks the cluster's first state, if it is meant for this volume. After restart, Close puts it on the disk.
func (n *Node) Bootstrap(volume string, nonce uint64, file io.Reader) (restart func(), err error) {
	if volume == "" || volume != n.firstVolume() {
		return nil, fmt.Errorf("replica %s is not on the empty volume that this first state is meant for, and nothing was changed", n.name)
	}
	spool, err := os.CreateTemp(n.disk.dir, cluster.FirstStateFile)
	if err != nil {
		return nil, err
	}
	// With no name, the file outlives no crash.
	if err := errors.Join(os.Remove(spool.Name()), checkFirstState(io.TeeReader(file, spool))); err != nil {
		spool.Close()
		return nil, fmt.Errorf("replica %s did not take the first state: %w", n.name, err)
	}
	return n.restartAfter(func() error {
		defer spool.Close()
		n.log.Info("putting the cluster's first state on its volume")
		meta, state, err := storage.ReadSnapshotFile(io.NewSectionReader(spool, 0, math.MaxInt64))
		if err != nil {
			return err
		}
		return n.disk.Bootstrap(volume, nonce, meta, bufio.NewReader(state))
	}), nil
}

func checkFirstState(file io.Reader) error {
	meta, state, err := storage.ReadSnapshotFile(file)
	if err != nil {
		return err
	}
	if err := release.Check(meta.Level); err != nil {
		return fmt.Errorf("it is at %w", err)
	}
	_, err = io.Copy(io.Discard, state)
	return err
}
