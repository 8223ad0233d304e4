package rig

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
)

// serveProfiles gives each replica so far a port for them.
func (c *Cluster) serveProfiles() error {
	ports, err := c.shop.Ports(len(c.Replicas))
	for i, port := range ports {
		r := c.Replicas[i]
		r.pprof, r.process.line = port, append(r.process.line, "--pprof", strconv.Itoa(port))
	}
	return err
}

// Profile returns a voter's processor profile of the next seconds. Its cluster must be Profiled.
func (r *Replica) Profile(ctx context.Context, seconds int) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://127.0.0.1:%d/debug/pprof/profile?seconds=%d", r.pprof, seconds), nil)
	if err != nil {
		return nil, err
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("it answered %s", reply.Status)
	}
	return io.ReadAll(reply.Body)
}
