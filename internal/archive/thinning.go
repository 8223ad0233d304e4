package archive

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"
)

// thin removes the snapshots that retain leaves out, but each only once the log has been seen to lead to it from one that stays.
// Beyond a flaw, a snapshot is the only way to the indexes that follow it.
// Beyond the raise to signed archives, an unsigned one is no way at all.
// Thinning takes a while, so it is left to the next snapshot whenever the archiver needs the keeper in order to be ready, or to stop.
func (k *keeper) thin(ctx context.Context, archive *Archive, verified Snapshot) error {
	snapshots, err := archive.dated(ctx)
	at := slices.IndexFunc(snapshots, func(s Snapshot) bool { return s.Name() == verified.Name() })
	if err != nil || at < 0 {
		return err
	}
	stay, dropped := retain(snapshots[:at+1], k.Keep)
	base := stay[0]
	for _, s := range snapshots[slices.Index(snapshots, base):at] {
		if !slices.Contains(dropped, s) || slices.Contains(k.needed, s.Name()) {
			base = s
			continue
		}
		if first, err := archive.isFirstSigned(ctx, base, s); err != nil {
			return err
		} else if first {
			base = s
			continue
		}
		alone := base == stay[0] || base.Copied || slices.Contains(dropped, base)
		failure := k.leads(ctx, archive, base, s, alone || base.Name() != k.thinnedFrom)
		if failure == errWaiting {
			return nil
		}
		// Another archiver may meanwhile have made s the oldest.
		if there, err := archive.store.Has(ctx, base.Name()); err != nil || !there || ctx.Err() != nil {
			return err
		}
		if failure == nil {
			k.thinnedFrom = base.Name()
			if err := archive.store.Remove(ctx, s.Name()); err != nil {
				return err
			}
			continue
		}
		k.Log.Warn("a snapshot stays, since the archive may not lead to it from an earlier one", "index", s.Index, "error", failure)
		k.noteDamage(ctx, archive, base, failure)
		if base = s; isFlaw(failure) {
			k.needed = append(k.needed, s.Name())
		}
	}
	return nil
}

// leads reads the log between two snapshots, and the earlier of them too if it is told to.
func (k *keeper) leads(ctx context.Context, archive *Archive, from, to Snapshot, whole bool) error {
	var before *segment
	for next, err := range archive.segments(ctx, from.Segment, to.Segment) {
		if !k.isBased() {
			return errWaiting
		}
		if err == nil && before != nil {
			err = next.follows(before)
		}
		if err != nil {
			return err
		}
		if before = next; k.rate() > 0 {
			sleep(ctx, time.Duration(next.size())*time.Second/time.Duration(k.rate()))
		}
	}
	if _, err := archive.place(ctx, from); err != nil || !whole {
		return err
	}
	return archive.check(ctx, from.Name(), from, k.rate())
}

// checker returns what prune needs. Like thinning, it is left to the next snapshot while the keeper has yet to catch up.
func (k *keeper) checker(ctx context.Context, archive *Archive) func(Snapshot) error {
	return func(s Snapshot) error {
		failure := k.leads(ctx, archive, s, s, true)
		if failure == nil { // The read is long, and another archiver may meanwhile have thinned it out.
			_, failure = archive.store.Written(ctx, s.Name())
		}
		if failure != nil && failure != errWaiting && ctx.Err() == nil {
			k.Log.Warn("a snapshot stays beyond --keep, since the next may not be usable", "next", s.Index, "error", failure)
			k.noteDamage(ctx, archive, s, failure)
		}
		return failure
	}
}

// noteDamage makes a lasting alarm of any damage that leads has met on its way from a snapshot.
func (k *keeper) noteDamage(ctx context.Context, archive *Archive, from Snapshot, failure error) {
	if isFlaw(archive.unlessPruned(ctx, from.Segment, failure)) || errors.Is(failure, syscall.EIO) && archive.stillThere(ctx) == nil {
		k.update(func() { k.flaw = lasting(failure) })
	}
}
