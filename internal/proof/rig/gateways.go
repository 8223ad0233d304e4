package rig

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"example.com/rulebook/internal/cluster"
)

// gatewayConnections is a generous count of those from one site's clients to one gateway.
const gatewayConnections = 16

// StartGateways builds one of Lanterna's gateways, gy or chf, and starts one at each site.
// It returns their addresses as each site's clients reach them, the nearest first.
func (c *Cluster) StartGateways(ctx context.Context, kind string, onCrash func(name string, err error)) (map[string][]string, error) {
	program := filepath.Join(c.shop.Dir, kind)
	if err := run(c.shop.command(ctx, "go", "build", "-buildvcs=false", "-o", program, "./examples/lanterna/"+kind)); err != nil {
		return nil, err
	}
	sites := slices.Sorted(maps.Keys(c.Callers))
	ports, err := c.shop.Ports(len(sites))
	if err != nil {
		return nil, err
	}
	listens := map[*Replica]string{}
	for i, site := range sites {
		name := "gateway-" + site
		dir, listen := filepath.Join(c.shop.Dir, name), fmt.Sprint("127.0.0.1:", ports[i])
		own := c.CallerFolder(site)
		args := []string{program, "--credentials", own, "--site", site, "--listen", listen}
		if kind == "chf" { // The cluster's certificates stand in for those of a core.
			args = append(args, "--tls-cert", filepath.Join(own, cluster.CertificateFile), "--tls-key", filepath.Join(own, cluster.KeyFile), "--tls-ca", filepath.Join(own, cluster.AuthorityFile))
		}
		g := c.newReplica(name, site, c.shop.Program(dir, args...), onCrash)
		g.gateway, listens[g] = true, listen
		if err := g.start(); err != nil {
			return nil, err
		}
		c.Gateways = append(c.Gateways, g)
	}
	addresses := map[string][]string{}
	for _, site := range sites {
		nearer := func(a, b *Replica) int { return cmp.Compare(RoundTrip(site, a.Site), RoundTrip(site, b.Site)) }
		for _, g := range slices.SortedFunc(slices.Values(c.Gateways), nearer) {
			address := listens[g]
			if g.Site != site {
				if address, err = c.link(site, nil, g, address, gatewayConnections); err != nil {
					return nil, err
				}
			}
			addresses[site] = append(addresses[site], address)
		}
	}
	return addresses, nil
}
