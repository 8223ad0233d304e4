package size

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/procfs"

	"example.com/rulebook/api/status"
)

// MemoryUse returns the fullest of all that bounds this process: its machine, its control group, and each group above that.
// It counts what other processes hold there too, and leaves out the cache, which the kernel can take back. It is zero if unknown.
func MemoryUse() status.MemoryUse {
	fullest := machineUse()
	for _, g := range ownGroups() {
		if use := g.use(); use.Limit > 0 && use.Percent() >= fullest.Percent() {
			fullest = use
		}
	}
	return fullest
}

func machineUse() status.MemoryUse {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return status.MemoryUse{}
	}
	info, err := fs.Meminfo()
	if err != nil || info.MemTotalBytes == nil {
		return status.MemoryUse{}
	}
	use := status.MemoryUse{Of: "its machine", Limit: int64(*info.MemTotalBytes)}
	if info.MemAvailableBytes != nil {
		use.Used = use.Limit - int64(*info.MemAvailableBytes)
	}
	return use
}

// A group is the folder of a control group.
type group string

var ownGroups = sync.OnceValue(func() []group {
	file, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return nil
	}
	mounts, _ := procfs.GetMounts() // Without them there are no groups to read.
	return groupsOf(string(file), mounts)
})

// groupsOf returns a process's groups, and all above them that are mounted, in both versions.
func groupsOf(memberships string, mounts []*procfs.MountInfo) (groups []group) {
	for line := range strings.Lines(memberships) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, path, _ := strings.Cut(rest, ":")
		for _, m := range mounts {
			below, err := filepath.Rel(m.Root, path)
			if err != nil || !filepath.IsLocal(below) || !holdsMemory(m, controllers) {
				continue
			}
			for ; below != "."; below = filepath.Dir(below) {
				groups = append(groups, group(filepath.Join(m.MountPoint, below)))
			}
			groups = append(groups, group(m.MountPoint))
		}
	}
	return groups
}

func holdsMemory(m *procfs.MountInfo, controllers string) bool {
	if controllers == "" {
		return m.FSType == "cgroup2"
	}
	_, mounted := m.SuperOptions["memory"]
	return m.FSType == "cgroup" && mounted && slices.Contains(strings.Split(controllers, ","), "memory")
}

// noLimit is less than what version 1 shows for none.
const noLimit = 1 << 62

// use is zero if the group has no limit. At memory.high the kernel kills nothing, but all but stops the process.
func (g group) use() status.MemoryUse {
	use := status.MemoryUse{Of: "the control group " + string(g), Limit: noLimit}
	for _, name := range []string{"memory.max", "memory.high", "memory.limit_in_bytes"} {
		if limit, err := strconv.ParseInt(g.read(name), 10, 64); err == nil {
			use.Limit = min(use.Limit, limit)
		}
	}
	var private, shared int64
	for line := range strings.Lines(g.read("memory.stat")) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		bytes, _ := strconv.ParseInt(text, 10, 64)
		switch name {
		case "anon", "total_rss":
			private = bytes
		case "shmem", "total_shmem":
			shared = max(shared, bytes)
		case "hierarchical_memory_limit": // which shows a limit above the mount too
			use.Limit = min(use.Limit, bytes)
		}
	}
	if use.Limit == noLimit {
		return status.MemoryUse{}
	}
	use.Used = private + shared
	return use
}

// read returns nothing for a file that the group's version lacks.
func (g group) read(name string) string {
	text, _ := os.ReadFile(filepath.Join(string(g), name))
	return strings.TrimSpace(string(text))
}
