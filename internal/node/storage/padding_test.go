package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// No checksum covers the zeros at the end of a block, yet Pebble stops at a bit that is flipped among them.
func TestDamageBetweenTwoSavesIsReportedAndKeepsTheFirst(t *testing.T) {
	const padding, tableSize = fragmentHeader - 1, 1 << 20
	for _, closed := range []bool{false, true} {
		var u usedDisk
		for size := walBlockSize - 1000; u.fs == nil; {
			fs := vfs.NewCrashableMem()
			d, err := open(fs, testDir, testID, nil, tableSize)
			check(t, err)
			first := appendTo(t, d, model{}, 1, size)[0]
			_, wal := tailOf(t, fs, testDir)
			second := appendTo(t, d, first, 1, 100)[0]
			if closed {
				check(t, d.Close())
			}
			if _, end := wal.fragment(0); end == walBlockSize-padding {
				u = usedDisk{fs: fs, history: []model{first, second}}.withMark(t, 0)
			} else {
				size += walBlockSize - padding - end
			}
			check(t, d.Close())
		}
		path, _ := tailOf(t, u.fs, testDir)
		for at := walBlockSize - padding; at < walBlockSize; at++ {
			fs := u.copy()
			edit(t, fs, path, func(data []byte) []byte { data[at] ^= 1; return data })
			d := openTiny(t, fs)
			if doubt := d.Doubt(); doubt == nil || !doubt.Damaged || d.Saved().Last != 1 {
				t.Errorf("closed: %v. With byte %d flipped, the log keeps %d batches, and the doubt is %+v", closed, at, d.Saved().Last, doubt)
			}
			check(t, d.Close())
		}
	}
}
