// Package size reports the cores, memory and open files that this process may use.
package size

import (
	"cmp"
	"math"
	"runtime"
	"sync"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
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

// Memory returns the bytes that this process may use: its machine's, or fewer in a control group.
func Memory() int64 { return memory() }

var memory = sync.OnceValue(func() int64 { return min(cmp.Or(machineUse().Limit, Unknown), groupMemory()) })

// groupMemory is the limit of this process's control group, such as a container's or systemd's MemoryMax.
func groupMemory() int64 {
	limit, err := memlimit.FromCgroup()
	if err != nil {
		return Unknown // There is no limit, or no such group.
	}
	return int64(min(limit, Unknown))
}
