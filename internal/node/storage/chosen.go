package storage

import (
	"context"
	"errors"
	"io"
	"os"

	"example.com/rulebook/internal/replica/consensus"
)

// A state that an operator has chosen is not final until a majority holds it. Until
// then it lies on a shelf of its own, where no reader of snapshots can meet it.

// Chosen describes that state, or is zero.
func (d *Disk) Chosen() Snapshot {
	s, _ := d.chosen.newest()
	return s
}

// WriteChosen is WriteSnapshot for such a state.
func (d *Disk) WriteChosen(ctx context.Context, meta consensus.SnapshotMeta, state io.WriterTo) error {
	_, err := d.chosen.write(ctx, meta, state, &d.writePace)
	return err
}

// ServeChosen is the other end of FetchChosen.
func (d *Disk) ServeChosen(stream io.ReadWriter) error { return d.serve(d.chosen, stream) }

// FetchChosen is FetchSnapshot for the state of one order, and takes no other.
func (d *Disk) FetchChosen(ctx context.Context, stream io.ReadWriter, order uint64) error {
	_, err := d.chosen.fetchFrom(ctx, stream, order)
	return err
}

// AdoptChosen makes it the latest snapshot, atomically. Those who are copying it can finish.
func (d *Disk) AdoptChosen(ctx context.Context) error {
	return d.takeChosen(ctx, func(ctx context.Context, im *image) error {
		ctx, leave, err := d.shelf.enter(ctx)
		if err != nil {
			return err
		}
		defer leave()
		if err := d.shelf.makeRoom(ctx, "", false); err != nil {
			return err
		}
		d.shelf.number++
		name := imageName(d.shelf.number)
		if err := d.chosen.dir.moveTo(im.name, d.shelf.dir, name); err != nil {
			// Unlike a new file, it must not be lost, so it goes back for the next attempt.
			if moved, _ := d.shelf.dir.has(name); moved {
				err = errors.Join(err, d.shelf.dir.moveTo(name, d.chosen.dir, im.name))
			}
			return err
		}
		d.shelf.install(name, im.Snapshot)
		return nil
	})
}

// DiscardChosen removes it, durably.
func (d *Disk) DiscardChosen(ctx context.Context) error {
	return d.takeChosen(ctx, func(_ context.Context, im *image) error {
		im.remove() // which tries once, and only logs a failure
		if err := d.chosen.dir.fs.Remove(d.chosen.dir.file(im.name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		return d.chosen.dir.sync()
	})
}

// tidyChosen removes a copy that broke off, which would otherwise stay until the next order. A failure costs only space.
func (d *Disk) tidyChosen(ctx context.Context) {
	if ctx, leave, err := d.chosen.enter(ctx); err == nil {
		defer leave()
		_ = d.chosen.makeRoom(ctx, "", false)
	}
}

// takeChosen empties the shelf, of whose latest file dispose takes care.
func (d *Disk) takeChosen(ctx context.Context, dispose func(context.Context, *image) error) error {
	s := d.chosen
	ctx, leave, err := s.enter(ctx)
	if err != nil {
		return err
	}
	defer leave()
	s.mu.Lock()
	im, retired := s.latest, s.retired
	s.mu.Unlock()
	if im == nil {
		return ErrNoSnapshot
	}
	for _, old := range retired {
		old.remove() // or the next start would take it for the latest
	}
	if err := s.dir.sync(); err != nil {
		return err
	}
	if err := dispose(ctx, im); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.latest = nil
	return nil
}
