package local

import (
	"time"

	"github.com/prometheus/procfs"
)

// usageOf returns zeros for a process that has ended.
func usageOf(pid int) Usage {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}
	}
	stat, _ := process.Stat()
	status, _ := process.NewStatus()
	return Usage{time.Duration(stat.CPUTime() * float64(time.Second)), int64(status.VmHWM)}
}
