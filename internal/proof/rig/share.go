package rig

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"example.com/rulebook/internal/size"
)

// Many processes share this machine. If each took all of its cores for its own,
// their idle threads would spin on them, and any one's collector would fill them.
// So each is told of its share, as a container's limit would tell it.
const leastShare = 4

// share returns a fraction of the cores, rounded up.
func share(parts, of int) int {
	return min(max((size.Cores()*parts+of-1)/of, leastShare), size.Cores())
}

func (c *Cluster) replicaShare() int { return share(1, max(c.voters, 2)) }

// LoadCores returns the load's share of the cores. If the drill is pinned, that is all of its own.
func (c *Cluster) LoadCores() int { return cmp.Or(c.ownCores, share(3, max(c.voters+1, 6))) }

// StartLoad starts a sidecar that sends load, and lasts at most until ctx ends.
func (c *Cluster) StartLoad(ctx context.Context, job string, input io.Reader, onFailure func(error)) error {
	return c.startJob(ctx, &c.loads, nil, job, input, onFailure)
}

// startJob starts a sidecar under a prefix, such as taskset, and adds its id to a list.
func (c *Cluster) startJob(ctx context.Context, ids *[]int, prefix []string, job string, input io.Reader, onFailure func(error)) error {
	var complaints strings.Builder
	cmd := c.shop.ownCopy(ctx, prefix, job)
	cmd.Stdin, cmd.Stderr = input, &complaints
	if err := cmd.Start(); err != nil {
		return err
	}
	*ids = append(*ids, cmd.Process.Pid)
	go func() {
		if err := cmd.Wait(); err != nil {
			onFailure(fmt.Errorf("%w: %s", err, &complaints))
		}
	}()
	return nil
}
