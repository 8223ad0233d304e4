package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/replica/consensus"
)

// readArchiveWithin is for an archive that the operator has not named, whose store may have been lost with the voters.
const readArchiveWithin = 10 * time.Second

// beyondTheDisks is what vouch finds outside the disks that it would rely on.
type beyondTheDisks struct {
	replicas roster   // the observers and learners that hold more
	archives []string // those that do, in words
	unasked  []string // a sentence for each place that may, and is out of reach
}

// lookBeyond asks every observer, learner and archive that it can find. It returns what it has found even with an error.
func (c *vouchCommand) lookBeyond(ctx context.Context, members, disks roster) (beyond beyondTheDisks, err error) {
	config, all, err := c.survivors(ctx)
	if err != nil {
		return beyond, err
	}
	cluster, err := client.New(config)
	if err != nil {
		return beyond, err
	}
	defer cluster.Close()
	others := all.where(func(m member) bool { return !slices.Contains(members.voters().names(), m.Name) })
	if silent := all.unaskedObservers(); silent != nil {
		beyond.unasked = []string{fmt.Sprintf("These observers did not answer, and may hold commands that the disks lack: %s.", strings.Join(silent, ", "))}
	}
	others = others.where(func(m member) bool { return m.Status != nil && !m.Status.Parted })
	beyond.replicas, err = replicasAhead(ctx, config, cluster, others, disks)
	return beyond, errors.Join(err, c.readArchives(ctx, cluster, all, disks, &beyond))
}

// readArchives fails only for one that the operator has named. Of any other that it cannot read, it takes the archiver's last report.
func (c *vouchCommand) readArchives(ctx context.Context, cluster *client.Client, all, disks roster, beyond *beyondTheDisks) error {
	var named []string
	for _, place := range c.Archive {
		s, err := store.Open(place)
		if err != nil {
			return err
		}
		named = append(named, s.String())
	}
	reports, places := all.archiveReports(), slices.Clone(named)
	for _, a := range reports {
		places = append(places, a.Name)
	}
	if len(places) == 0 {
		return nil
	}
	var held consensus.Position
	for _, m := range disks {
		end, err := diskEnd(ctx, cluster, m)
		if err != nil && end.Index == 0 {
			return err
		}
		held = slices.MaxFunc([]consensus.Position{held, end}, compareEnds)
	}
	var unread error
	for _, place := range slices.Compact(slices.Sorted(slices.Values(places))) {
		limit := c.Timeout
		if !slices.Contains(named, place) {
			limit = min(limit, readArchiveWithin)
		}
		head, err := c.archiveHead(ctx, place, limit)
		reportedAhead := slices.ContainsFunc(reports, func(a status.Archive) bool { return a.Name == place && a.Batch > held.Index })
		switch {
		case err == nil && compareEnds(head.Batch, held) > 0:
			beyond.archives = append(beyond.archives, fmt.Sprintf("the archive %s, which reaches index %s", place, count(head.Index)))
		case err == nil:
		case slices.Contains(named, place):
			unread = errors.Join(unread, err)
		case reportedAhead:
			beyond.archives = append(beyond.archives, "the archive "+place)
		default:
			beyond.unasked = append(beyond.unasked, fmt.Sprintf("The archive %s may hold commands that the disks lack, and could not be read (%v). "+
				"If it has another name here, give that as --archive.", place, err))
		}
	}
	return unread
}

// archiveHead checks no signature, since a forged end could only make vouch refuse.
func (c *vouchCommand) archiveHead(ctx context.Context, place string, limit time.Duration) (archive.Head, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	a, err := archiveChecker{}.open(ctx, place)
	if err != nil {
		return archive.Head{}, err
	}
	head, _, err := a.Survey(ctx)
	if config, _ := c.listed(); err == nil && config.Credentials != nil && head.Cluster != "" && head.Cluster != config.Credentials.File.ID {
		err = fmt.Errorf("%s is the archive of another cluster", place)
	}
	return head, err
}

func (r roster) archiveReports() (reports []status.Archive) {
	for _, m := range r.where(func(m member) bool { return m.Status != nil }) {
		reports = slices.Concat(reports, m.Status.Archives, m.Status.HeardArchives)
	}
	return reports
}

// replicasAhead returns the observers and learners whose logs are newer than those of all the disks, or go on in a history that those have left.
func replicasAhead(ctx context.Context, config client.Config, cluster *client.Client, others, disks roster) (roster, error) {
	if len(others) == 0 {
		return nil, nil
	}
	ranked, err := newestFirst(ctx, config, slices.Concat(disks, others))
	if err != nil {
		return nil, err
	}
	isDisk := func(m member) bool { return slices.Contains(disks.names(), m.Name) }
	best := slices.IndexFunc(ranked, isDisk)
	var unknown error
	rivals := ranked[best:].where(func(m member) bool {
		if isDisk(m) {
			return false
		}
		lacks, err := lacksRivalEnd(ctx, cluster, ranked[best], m)
		if err != errFarBehind {
			unknown = cmp.Or(unknown, err)
		}
		return lacks
	})
	return slices.Concat(ranked[:best], rivals), unknown
}
