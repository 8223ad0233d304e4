package size

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/prometheus/procfs"
)

func TestALimitCountsWhereverItIsSet(t *testing.T) {
	for name, c := range map[string]struct {
		membership, kind, root string
		files                  map[string]string
		at                     string
	}{
		"version 2, on a parent that others share": {"0::/a/b", "cgroup2", "/", map[string]string{
			"a/b/memory.max": "max\n", "a/b/memory.stat": "anon 10\n", "a/memory.max": "1000\n", "a/memory.stat": "anon 800\nfile 150\nshmem 100\n",
		}, "a"},
		"version 2, in a container that is throttled": {"0::/", "cgroup2", "/", map[string]string{
			"memory.max": "2000\n", "memory.high": "1000\n", "memory.stat": "anon 900\n",
		}, "."},
		"version 1, on a parent": {"5:cpu:/x\n4:memory:/a/b\n0::/", "cgroup", "/", map[string]string{
			"a/b/memory.limit_in_bytes": "9223372036854771712\n", "a/memory.limit_in_bytes": "1000\n", "a/memory.stat": "rss 5\nshmem 7\ntotal_rss 800\ntotal_shmem 100\n",
		}, "a"},
		"version 1, above a container's mount": {"4:memory:/pod/c", "cgroup", "/pod/c", map[string]string{
			"memory.limit_in_bytes": "9223372036854771712\n", "memory.stat": "hierarchical_memory_limit 1000\ntotal_rss 900\n",
		}, "."},
	} {
		dir, files := t.TempDir(), fstest.MapFS{}
		for path, text := range c.files {
			files[path] = &fstest.MapFile{Data: []byte(text)}
		}
		if err := os.CopyFS(dir, files); err != nil {
			t.Fatal(err)
		}
		mount := &procfs.MountInfo{Root: c.root, MountPoint: dir, FSType: c.kind, SuperOptions: map[string]string{"memory": ""}}
		percents := map[group]int64{}
		for _, g := range groupsOf(c.membership, []*procfs.MountInfo{mount}) {
			if use := g.use(); use.Alarm() != "" {
				percents[g] = use.Percent()
			}
		}
		if len(percents) != 1 || percents[group(filepath.Join(dir, c.at))] != 90 {
			t.Errorf("%s: the groups with an alarm are %v, want %s at 90%%", name, percents, c.at)
		}
	}
}
