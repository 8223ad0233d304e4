// Package size knows how large this machine is.
package size

import (
	"math"
	"runtime"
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

// Memory returns the machine's in bytes, or the largest number if it is unknown.
func Memory() int64 {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return math.MaxInt64
	}
	info, err := fs.Meminfo()
	if err != nil || info.MemTotalBytes == nil {
		return math.MaxInt64
	}
	return int64(*info.MemTotalBytes)
}
