package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
)

// resize adds or removes a dev cluster's voters until it has as many as are wanted. It also finishes what an earlier run left half done.
func (s *supervisor) resize(ctx context.Context) error {
	unsettled := func(r cluster.Replica) bool { return r.Stage != voters.Voter }
	if present := s.file.Present(); len(present) == s.wanted && !slices.ContainsFunc(present, unsettled) {
		return nil
	}
	config, err := client.Load(s.dir.join(cluster.FileName))
	if err != nil {
		return err
	}
	c := changer{config: config, out: s.out}
	if c.cluster, err = client.New(config); err != nil {
		return err
	}
	defer c.cluster.Close()
	if err := c.await(ctx, "the replicas to serve", func(client.Status) bool { return true }); err != nil {
		return err
	}
	list, err := c.awaitSettled(ctx, s.file.Voters())
	for err == nil {
		if err := s.follow(ctx, list); err != nil {
			return err
		}
		var change voters.Change
		if change, err = s.nextChange(); err != nil || change.Step == "" {
			break
		}
		list, err = c.step(ctx, change)
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == protocol.NotReady { // some are still starting
			list, err = s.file.Voters(), pause(ctx, pollEvery)
		}
	}
	return err
}

// follow saves a list, starts the replicas that are new in it, and waits for those that were removed to end.
func (s *supervisor) follow(ctx context.Context, list voters.List) error {
	s.file = s.file.Following(list)
	if err := s.file.Save(s.dir.join(cluster.FileName)); err != nil {
		return err
	}
	s.startNew(ctx)
	for name, ended := range s.ended {
		if s.file.Removed(name) {
			<-ended
		}
	}
	return nil
}

// nextChange returns zero if there is nothing to do. It keeps the ports in use together, from the first on.
func (s *supervisor) nextChange() (voters.Change, error) {
	present := s.file.Present()
	slices.SortFunc(present, func(a, b cluster.Replica) int { return cmp.Compare(portOf(a), portOf(b)) })
	learner := slices.IndexFunc(present, func(r cluster.Replica) bool { return r.Stage == voters.Learner })
	switch {
	case len(present) > s.wanted:
		return voters.Change{Step: voters.Remove, Member: voters.Member(present[len(present)-1])}, nil
	case learner >= 0:
		return voters.Change{Step: voters.Promote, Member: voters.Member(present[learner])}, nil
	case len(present) == s.wanted:
		return voters.Change{}, nil
	}
	port := portOf(s.file.Replicas[0])
	for slices.ContainsFunc(present, func(r cluster.Replica) bool { return portOf(r) == port }) {
		port++
	}
	r := devReplica(len(s.file.Replicas)+1, port)
	return voters.Change{Step: voters.Admit, Member: voters.Member(r)}, checkPorts([]cluster.Replica{r})
}

func devReplica(number, port int) cluster.Replica {
	return cluster.Replica{Name: fmt.Sprintf("r%d", number), Site: "local", Client: loopbackPort(port), Peer: loopbackPort(port + mostDevReplicas)}
}

// portOf returns a dev replica's client port.
func portOf(r cluster.Replica) int {
	address, _ := netip.ParseAddrPort(r.Client) // loadDevCluster has checked it
	return int(address.Port())
}
