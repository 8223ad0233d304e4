package main

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"example.com/rulebook/internal/proof/rig"
)

// A volume is an ext4 file system on a loop device, which holds a voter's folder. Cutting its power drops what was not synced.
type volume struct {
	image, at string
	idle      bool // no replica has run since it was mounted, so only the audit has written to it
}

// newVolume moves a folder onto a volume. The fault build's switches stay outside, so that they outlast a cut.
func newVolume(r *rig.Process) *volume {
	file, plain, switches := must(os.CreateTemp(*images, "volume-")), r.Dir+".plain", r.Dir+".faults"
	check(file.Truncate(16 << 30))
	check(file.Close())
	v := &volume{image: file.Name(), at: r.Dir}
	run(".", "mkfs.ext4", "-q", "-m0", "-N", "8192", "-J", "size=16", "-E", "lazy_itable_init,lazy_journal_init", v.image)
	check(os.Rename(r.Dir, plain))
	check(os.Mkdir(r.Dir, 0o700))
	v.mount()
	run(".", "cp", "-a", plain+"/.", r.Dir)
	check(os.RemoveAll(plain))
	check(os.Mkdir(switches, 0o700))
	check(os.Symlink(switches, r.Switch("")))
	v.sync()
	return v
}

func (v *volume) mount() {
	run(".", "mount", "-o", "loop,discard,noinit_itable", v.image, v.at)
	v.idle = true
}

// unmount waits for any program that was being started just as the audit had a file open there, and so holds it for a moment.
func (v *volume) unmount() {
	if !eventually(patience, func() bool { return unix.Unmount(v.at, 0) == nil }) {
		check(fmt.Errorf("%s stays in use", v.at))
	}
}

func (v *volume) remove() {
	v.unmount()
	check(os.Remove(v.image))
}

func (v *volume) sync() {
	root := must(os.Open(v.at))
	defer root.Close()
	check(unix.Syncfs(int(root.Fd())))
}

// cut cuts the power of a volume whose replica has ended, and mounts it again. It reports whether an unsynced test file was lost, as it should be.
// In half of the cuts some dirty pages reach the disk first, and in half the file system's journal does.
func (v *volume) cut(random *rand.Rand) (bit bool) {
	const shutdown, withJournal, withoutJournal = 0x8004587d, 1, 2
	if v.idle {
		v.sync()
	}
	if random.IntN(2) == 0 {
		v.tear(rand.New(rand.NewPCG(random.Uint64(), 0)))
	}
	canary, text := filepath.Join(v.at, "canary"), fmt.Append(nil, random.Uint64())
	check(os.WriteFile(canary, text, 0o600))
	root := must(os.Open(v.at))
	check(unix.IoctlSetPointerInt(int(root.Fd()), shutdown, []int{withJournal, withoutJournal}[random.IntN(2)]))
	check(root.Close())
	v.unmount()
	v.mount()
	found, _ := os.ReadFile(canary)
	check(os.RemoveAll(canary))
	return !bytes.Equal(found, text)
}

// tear writes out random stretches of every file.
func (v *volume) tear(random *rand.Rand) {
	check(filepath.WalkDir(v.at, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file := must(os.Open(path))
		defer file.Close()
		for at, size := int64(0), must(file.Stat()).Size(); at < size; {
			length := 4096 * (1 + random.Int64N(4))
			if random.IntN(2) == 0 {
				check(unix.SyncFileRange(int(file.Fd()), at, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
			}
			at += length
		}
		return nil
	}))
}
