package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/durable"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/words"
)

type restoreCommand struct {
	From string `arg:"" name:"place" help:"A file written by rulebook backup or salvage, or an archive's folder or s3:// address."`
	founding
	restoring
	StateOn []string `placeholder:"NAME" help:"Put the state only on these replicas' disks. The others copy it from them when they start, so their folders are small."`
}

// restoring holds the flags that restore and dev share.
type restoring struct {
	cutoff
	archiveCredentials
	// CancelSchedule lets a restore undo an upgrade that was scheduled. It is off because calls would then run under the old rules after its time.
	// Set it if that upgrade proved wrong, or was cancelled later. Its gain was not measured. See journal/bugs/backup-cannot-undo-a-scheduled-rewrite.md.
	CancelSchedule bool `help:"Cancel any upgrade that is scheduled in the restored state. Otherwise it takes effect, at once if its time has passed."`
	// Pause lets a restore undo a wrong timer, job or conversion. It is off because the steps of idle keys would then wait for an operator.
	// Set it if you will repair their code first. Its gain was not measured. See journal/bugs/restore-runs-a-wrong-timer-again.md.
	Pause bool `help:"Start with the timers, and any running migration or job, paused. Otherwise all that is due runs at once, before a repair can come."`
}

func (*restoreCommand) Help() string {
	return `Like init, but the new cluster carries on from the backup's index, or from the end of the archive, with its records, its versions and any migration under way. That takes as much memory here as in a replica. The new cluster can have any number of voters.

The new cluster has its own history, id and authority, so the old replicas cannot join it, callers need new credentials, and it needs a new archive. Commands after that index are not in it. Stop the old cluster first.

Whoever can write to an archive's store could forge a state. So a restore from an archive, or from one of its snapshots, needs --credentials of the old cluster, or --allow-unsigned.

If the state is large, run this on one replica's machine, and name that replica in --state-on.

	rulebook restore monday.backup --dir prod2 \
	  --replica a1@A=10.0.1.1:7100:7200 \
	  --replica b1@B=10.0.2.1:7100:7200 \
	  --replica c1@C=10.0.3.1:7100:7200
	rulebook restore s3://ledger/prod --credentials prod/operator --before-version 7 --state-on a1 --dir prod2 --replica ...`
}

func (c *restoreCommand) Run(ctx context.Context, out *output) error {
	var report struct {
		cluster.File
		Restored archive.Point `json:"restored"`
	}
	if c.namesItsOwnCredentials() {
		c.Credentials = ""
	}
	checker := c.checker(out)
	checker.strict = !c.AllowUnsigned
	var err error
	if c.former, err = checker.lineage(ctx, c.From); err != nil {
		return err
	}
	report.File, err = c.found(ctx, true, func(dir string, f cluster.File) (err error) {
		report.Restored, err = c.restore(ctx, out, checker, c.From, dir, f, c.StateOn, notedRevoked(out, c.Credentials))
		return err
	})
	if err != nil {
		return err
	}
	for _, role := range []string{string(cluster.Operator), string(cluster.Caller)} {
		if own, err := cluster.LoadCredentials(filepath.Join(c.Dir, role)); err == nil && own.Member.Name != role {
			out.say("The name %s is revoked, so that folder has the name %s. Only names that are alike up to a + share their idempotency keys and files of calls.", role, own.Member.Name)
		}
	}
	return out.result(report, func(w io.Writer) {
		fmt.Fprintf(w, "Restored the state at %s.\n", pointText(report.Restored))
		showFounded(w, c.Dir, report.File)
	})
}

// namesItsOwnCredentials reports whether they are a folder that this restore will make, as when $RULEBOOK_CREDENTIALS is set beforehand.
func (c *restoreCommand) namesItsOwnCredentials() bool {
	parent, _ := filepath.Abs(filepath.Join(c.Credentials, ".."))
	dir, err := filepath.Abs(c.Dir)
	return err == nil && c.Credentials != "" && !exists(c.Credentials) && parent == dir
}

// restore writes a new cluster's first disks, and says which state they hold.
func (c *restoring) restore(ctx context.Context, out *output, checker archiveChecker, place, dir string, f cluster.File, stateOn, revoked []string) (archive.Point, error) {
	if f.EmptyVolumes && len(stateOn) > 0 {
		return archive.Point{}, errors.New("--state-on chooses among first disks, and --empty-volumes makes none: leave one out")
	}
	for _, name := range stateOn {
		if _, ok := f.Number(name); !ok {
			return archive.Point{}, fmt.Errorf("--state-on names %s, which no --replica does", name)
		}
	}
	replay, err := c.load(ctx, out, checker, place)
	if err != nil {
		return archive.Point{}, err
	}
	defer replay.Close()
	point := archive.PointOf(replay)
	out.say("writing the state at %s", pointText(point))
	switch s := replay.Catalog().Schedule; {
	case !s.Pending():
	case c.BeforeVersion != nil || c.CancelSchedule:
		out.say("The scheduled upgrade to %s is cancelled, or it could take effect at once.", words.Title(s.Name, s.Label))
		replay.CancelSchedule()
	case slices.Contains(revoked, s.By) || c.cutsOffRevocation(ctx, out, checker, place, point, s.By):
		out.say("The scheduled upgrade to %s is cancelled, since %s, who scheduled it, was revoked later.", words.Title(s.Name, s.Label), s.By)
		replay.CancelSchedule()
	default:
		out.say("Warning: an upgrade to %s is scheduled for %s, and takes effect at once if that has passed. If it proved wrong, or was cancelled later, restore again with --cancel-schedule.",
			words.Title(s.Name, s.Label), api.Time(s.At).Format(time.RFC3339))
	}
	if c.Pause && replay.Catalog().ScheduleConverts() {
		return point, errors.New("a change of layout is scheduled, and its migration would run the timers in spite of --pause. Pass --cancel-schedule too, and upgrade again after the repair")
	}
	if c.Pause {
		out.say("The timers wait for `rulebook timers resume`, and any migration or job for `rulebook migration resume`. A call still runs those of its keys.")
		replay.Pause()
	}
	if !exists(filepath.Join(dir, cluster.AuthorityFolder)) { // a development cluster has no credentials
		if err := replay.Trust(cluster.Developer); err != nil {
			out.say("Warning: this copy does not trust its own caller: %v", err)
		}
	}
	text, _ := json.Marshal(point) // plain data cannot fail
	if err := durable.OS.WriteFile(filepath.Join(dir, cluster.RestoredFile), append(text, '\n'), 0o644); err != nil {
		return point, err
	}
	signedFrom, operator := replay.Catalog().SignedFrom(), filepath.Join(dir, string(cluster.Operator))
	if err := node.RestoreDisks(dir, f, replay, stateOn); err != nil || signedFrom == nil || !exists(operator) {
		return point, err
	}
	return point, cluster.NoteSignedFrom(operator, *signedFrom)
}

// cutsOffRevocation reports whether an archive goes on beyond a state to revoke a name.
func (c *cutoff) cutsOffRevocation(ctx context.Context, out *output, checker archiveChecker, place string, at archive.Point, name string) (revoked bool) {
	if !c.chosen() {
		return false
	}
	a, err := checker.open(ctx, place)
	if err == nil {
		revoked, err = a.RevokesAfter(ctx, at.Index, name)
	}
	if err != nil {
		out.say("Warning: it is unknown whether %s was revoked later: %v", name, err)
	}
	return revoked
}
