package archive

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/internal/server/servertest"
)

// While another disk is at its path, an archiver writes nothing there, and the replicas go on keeping the log that its own lacks.
func TestARunningArchiverLeavesAnotherDiskAlone(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	path := filepath.Join(t.TempDir(), "archive")
	mount := func(dir string) {
		must(t, os.Symlink(dir, path+".new"))
		must(t, os.Rename(path+".new", path))
	}
	files := func(dir string) (names []string) {
		must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, _ fs.DirEntry, err error) error {
			names = append(names, name)
			return err
		}))
		return names
	}
	mount(l.dir)
	stop := l.archive(t, folder(t, path), 1000000*time.Hour, time.Hour)
	index := l.addAndAwait(t)
	for name, cluster := range map[string]string{"an empty mount point": "", "another cluster's archive": "other", "another archive of this cluster": l.File.ID} {
		other := t.TempDir()
		if cluster != "" {
			_, err := claim(t.Context(), folder(t, other), cluster)
			must(t, err)
		}
		servertest.Eventually(t, "the archiver has nothing left to write", func() bool {
			e, err := open(t, l.dir).extent(t.Context())
			return err == nil && e.marked >= index
		})
		before := files(other)
		mount(other)
		index = l.add(t, 1)[0].Index
		servertest.Eventually(t, "the archiver has met "+name, func() bool {
			s := l.Replicas[0].Node.Status()
			return len(s.Alarms) > 0 || s.Archives[0].Index >= index
		})
		if after, s := files(other), l.Replicas[0].Node.Status(); !slices.Equal(before, after) || s.Archives[0].Index >= index {
			t.Fatalf("%s now holds %q, and the replica believes %+v", name, after, s.Archives)
		}
		mount(l.dir)
		index = l.addAndAwait(t)
		l.awaitAlarm(t, "archive", false)
	}
	stop()
	wantSound(t, l.dir, index)
}
