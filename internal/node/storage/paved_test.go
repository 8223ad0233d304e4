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
