package storage

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"slices"

	"example.com/rulebook/internal/replica/consensus"
)

// A blank disk cannot tell a cluster's first start from a later loss of its data. An operator who knows that it
// is the first gives it the first state, and addresses it by a random name. That name lies in the log's folder,
// so that a disk which loses its log, in whatever way, also loses its name.
const volumeName = "volume"

// NameVolume gives the disk a name if it has none, provided that its log is blank and empty. Call it before any Save.
func (d *Disk) NameVolume() error {
	if !d.saved.Blank || d.saved.Last > 0 || d.doubt != nil {
		return nil
	}
	var name string
	err := d.log.dir.readSealed(volumeName, &name)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrDamaged) {
		name = rand.Text()
		err = d.log.dir.writeSealed(volumeName, name)
	}
	if err == nil {
		d.volume.Store(&name)
	}
	return err
}

// Volume returns the name that NameVolume gave, for as long as the log stays empty.
func (d *Disk) Volume() string {
	if name := d.volume.Load(); name != nil {
		return *name
	}
	return ""
}

func (d *Disk) noteUse(writes []consensus.Write) {
	if d.Volume() != "" && slices.ContainsFunc(writes, func(w consensus.Write) bool { return w.Reset != nil || len(w.Entries) > 0 }) {
		d.volume.Store(nil)
	}
}

// Bootstrap makes this one of a cluster's first disks, as Create would have. It does nothing unless the disk still
// has that name: its replica may have begun to catch up from the others. No replica may be running on it.
func (d *Disk) Bootstrap(volume string, nonce uint64, meta consensus.SnapshotMeta, state io.WriterTo) error {
	if volume == "" || volume != d.Volume() {
		return nil
	}
	if err := d.RaiseLevel(meta.Level); err != nil {
		return err
	}
	meta, history := meta.Bootstrapped(nonce)
	if _, err := d.shelf.write(context.Background(), meta, state, new(pacer)); err != nil {
		return err
	}
	// While it waited, the voter may have heard of a term from those that were given the state first, and voted in it.
	hard := d.log.head.HardState
	if hard.Commit = meta.Index; hard.Term < meta.Term {
		hard.Term, hard.Vote = meta.Term, 0
	}
	// The log comes last: until this write, the disk is blank, and can be bootstrapped again.
	return d.Save([]consensus.Write{{Reset: &meta.Position, Hard: &hard, History: &history, Proven: true}})
}
