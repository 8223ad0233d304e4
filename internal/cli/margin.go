package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
)

// showMargin says how many more failures the cluster can take, and which restarts.
func showMargin(w io.Writer, s *client.Status) {
	if len(s.Excused) > 0 {
		fmt.Fprintf(w, "Excused while away, and readmitted on return: %s\n", strings.Join(s.Excused, ", "))
	}
	showRemovals(w, s.RemovedWithKeys)
	if len(s.Unremovable) > 0 && len(s.RemovedWithKeys) < cluster.MostRemovals {
		fmt.Fprintf(w, "They must be rotated before any of %s is removed or moved.\n", strings.Join(s.Unremovable, ", "))
	}
	m := s.Margin
	if m == nil || len(m.Restart) == 1 {
		return
	}
	if len(m.Hung) > 0 {
		fmt.Fprintf(w, "The disk hangs, so it counts towards no majority: %s\n", strings.Join(m.Hung, ", "))
	}
	if m.HungMajority {
		return
	}
	if m.Spare > 0 {
		fmt.Fprintf(w, "Voters to spare: %d. Any one may be restarted now.\n", m.Spare)
	} else {
		fmt.Fprintln(w, "Voters to spare: 0. One more failure will stop the cluster.")
	}
	for _, warning := range []struct {
		effects map[string]status.Effect
		effect  status.Effect
		format  string
	}{
		{m.Restart, status.Pauses, "Restarting any of %s pauses the cluster until it is back.\n"},
		{m.Restart, status.Stops, "Do not restart %s: the cluster would stop until the missing voters return.\n"},
		{m.Reboot, status.Stops, "Do not reboot the machines of %s: the cluster would stop until the missing voters return.\n"},
	} {
		names := slices.DeleteFunc(slices.Sorted(maps.Keys(warning.effects)), func(name string) bool { return warning.effects[name] != warning.effect })
		if len(names) > 0 {
			fmt.Fprintf(w, warning.format, strings.Join(names, ", "))
		}
	}
	if !m.PowerCut {
		fmt.Fprintln(w, "After a power cut that left no majority running, the cluster would wait for the missing voters.")
	}
	if s.Patience != 0 && (!m.PowerCut || len(s.Excused) > 0) {
		showPatience(w, s.Patience)
	}
}

// showRemovals says how many more voters may be removed.
func showRemovals(w io.Writer, removed []string) {
	if err := cluster.CheckRemovals(removed); err != nil {
		fmt.Fprintf(w, "No more voters can be removed or moved: %v.\n", err)
	} else if len(removed) > 0 {
		fmt.Fprintf(w, "Removed, with keys that are still good: %s. After %d more at most, the credentials must be rotated.\n", strings.Join(removed, ", "), cluster.MostRemovals-len(removed))
	}
}

// confirmedSurvey orders a ping, and returns a survey in which every voter that is counted on has saved that.
// Otherwise a disk that began to hang while the cluster was idle would go unnoticed.
func (t *target) confirmedSurvey(ctx context.Context) (client.Config, roster, error) {
	config, members, err := t.survey(ctx)
	if err != nil || len(members.serving()) == 0 {
		return config, members, err
	}
	config.Site = members.lead().Site
	connection, err := client.New(config)
	if err != nil {
		return config, nil, err
	}
	defer connection.Close()
	pinged, err := connection.FreshStatus(ctx)
	if err != nil {
		return config, nil, fmt.Errorf("restart no voter now, since the cluster does not answer: %w", err)
	}
	unconfirmed := func(m member) bool {
		return pinged.Margin != nil && m.Status.Margin != nil && !m.Status.Margin.Confirmed(pinged.Margin.Batch)
	}
	for began := time.Now(); time.Since(began) < t.Timeout && pause(ctx, pollEvery) == nil; {
		if config, members, err = t.survey(ctx); err != nil || !slices.ContainsFunc(members.serving(), unconfirmed) {
			return config, members, err
		}
	}
	return config, nil, errors.New("restart no voter now, since some have yet to save the latest commands. See `rulebook status`")
}

// checkRestart is nil if the cluster would go on serving without a replica.
func (r roster) checkRestart(name string) error {
	if !slices.Contains(r.names(), name) {
		return fmt.Errorf("there is no replica %s: choose one of %v", name, r)
	}
	// Each voter judges by whom it can reach, so the most cautious is believed. Whom a learner reaches makes no difference.
	var effects []status.Effect
	for _, m := range r {
		if m.Status != nil && m.Status.Margin != nil && !m.learner {
			effects = append(effects, m.Status.Margin.Restart[name])
		}
	}
	switch {
	case effects == nil:
		return errors.New("no voter that serves was asked, so it is not known what a restart would do")
	case slices.Contains(effects, status.Stops):
		return fmt.Errorf("do not restart %s now: the cluster would stop until the missing voters return", name)
	case slices.Contains(effects, status.Pauses):
		return fmt.Errorf("restarting %s now would pause the cluster until it is back. Bring back the missing voters first, if you can", name)
	case slices.ContainsFunc(r, func(m member) bool { return r.overcounts(m, name) }):
		return fmt.Errorf("do not restart %s now: the others count on a voter that did not just answer as serving. See `rulebook status`", name)
	}
	return nil
}

// overcounts reports whether a voter can spare the named one only by counting on others that were asked, and do not serve.
// It takes up to a second or so to notice a machine that has died in silence.
func (r roster) overcounts(judge member, name string) bool {
	if judge.Status == nil || judge.Status.Margin == nil || judge.learner {
		return false
	}
	down := r.where(func(m member) bool { return !m.is(status.Serving) }).names()
	unnoticed := 0
	for _, p := range judge.Status.Peers {
		if p.State == status.Serving && slices.Contains(down, p.Name) {
			unnoticed++
		}
	}
	return unnoticed > 0 && unnoticed >= judge.Status.Margin.Spare && !slices.Contains(down, name)
}
