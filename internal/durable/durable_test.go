package durable_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/rulebook/internal/durable"
	"example.com/rulebook/internal/durable/pebblefs"
)

type disk = durable.Disk[vfs.File]

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func text(s string) func(vfs.File) error { return durable.Bytes[vfs.File]([]byte(s)) }

// afterCut returns what a file would hold if the power failed now.
func afterCut(mem *vfs.MemFS, path string) string {
	file, err := mem.CrashClone(vfs.CrashCloneCfg{}).Open(path)
	if err != nil {
		return "absent"
	}
	defer file.Close()
	data, _ := io.ReadAll(file)
	return string(data)
}

// copyIn writes a file as cp does.
func copyIn(t *testing.T, mem *vfs.MemFS, path string) {
	must(t, mem.MkdirAll(filepath.Dir(path), 0o700))
	file, err := mem.Create(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	must(t, errors.Join(text("copied")(file), file.Close()))
}

// watched calls a function before each sync, which may fail it.
type watched struct {
	durable.FS[vfs.File]
	before  func() error
	volumes []string
}

func (w *watched) Sync(file vfs.File) error {
	if err := w.before(); err != nil {
		return err
	}
	return w.FS.Sync(file)
}

func (w *watched) SyncVolume(path string) error {
	w.volumes = append(w.volumes, path)
	return nil
}

func TestEachChangeOutlastsAPowerCutOrFails(t *testing.T) {
	for name, c := range map[string]struct {
		change              func(disk) error
		path, before, after string
	}{
		"replace": {func(d disk) error { return d.Replace("/a/old", 0o600, text("new")) }, "/a/old", "old", "new"},
		"create":  {func(d disk) error { return d.Create("/a/new", 0o600, text("new")) }, "/a/new", "absent", "new"},
		"link":    {func(d disk) error { return d.Link("/a/old", "/new") }, "/new", "absent", "old"},
		"move in": {func(d disk) error { return d.Rename("/a/old", "/new") }, "/new", "absent", "old"},
		"move on": {func(d disk) error { return d.Rename("/a/old", "/new") }, "/a/old", "old", "absent"},
		"remove":  {func(d disk) error { return d.Remove("/a") }, "/a/old", "old", "absent"},
		"make folders": {func(d disk) error {
			return errors.Join(d.MakeFolder("/x/y/z/"), d.WriteFile("/x/y/z/new", []byte("new"), 0o600))
		}, "/x/y/z/new", "absent", "new"},
		"adopt":       {func(d disk) error { return d.Adopt("/srv/a1/data") }, "/srv/a1/data/history-1/log/5.sst", "absent", "copied"},
		"adopt files": {func(d disk) error { return d.AdoptFiles("/srv/a1") }, "/srv/a1/cluster.json", "absent", "copied"},
	} {
		t.Run(name, func(t *testing.T) {
			for failing := 1; ; failing++ {
				mem := vfs.NewCrashableMem()
				d := pebblefs.Disk(mem)
				must(t, errors.Join(d.MakeFolder("/a"), d.Create("/a/old", 0o600, text("old"))))
				copyIn(t, mem, "/srv/a1/cluster.json")
				copyIn(t, mem, "/srv/a1/data/history-1/log/5.sst")
				syncs := 0
				d.FS = &watched{FS: d.FS, before: func() error {
					if got := afterCut(mem, c.path); got != c.before && got != c.after {
						t.Errorf("a cut after %d syncs leaves %q", syncs, got)
					}
					if syncs++; syncs == failing {
						return syscall.EIO
					}
					return nil
				}}
				err := c.change(d)
				if syncs < failing {
					if got := afterCut(mem, c.path); err != nil || got != c.after {
						t.Errorf("it ended with %v, and a cut then leaves %q", err, got)
					}
					return
				}
				if !errors.Is(err, syscall.EIO) {
					t.Errorf("sync %d failed, and it ended with %v", failing, err)
				}
			}
		})
	}
}

func TestAFolderOfManyFilesIsSyncedWithItsVolume(t *testing.T) {
	mem := vfs.NewCrashableMem()
	for i := range 5000 {
		copyIn(t, mem, fmt.Sprintf("/archive/log/%d/%d", i/1000, i))
	}
	w := &watched{FS: pebblefs.Disk(mem).FS, before: func() error { return nil }}
	must(t, errors.Join(disk{FS: w}.Adopt("/archive"), disk{FS: w}.Adopt("/absent")))
	if !slices.Equal(w.volumes, []string{"/archive/log"}) {
		t.Errorf("it synced the volumes of %v", w.volumes)
	}
}

// linkless is like FAT.
type linkless struct{ durable.FS[*os.File] }

func (linkless) Link(string, string) error { return syscall.EPERM }

func TestCreateLeavesAFileThatAppearedMeanwhile(t *testing.T) {
	for _, d := range []durable.Disk[*os.File]{durable.OS, {FS: linkless{durable.OS.FS}}} {
		dir := t.TempDir()
		path := filepath.Join(dir, "today.backup")
		err := d.Create(path, 0o600, func(*os.File) error {
			must(t, d.Create(path, 0o600, durable.Bytes[*os.File]([]byte("newer"))))
			return nil
		})
		got, _ := os.ReadFile(path)
		if left, _ := os.ReadDir(dir); !errors.Is(err, fs.ErrExist) || string(got) != "newer" || len(left) != 1 {
			t.Errorf("on %T the slower one ended with %v, and left %v with %q", d.FS, err, left, got)
		}
	}
}
