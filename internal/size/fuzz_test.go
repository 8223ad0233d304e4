package size

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
)

// FuzzControlGroups requires that no membership leads outside the mounts, and that no statistics hide a group's limit.
func FuzzControlGroups(f *testing.F) {
	f.Add("0::/a/b\n", "/", "1000\n", "anon 800\nfile 150\nshmem 100\n")
	f.Add("5:cpu:/x\n4:cpu,memory:/pod/c/../d\n0::/../..", "/pod", "max\n", "hierarchical_memory_limit 0\ntotal_rss 900\n")
	g := group(f.TempDir())
	f.Fuzz(func(t *testing.T, memberships, root, limit, stat string) {
		mounts := []*procfs.MountInfo{
			{Root: root, MountPoint: "/groups/two", FSType: "cgroup2"},
			{Root: root, MountPoint: "/groups/one", FSType: "cgroup", SuperOptions: map[string]string{"memory": ""}},
		}
		for _, found := range groupsOf(memberships, mounts) {
			if path := string(found) + "/"; !strings.HasPrefix(path, "/groups/one/") && !strings.HasPrefix(path, "/groups/two/") {
				t.Fatalf("%q is outside the mounts", found)
			}
		}
		for name, text := range map[string]string{"memory.max": limit, "memory.stat": stat} {
			if err := os.WriteFile(filepath.Join(string(g), name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		use := g.use()
		if set, err := strconv.ParseInt(strings.TrimSpace(limit), 10, 64); err == nil && set < noLimit && (use.Of == "" || use.Limit > set) {
			t.Fatalf("a limit of %d is read as %+v", set, use)
		}
		if alarm := use.Alarm(); alarm != "" && use.Of == "" {
			t.Fatalf("with no limit, %s", alarm)
		}
	})
}
