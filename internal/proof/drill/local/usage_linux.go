package local

import (
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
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

// confine gives each replica one core, in turn.
func confine(replicas []*Replica) error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	for i, r := range replicas {
		r.prefix = []string{"taskset", "-c", cores[i%len(cores)]}
	}
	return nil
}
