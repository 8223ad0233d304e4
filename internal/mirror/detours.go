package mirror

import (
	"errors"
	"slices"

	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/node"
)

// detours is what earlier attempts have found out about the way on from one position, through one line's archive.
// It says nothing of any other position: a database that has gone back needs the log before a flaw, which may also have been mended.
type detours struct {
	from    crossing
	parted  bool     // the log does not lead on from there
	spoilt  []string // snapshots that cannot be loaded
	suspect uint64   // the segment that could not be run last time
	// No snapshot leads past a flaw unless it starts from this segment or a later one, and has at least this index.
	segment, index uint64
}

// A crossing is a position of the database, and the line of the archive that was read from there.
type crossing struct {
	archive, mirrored line
	index             uint64
	hash              [16]byte
}

// keepFor forgets them all, unless they are for that archive and that position.
func (d *detours) keepFor(archive line, p position) {
	if now := (crossing{archive, p.line, p.index, p.hash}); d.from != now {
		*d = detours{from: now}
	}
}

// note takes the error with which a replay has stopped, and reports whether the next attempt will take another way.
// A segment that is missing or damaged gets a second try, since the store may be at fault.
func (d *detours) note(state *archive.State, err error) (learnt bool) {
	flaw, flawed := errors.AsType[*archive.Flaw](err)
	was, at := *d, state.Segment()
	switch {
	case errors.Is(err, errParted):
		d.parted = true
		return true
	case flawed && flaw.Kind == archive.Gap:
		d.segment, d.index = at, state.Index()+1
	case !flawed && !errors.Is(err, node.ErrDiffers):
	case at == d.suspect:
		d.segment = at + 1
	default:
		d.suspect = at
	}
	return d.segment > was.segment
}

// usable leaves out the snapshots that are spoilt, and those before a flaw once there is one beyond it.
func (d *detours) usable(all []archive.Snapshot) []archive.Snapshot {
	sound := slices.DeleteFunc(all, func(s archive.Snapshot) bool { return slices.Contains(d.spoilt, s.Name()) })
	return sound[max(slices.IndexFunc(sound, func(s archive.Snapshot) bool { return s.Segment >= d.segment && s.Index >= d.index }), 0):]
}
