package storage

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// withoutPaving returns the size of a write-ahead file, less the zeros at its end.
func withoutPaving(t *testing.T, fs vfs.FS, path string) int64 {
	data, err := folder{fs, fs.PathDir(path)}.read(fs.PathBase(path))
	check(t, err)
	return int64(len(bytes.TrimRight(data, "\x00")))
}

func TestFewSavesMakeTheWriteAheadFileGrow(t *testing.T) {
	fs := vfs.NewMem()
	d := openTiny(t, fs)
	defer d.Close()
	var m model
	grew, size := 0, 0
	for range 64 {
		m = appendTo(t, d, m, 1, 10)[0]
		_, wal := tailOf(t, fs, testDir)
		if len(wal.data) != size {
			grew, size = grew+1, len(wal.data)
		}
		if !allZero(wal.data[wal.replayable():]) {
			t.Fatal("something other than zeros follows the last record")
		}
	}
	if grew > 16 {
		t.Errorf("the file grew in %d of 64 saves", grew)
	}
}

func TestHarmToThePavingLosesNothing(t *testing.T) {
	t.Parallel()
	u := newUsedDisk(t, false)
	path, wal := tailOf(t, u.fs, testDir)
	end := wal.replayable()
	if end == len(wal.data) {
		t.Fatal("no zeros follow the last record")
	}
	for at, step := end, 1; at < len(wal.data); at, step = at+step, step+(at-end)/fragmentHeader {
		for name, harm := range map[string]func([]byte) []byte{
			"flipped bit": func(data []byte) []byte { data[at] ^= 1 << (at % 8); return data },
			"cut short":   func(data []byte) []byte { return data[:at] },
		} {
			fs := u.copy()
			edit(t, fs, path, harm)
			if got := u.judge(t, fs); got != "whole" {
				t.Errorf("%s, %d bytes after the last record: the disk is %s", name, at-end, got)
			}
		}
	}
}

// Over zeros, a power cut may keep any of a save's sectors, and the file's size tells nothing. The next start may be cut short too.
func TestAnySectorsOfASaveOverThePavingMayBeLost(t *testing.T) {
	t.Parallel()
	const sector, tableSize = 512, 1 << 20
	for _, filler := range []int{5000, walBlockSize - 1000} { // the second save then spans two blocks
		live := vfs.NewCrashableMem()
		d, err := open(live, testDir, testID, nil, tableSize)
		check(t, err)
		before := appendTo(t, d, model{}, 1, filler)[0]
		path, old := tailOf(t, live, testDir)
		u := usedDisk{fs: live.CrashClone(vfs.CrashCloneCfg{})}
		after := appendTo(t, d, before, 1, 3*sector)[0]
		_, wal := tailOf(t, live, testDir)
		check(t, d.Close())
		if len(wal.data) != len(old.data) {
			t.Fatal("the save did not fit the paving")
		}
		first, last := old.replayable()/sector, (wal.replayable()-1)/sector
		all := 1<<(last-first+1) - 1
		for kept := range all + 1 {
			c, fs := crasherOf(u.copy(), uint64(kept))
			torn := bytes.Clone(old.data)
			for i := first; i <= last; i++ {
				if kept>>(i-first)&1 != 0 {
					copy(torn[i*sector:][:sector], wal.data[i*sector:])
				}
			}
			check(t, folder{c.mem, c.mem.PathDir(path)}.write(wal.name, torn))
			want := before
			if bytes.Equal(torn, wal.data) {
				want = after
			}
			c.expect([]model{want}, 0)
			d := openTiny(t, fs)
			mustHold(t, d, want)
			if doubt := d.Doubt(); doubt != nil && doubt.Damaged {
				t.Errorf("with sectors %b kept, a power cut was taken for damage: %s", kept, doubt.Cause)
			}
			check(t, d.Close())
			if !testing.Short() {
				c.verify(t, 0, nil)
			}
		}
	}
}
