package rig

import (
	"context"
	"fmt"
	"path/filepath"

	"example.com/rulebook/internal/cluster"
)

// admitObservers issues their credentials as an operator would, by turns at each site.
func (c *Cluster) admitObservers(ctx context.Context, dir string, ports []int, o Options) error {
	for i := range o.Observers {
		name, site := fmt.Sprint("o", i+1), string(rune('A'+i%c.sites()))
		who := fmt.Sprintf("%s@%s=127.0.0.1:%d:%d", name, site, ports[2*i], ports[2*i+1])
		if _, err := c.shop.Run(ctx, "credentials", who, "--role", "observer", "--front-door", "--dir", dir); err != nil {
			return err
		}
		r := c.newReplica(name, site, c.shop.Serve(filepath.Join(dir, name)), o.OnCrash)
		r.threads = 2 // since there may be hundreds
		c.Replicas = append(c.Replicas, r)
	}
	return nil
}

// linkObservers gives each site's observers one link to each voter elsewhere.
// They tell one another their own addresses, so there are no links between them.
func (c *Cluster) linkObservers() error {
	bySite := map[string][]cluster.Replica{}
	for _, from := range c.Replicas[c.voters:] {
		path := filepath.Join(from.process.Dir, cluster.FileName)
		file, err := cluster.Load(path)
		if err != nil {
			return err
		}
		if bySite[from.Site] == nil {
			if err := c.linkToOtherSites(from, file.Replicas); err != nil {
				return err
			}
			bySite[from.Site] = file.Replicas
		}
		file.Replicas = bySite[from.Site]
		if err := file.Save(path); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) linkToOtherSites(from *Replica, voters []cluster.Replica) (err error) {
	for i, to := range c.Replicas[:c.voters] {
		if to.Site == from.Site {
			continue
		}
		if voters[i].Peer, err = c.link(from.Site, from, to, voters[i].Peer, peerConnections); err != nil {
			return err
		}
	}
	return nil
}
