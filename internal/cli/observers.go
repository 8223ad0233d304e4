package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/client"
)

// withObservers adds the observers that the credentials list, and all that are
// fed by a member. No replica knows them all, so it goes down the tree.
func (t *target) withObservers(ctx context.Context, config client.Config, members roster) (roster, error) {
	listed, err := t.listed()
	_, next := listed.Split()
	for err == nil {
		for _, m := range members.where(func(m member) bool { return m.Status != nil }) {
			for _, child := range m.Status.Feeds {
				next = append(next, client.Replica{Name: child.Name, Site: child.Site, Address: child.Address, Observer: true})
			}
		}
		known := members.names()
		config.Replicas = nil
		for _, r := range next {
			if !slices.Contains(known, r.Name) {
				known, config.Replicas = append(known, r.Name), append(config.Replicas, r)
			}
		}
		if len(config.Replicas) == 0 {
			break
		}
		var found roster
		found, err = poll(ctx, config)
		members, next = append(members, found...), nil
	}
	return members, err
}

// withAllObservers is withObservers for a check that --addr must not narrow.
func (t *target) withAllObservers(ctx context.Context, config client.Config, members roster) (roster, error) {
	whole := *t
	if t.Credentials != "" {
		whole.Addr = nil
	}
	return whole.withObservers(ctx, config, members)
}

// withFollowers adds the learners, and then the observers.
func (t *target) withFollowers(ctx context.Context, config client.Config, members roster) (roster, error) {
	_, members, err := withLearners(ctx, config, members)
	if err != nil {
		return nil, err
	}
	return t.withObservers(ctx, config, members)
}

// withLearners adds those that the members list, to the configuration too.
func withLearners(ctx context.Context, config client.Config, members roster) (client.Config, roster, error) {
	learners := config
	learners.Replicas = nil
	for _, v := range members.latestVoters().Members {
		if v.Stage == voters.Learner && !slices.Contains(members.names(), v.Name) {
			learners.Replicas = append(learners.Replicas, client.Replica{Name: v.Name, Site: v.Site, Address: v.Client})
		}
	}
	if len(learners.Replicas) == 0 {
		return config, members, nil
	}
	found, err := poll(ctx, learners)
	for i := range found {
		found[i].learner = true
	}
	config.Replicas = slices.Concat(config.Replicas, learners.Replicas)
	return config, append(members, found...), err
}

// showLearners lists them apart from the voters.
func (r roster) showLearners(w io.Writer) {
	for i, m := range r.where(func(m member) bool { return m.learner }) {
		if i == 0 {
			fmt.Fprintln(w, "\nLEARNER\tSITE\tADDRESS\tROLE\tSTATE\tINDEX\tVERSION\tDIGEST")
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", m.Name, m.Site, m.Address, statusCells(m.Status))
	}
}

// showObservers lists them under their parents.
func (r roster) showObservers(w io.Writer) {
	observers := r.observers()
	if len(observers) == 0 {
		return
	}
	slices.SortFunc(observers, func(a, b member) int {
		return slices.CompareFunc(a.line(), b.line(), func(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) })
	})
	fmt.Fprintf(w, "\n%d of %d observers are serving.\n", len(observers.serving()), len(observers))
	fmt.Fprintln(w, "\nOBSERVER\tSITE\tADDRESS\tROLE\tSTATE\tINDEX\tVERSION\tDIGEST\tFED BY")
	for _, m := range observers {
		indent, parent := "", "-"
		if line := m.line(); len(line) > 1 {
			indent, parent = strings.Repeat("  ", len(line)-2), line[len(line)-2]
		}
		fmt.Fprintf(w, "%s%s\t%s\t%s\t%s\t%s\n", indent, m.Name, m.Site, m.Address, statusCells(m.Status), parent)
	}
}

// line names the replicas from a voter down to the member.
func (m member) line() []string {
	if m.Status == nil {
		return []string{m.Name}
	}
	return append(slices.Clip(m.Status.FedBy), m.Name)
}
