package storage

import (
	"strconv"
	"strings"
)

// The floor is an empty file whose name says how many saves the log holds at
// least. Pebble cannot tell that its newest files are gone: it opens as an
// earlier log. So the floor rises with the first save into each new file, and at
// a clean close. A log below its floor has lost files, or the end of its newest one.
// A log without a floor is damaged.
const floorPrefix = "floor."

func floorName(saves uint64) string { return floorPrefix + strconv.FormatUint(saves, 10) }

// floors lists the floor files. A crash in a rename may leave more than one.
func floors(dir folder) ([]uint64, error) {
	names, err := dir.list()
	var found []uint64
	for _, name := range names {
		if number, ok := strings.CutPrefix(name, floorPrefix); ok {
			if saves, err := strconv.ParseUint(number, 10, 64); err == nil {
				found = append(found, saves)
			}
		}
	}
	return found, err
}

// raiseFloor reports any failure through the fuse. The new name is synced beside the next save, since
// the first save into a file has taken three syncs already. Meanwhile the mark stands in for it.
func (l *batchLog) raiseFloor() {
	if l.floor < l.head.saves {
		l.fuse.Rename(l.dir.file(floorName(l.floor)), l.dir.file(floorName(l.head.saves)))
		l.floor = l.head.saves
		l.raising.Go(func() { l.fuse.change(l.dir.sync) })
	}
}

// lowerFloor fits the floors to a log that has lost its end, once that loss is on record.
func (l *batchLog) lowerFloor(found []uint64) error {
	l.floor = min(l.floor, l.head.saves)
	for _, saves := range found {
		if saves > l.floor {
			if err := l.dir.rename(floorName(saves), floorName(l.floor)); err != nil {
				return err
			}
		}
	}
	return nil
}

// condemn removes the floor, which needs no space on a full disk.
func (l *batchLog) condemn(damage error) error {
	l.saving.Lock()
	defer l.saving.Unlock()
	if l.closed {
		return ErrClosed
	}
	l.raising.Wait()
	l.fuse.blow(damage)
	found, err := floors(l.dir)
	if err != nil {
		return err
	}
	for _, saves := range found {
		if err := l.dir.fs.Remove(l.dir.file(floorName(saves))); err != nil {
			return err
		}
	}
	return l.dir.sync()
}
