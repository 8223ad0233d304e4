package rig

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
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
	return Usage{time.Duration(stat.CPUTime() * float64(time.Second)), int64(status.VmRSS), int64(status.VmHWM)}
}

// pin deals out the cores to the replicas, in turn.
func (c *Cluster) pin(ctx context.Context, p Pinning) error {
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
	if p.Cores > len(cores) || p.Shared && p.Cores == len(cores) {
		return fmt.Errorf("the drill may use only %d cores: give the replicas fewer", len(cores))
	}
	taken := p.Cores
	if !p.Shared {
		taken *= len(c.Replicas)
	}
	if p.Shared || 2*taken <= len(cores) {
		for _, pid := range []int{os.Getpid(), c.shop.group()} {
			rest := strings.Join(cores[taken:], ",")
			if err := run(c.shop.command(ctx, "taskset", "--all-tasks", "-pc", rest, strconv.Itoa(pid))); err != nil {
				return err
			}
		}
		c.ownCores, cores = len(cores)-taken, cores[:taken]
	}
	for i, r := range c.Replicas {
		var own []string
		for n := range p.Cores {
			own = append(own, cores[(i*p.Cores+n)%len(cores)])
		}
		r.process.Prefix, r.threads = []string{"taskset", "-c", strings.Join(own, ",")}, 0
	}
	return nil
}
