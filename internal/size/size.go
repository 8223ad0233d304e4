// Package size reports the cores, memory and open files that this process may use.
package size

import (
	"math"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"
)

// cores is read before anything raises GOMAXPROCS.
var cores = runtime.GOMAXPROCS(0)

// Cores returns how many this process may use.
func Cores() int { return cores }

// Small reports whether there is just one core.
func Small() bool { return cores == 1 }

// Files returns how many this process may have open, sockets included.
func Files() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// Unknown is the memory of a machine that does not say.
const Unknown = math.MaxInt64

// Memory returns the bytes that this process may use: its machine's, or fewer in a container.
func Memory() int64 { return memory() }

var memory = sync.OnceValue(func() int64 { return min(machineMemory(), containerMemory()) })

func machineMemory() int64 {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return Unknown
	}
	info, err := fs.Meminfo()
	if err != nil || info.MemTotalBytes == nil {
		return Unknown
	}
	return int64(*info.MemTotalBytes)
}

func containerMemory() int64 {
	text, _ := os.ReadFile("/sys/fs/cgroup/memory.max")
	limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		return Unknown // It says "max", or is not there.
	}
	return limit
}
