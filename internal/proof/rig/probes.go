package rig

import (
	"context"
	"io"
	"time"

	"example.com/rulebook/internal/proof/rig/wan"
)

// StartProbe starts a sidecar that measures the machine, and lasts at most until ctx ends.
// It has the cores of a replica, or with nil those of the load. No fault strikes it.
func (c *Cluster) StartProbe(ctx context.Context, job string, beside *Replica, input io.Reader, onFailure func(error)) error {
	var prefix []string
	if beside != nil {
		prefix = beside.process.Prefix
	}
	return c.startJob(ctx, &c.probes, prefix, job, input, onFailure)
}

// ProbeLink returns an address that leads from one site to an address at another, through
// the process that carries the voters' traffic between them. No fault cuts it.
func (c *Cluster) ProbeLink(from, to, address string) (string, error) {
	opened, err := c.shop.open(pair(from, to), wan.Route{To: address, RoundTrip: RoundTrip(from, to)}, 1)
	return opened.addr, err
}

// ProbeCPU returns what the probes have used.
func (c *Cluster) ProbeCPU() (used time.Duration) {
	for _, pid := range c.probes {
		used += usageOf(pid).CPU
	}
	return used
}
