package rig

import (
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// Usage is what a process has used so far.
type Usage struct {
	CPU          time.Duration
	RSS, PeakRSS int64
}

// Usage returns what the program has used since its latest start, or zeros if it has ended.
func (p *Process) Usage() Usage {
	if !p.Running() {
		return Usage{}
	}
	return usageOf(p.life.Pid)
}

// Usage returns what the replica has used, over all its starts.
func (r *Replica) Usage() Usage {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.usage()
}

func (r *Replica) usage() Usage {
	now := r.process.Usage()
	return Usage{r.ended.CPU + now.CPU, now.RSS, max(r.ended.PeakRSS, now.PeakRSS)}
}

// OwnUsage returns what this process and its load processes have used, together.
func (c *Cluster) OwnUsage() Usage {
	sum := usageOf(os.Getpid())
	for _, pid := range c.loads {
		one := usageOf(pid)
		sum = Usage{sum.CPU + one.CPU, sum.RSS + one.RSS, sum.PeakRSS + one.PeakRSS}
	}
	return sum
}

// NetworkCPU returns what the processes that run the links have used.
func (c *Cluster) NetworkCPU() (used time.Duration) {
	for _, n := range c.shop.networks {
		used += usageOf(n.cmd.Process.Pid).CPU
	}
	return used
}

// DiskBytes returns the size of the replica's disk.
func (r *Replica) DiskBytes() int64 { return r.process.DiskBytes() }

// DiskBytes returns the size of a replica's files, leaving out any that vanish meanwhile.
func (p *Process) DiskBytes() (size int64) {
	filepath.Walk(p.Data(), func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return nil
	})
	return size
}
