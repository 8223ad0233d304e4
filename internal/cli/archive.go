package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/logs"
	"example.com/rulebook/internal/release"
)

// archivePingAfter is how long a quiet cluster's archive may refuse --until-time.
const archivePingAfter = 5 * time.Minute

// Unless it is told a rate, an archiver moves a snapshot at the first, or faster if its state would then take longer than the second.
const archiveRate, archiveWithin = 64e6, 160 * time.Second

type archiveCommand struct {
	To            string        `required:"" placeholder:"PLACE" help:"A folder, or s3://BUCKET/PREFIX."`
	SnapshotEvery time.Duration `default:"10m" placeholder:"TIME" help:"The time between snapshots, which bounds the log that a restore must replay (default ${default})."`
	Keep          time.Duration `default:"168h" placeholder:"TIME" help:"How far back it must be possible to restore (default ${default}). With 0, only the newest two snapshots and the log since them stay."`
	AlarmAfter    time.Duration `default:"10s" placeholder:"TIME" help:"The lag at which the replicas raise an alarm (default ${default})."`
	SnapshotRate  quota         `placeholder:"BYTES" help:"How much of a snapshot may be moved each second (default 64MB, and more for a state above 10 GB)."`
	// Retire frees the log, 4 GiB or more, that each replica keeps for an archive. It is off because that archive would get a gap if it went on.
	// Set it once, when an archive is given up. Its gain was not measured. See journal/bugs/power-cut-makes-a-gap-in-the-archive.md.
	Retire bool `help:"Have the replicas forget the archive in that place, and keep no log for it. Its files stay. Stop its archivers first. It needs an operator."`
	target
}

func (*archiveCommand) Help() string {
	return `It runs until it is stopped, and saves the cluster's log twice a second. It copies one snapshot from the cluster, and makes the later ones itself, so it needs as much memory as a replica. Run it apart from the voters. A line that starts with "ready" says that the archive can be restored.

Killing it is safe, and so is running two. While it or the store is down, the replicas keep at least 4 GiB of log for it, and more while their disks have room, and raise an alarm. They remember the archive until it is retired, and no other is begun in its place. It needs an operator's credentials, or a caller's made with --archiver.

For S3, it reads $AWS_ACCESS_KEY_ID, $AWS_SECRET_ACCESS_KEY and $AWS_REGION, and $AWS_ENDPOINT_URL for a server other than Amazon's. docs/archive.md has the other ways to sign in. The archive holds every record and command, unencrypted.

	rulebook archive --to /mnt/archive --credentials prod/archiver
	rulebook archive --to s3://ledger/prod --keep 720h --credentials prod/archiver
	rulebook archive --to /mnt/archive --retire --credentials prod/operator`
}

func (c *archiveCommand) Run(ctx context.Context, out *output) error {
	if c.SnapshotEvery <= 0 || c.AlarmAfter <= 0 || c.Keep < 0 {
		return errors.New("--snapshot-every and --alarm-after must be above zero, and --keep must not be below it")
	}
	if c.Retire {
		return c.retire(ctx, out)
	}
	s, err := store.Open(c.To)
	if err != nil {
		return err
	}
	logs.OutlastHangUps(out.logger())
	config, err := c.awaitCluster(ctx, out)
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	rate, within := int64(c.SnapshotRate), time.Duration(0)
	if rate == 0 {
		rate, within = archiveRate, archiveWithin
	}
	return archive.Run(ctx, archive.Config{
		Cluster: config, Store: s, SnapshotEvery: c.SnapshotEvery, Keep: c.Keep, SnapshotRate: rate, SnapshotWithin: within,
		PingAfter: archivePingAfter, AlarmAfter: c.AlarmAfter, Log: out.logger(),
		Ready: func(index uint64) {
			out.result(map[string]any{"ready": true, "archive": s.String(), "index": index}, func(w io.Writer) {
				fmt.Fprintf(w, "ready: %s holds the cluster through index %s, and follows it\n", s, count(index))
			})
		},
	})
}

// awaitCluster outlasts an absence of the replicas, as the archiver does once it runs.
func (c *archiveCommand) awaitCluster(ctx context.Context, out *output) (client.Config, error) {
	for toldAt := (time.Time{}); ; {
		config, err := c.everyone(ctx)
		if refusal, ok := errors.AsType[*client.Error](err); !ok || !refusal.Retryable || pause(ctx, time.Second) != nil {
			return config, err
		}
		if time.Since(toldAt) >= time.Minute {
			out.logger().Warn("waiting for the cluster", "error", err)
			toldAt = time.Now()
		}
	}
}

// retire tells each replica, since each remembers for itself, and then puts it in the state for those that are away.
func (c *archiveCommand) retire(ctx context.Context, out *output) error {
	config, members, err := c.survey(ctx)
	if err != nil {
		return err
	}
	if members, err = c.withFollowers(ctx, config, members); err != nil { // a learner would tell the others again
		return err
	}
	place, err := members.archiveAt(c.To)
	if err != nil {
		return err
	}
	forgot, failures, everyone := []string{}, error(nil), config
	for _, m := range members {
		if m.silent {
			failures = errors.Join(failures, fmt.Errorf("%s: %s", m.Name, m.Error))
			continue
		}
		config.Replicas = []client.Replica{{Name: m.Name, Site: m.Site, Address: m.Address, Observer: m.observer}}
		one, err := client.New(config)
		if err != nil {
			return err
		}
		known, err := one.RetireArchive(ctx, m.Name, place)
		if one.Close(); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", m.Name, err))
		} else if known {
			forgot = append(forgot, m.Name)
		}
	}
	noted, untold := false, failures
	if slices.ContainsFunc(members, func(m member) bool { return m.Status != nil && release.Outlets.At(m.Status.Level) }) {
		noted, failures = noteRetirement(ctx, everyone, place)
	}
	switch {
	case failures != nil:
		return fmt.Errorf("some replicas may still remember %s, so repeat this once they answer:\n%w", place, failures)
	case len(forgot) == 0 && !noted:
		return errors.Join(fmt.Errorf("no replica remembers an archive at %s: `rulebook status --json` lists those that they do, under archives", place), untold)
	}
	return out.result(map[string]any{"retired": place, "replicas": forgot}, func(w io.Writer) {
		fmt.Fprintf(w, "Retired %s at %s. Its files are untouched.\n", place, counted(uint64(len(forgot)), "replica"))
	})
}

// archiveAt returns the name by which replicas know a place. One that they list is taken as it is, since a false report may have given any.
func (r roster) archiveAt(place string) (string, error) {
	for _, m := range r {
		if m.Status != nil && slices.ContainsFunc(slices.Concat(m.Status.Archives, m.Status.HeardArchives), func(a status.Archive) bool { return a.Name == place }) {
			return place, nil
		}
	}
	s, err := store.Open(place)
	if err != nil {
		return "", err
	}
	return s.String(), nil
}

func noteRetirement(ctx context.Context, config client.Config, place string) (noted bool, err error) {
	cluster, err := client.New(config)
	if err != nil {
		return false, err
	}
	defer cluster.Close()
	return cluster.NoteRetirement(ctx, place)
}

type verifyCommand struct {
	Archive string         `arg:"" help:"A folder, or s3://BUCKET/PREFIX."`
	Last    *time.Duration `placeholder:"TIME" help:"Verify only this much before the newest snapshot, and all after it."`
	archiveCredentials
}

func (*verifyCommand) Help() string {
	return `It loads the oldest snapshot and replays the whole log, which takes as much memory as a replica. It compares the results with those that the voters attested, and the state's digest with each later snapshot's. It lists the ranges that can be restored, names everything that is missing, damaged, foreign or unsigned, and fails if anything is. With the cluster's credentials it checks the archiver's signatures too. It changes nothing, and needs no cluster.

	rulebook verify /mnt/archive
	rulebook verify s3://ledger/prod --last 1h`
}

func (c *verifyCommand) Run(ctx context.Context, out *output) error {
	a, err := c.checker(out).open(ctx, c.Archive)
	if err != nil {
		return err
	}
	age := time.Duration(math.MaxInt64)
	if c.Last != nil {
		age = *c.Last
	}
	v, err := a.Verify(ctx, age)
	if err != nil {
		return err
	}
	err = out.result(v, func(w io.Writer) {
		fmt.Fprintf(w, "Read %s and %s of cluster %s. Replaying the log reproduced the digest of %s.\n",
			counted(v.Segments, "segment"), counted(uint64(v.Snapshots), "snapshot"), v.Cluster, counted(uint64(v.Compared), "snapshot"))
		for _, s := range v.Stretches {
			fmt.Fprintf(w, "It can be restored from\t%s,\n\tto %s, with digest %s.\n", pointText(s.First), pointText(s.Last), s.Last.Digest)
		}
		if v.Signed {
			fmt.Fprintln(w, "Its last state rests only on what the cluster's archivers have signed.")
		} else if len(v.Flaws) == 0 {
			fmt.Fprintln(w, "Nothing shows that it is not forged. That takes an archiver's signatures, and the cluster's --credentials.")
		}
		for _, flaw := range v.Flaws {
			fmt.Fprintf(w, "FLAW: %v.\n", flaw)
		}
	})
	if err == nil && len(v.Flaws) > 0 {
		err = fmt.Errorf("the archive has %s", counted(uint64(len(v.Flaws)), "flaw"))
	}
	return err
}
