package rig

import (
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// Usage is what a process has used so far.
type Usage struct {
	CPU     time.Duration
	PeakRSS int64
}

// Usage returns what the replica has used, over all its processes.
func (r *Replica) Usage() Usage {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.usage()
}

func (r *Replica) usage() Usage {
	if r.process == nil {
		return r.ended
	}
	now := usageOf(r.process.Pid)
	return Usage{r.ended.CPU + now.CPU, max(r.ended.PeakRSS, now.PeakRSS)}
}

// OwnCPU returns what the drill and its network have used.
func (c *Cluster) OwnCPU() time.Duration {
	used := usageOf(os.Getpid()).CPU
	for _, n := range c.shop.networks {
		used += usageOf(n.cmd.Process.Pid).CPU
	}
	return used
}

// DiskBytes returns the size of the replica's files, leaving out any that vanish meanwhile.
func (r *Replica) DiskBytes() (size int64) {
	filepath.Walk(r.data(), func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return nil
	})
	return size
}
