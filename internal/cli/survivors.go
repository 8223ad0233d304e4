package cli

import (
	"cmp"
	"context"
	"slices"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
)

// survivors is survey for a cluster without a majority, where no replica need know of all the others, and any
// may hold the most. It asks every voter, learner and observer that the credentials, the cluster's folder or any answer names.
func (t *target) survivors(ctx context.Context) (client.Config, roster, error) {
	config, _, unanswered := t.survey(ctx)
	var named []client.Replica
	if t.Credentials != "" {
		file, err := (&target{Credentials: t.Credentials, Timeout: t.Timeout}).listed()
		if named = file.Replicas; err != nil {
			return config, nil, err
		}
		for _, o := range cluster.IssuedObservers(t.Credentials) {
			named = append(named, client.Replica{Name: o.Name, Site: o.Site, Address: o.Client, Observer: true})
		}
		if unanswered != nil { // no voter answers, but an observer may
			config = file
		}
	} else if unanswered != nil {
		return config, nil, unanswered
	}
	config.Pinned = true
	var members roster
	for asked := -1; ; {
		for _, r := range named {
			if !slices.ContainsFunc(config.Replicas, func(known client.Replica) bool { return known.Name == r.Name }) {
				config.Replicas = append(config.Replicas, r)
			}
		}
		if asked == len(config.Replicas) {
			break
		}
		var err error
		if members, err = poll(ctx, config); err != nil {
			return config, nil, err
		}
		asked, named = len(members), members.named()
	}
	if members.lead().Status == nil && unanswered != nil {
		return config, nil, unanswered
	}
	return config, members, nil
}

// named returns the replicas that the members' statuses tell of.
func (r roster) named() (named []client.Replica) {
	for _, m := range r.where(func(m member) bool { return m.Status != nil }) {
		for _, v := range slices.Concat(m.Status.Voters.Members, m.Status.LaterVoters.Members) {
			if v.Stage != voters.Removed {
				named = append(named, client.Replica{Name: v.Name, Site: v.Site, Address: v.Client})
			}
		}
		for _, child := range slices.Concat(m.Status.Feeds, m.Status.Seekers) {
			named = append(named, client.Replica{Name: child.Name, Site: child.Site, Address: child.Address, Observer: true})
		}
	}
	return named
}

// unaskedObservers names those that are known to exist, have not been revoked, and gave no status.
func (r roster) unaskedObservers() []string {
	names := r.observers().names()
	var settled []string
	for _, m := range r.where(func(m member) bool { return m.Status != nil }) {
		names, settled = append(names, m.Status.SeenObservers...), slices.Concat(settled, m.Status.Revoked, []string{m.Name})
	}
	slices.Sort(settled)
	names = slices.DeleteFunc(names, func(name string) bool { _, found := slices.BinarySearch(settled, name); return found })
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// newestFirst sorts replicas by the ends of their logs, as Raft ranks them. Equal ones keep their order.
// Logs may grow meanwhile, so it reads them from last to first. Then none overtakes an earlier one just by being read later.
func newestFirst(ctx context.Context, config client.Config, members roster) (roster, error) {
	cluster, err := client.New(config)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	ends := map[string]client.LogPosition{}
	for _, m := range slices.Backward(members) {
		part, err := cluster.ReadLog(ctx, m.Name, 0, client.LogPosition{})
		if err != nil {
			return nil, err
		}
		ends[m.Name] = part.Last
	}
	slices.SortStableFunc(members, func(a, b member) int {
		return cmp.Or(cmp.Compare(ends[b.Name].Term, ends[a.Name].Term), cmp.Compare(ends[b.Name].Index, ends[a.Name].Index))
	})
	return members, nil
}
