package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/durable"
	"example.com/rulebook/internal/export"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/node/storage"
)

type exportCommand struct {
	File         string `arg:"" help:"Where to write it. The file must not exist. It is compressed if its name ends in .gz or .zst."`
	From         string `placeholder:"PLACE" help:"Export an archive or a backup, and not a live cluster."`
	SnapshotRate quota  `default:"80MB" placeholder:"BYTES" help:"How much to copy from a live replica each second, so that its commands still get through (default ${default})."`
	cutoff
	unsignedFlag
	target
}

func (*exportCommand) Help() string {
	return `It writes every record as of one index, as lines of {"key", "record"} in no particular order, and prints the exact totals that the rules declare. A key's other rows and its timers are under "tables" and "timers". Each line is as a call would see it: in the active layout, and after every timer and job that is due. The file gets its name only once the state's digest has been recomputed from them.

From a live cluster it holds every command answered so far, and the cluster keeps serving. From a cluster or a backup the records stream through, while an archive's state takes as much memory here as in a replica.

	rulebook export accounts.jsonl.zst --credentials prod/operator
	rulebook export january.jsonl.gz --from /mnt/archive --until-time 2027-01-31T23:59:59.999999999Z`
}

type exportReport struct {
	File string `json:"file"`
	Size int64  `json:"size"`
	*export.Summary
}

func (c *exportCommand) Run(ctx context.Context, out *output) error {
	if exists(c.File) {
		return fmt.Errorf("%s exists, and an export replaces nothing: choose another name", c.File)
	}
	report := exportReport{File: c.File}
	var instant int64
	if c.UntilTime != nil {
		instant = c.UntilTime.UnixNano()
	}
	err := c.withState(ctx, out, func(state io.Reader, endedAt int64) error {
		return durable.OS.Create(c.File, 0o600, func(f *os.File) (err error) {
			if report.Summary, err = export.Write(ctx, f, state, max(instant, endedAt), export.CompressionOf(c.File)); err == nil {
				report.Size, err = f.Seek(0, io.SeekCurrent)
			}
			return err
		})
	})
	if err != nil {
		return fmt.Errorf("nothing was exported: %w", err)
	}
	if err := out.result(report, report.show); err != nil || report.Uncounted == 0 {
		return err
	}
	return fmt.Errorf("the totals leave out %s that the rules failed to convert or to count, such as %q. "+
		`One that is not converted has a null "record", and its old form under "stuck". See `+"`rulebook upgrade --repair`",
		counted(report.Uncounted, "record"), report.UncountedKeys)
}

// withState gives use the state to export, and does so again if one replica fails and another may not.
// The state before a version comes with the time of that activation, since timers fell due until then.
func (c *exportCommand) withState(ctx context.Context, out *output, use func(state io.Reader, endedAt int64) error) error {
	useFile := func(file io.ReadCloser, rate quota) error {
		defer file.Close()
		_, state, err := storage.ReadSnapshotFile(archive.Paced(ctx, file, int64(rate)))
		if err != nil {
			return err
		}
		return use(state, 0)
	}
	var replay *node.Replay
	var err error
	switch {
	case c.From == "" && c.chosen():
		return errors.New("a live cluster has only its present state: name an archive with --from")
	case c.From == "":
		return c.withFreshSnapshot(ctx, out, func(_ string, copyTo func(io.Writer) error) error {
			return useFile(archive.Pipe(copyTo), c.SnapshotRate)
		})
	case isArchive(c.From):
		replay, err = c.replay(ctx, out, c.checkerFor(&c.target, out), c.From)
	default:
		var file *os.File
		if file, replay, err = c.openChecked(ctx, c.checkerFor(&c.target, out), c.From); file != nil {
			return useFile(file, 0)
		}
	}
	if err != nil {
		return err
	}
	defer replay.Close()
	snapshot := replay.Machine().Snapshot()
	defer snapshot.Close()
	state := archive.Pipe(func(w io.Writer) error { _, err := snapshot.WriteTo(w); return err })
	defer state.Close()
	return use(state, replay.EndedAt())
}

func (r *exportReport) show(w io.Writer) {
	each := "record"
	if len(r.Rows) > 0 && r.Rows["record"] != r.Records {
		each = "key"
	}
	fmt.Fprintf(w, "Wrote %s (%s bytes): %s in layout %d, at index %s, logged at %s.\n",
		r.File, count(uint64(r.Size)), counted(r.Records, each), r.Layout, count(r.Index), r.Time.Format(time.RFC3339Nano))
	if r.Converted > 0 {
		fmt.Fprintf(w, "A migration is under way, so %s of them were converted here.\n", count(r.Converted))
	}
	if r.Steps > 0 {
		fmt.Fprintf(w, "Timers or a job were still due, so copies were taken through %s here.\n", counted(r.Steps, "step"))
	}
	if !r.Scheduled.IsZero() {
		fmt.Fprintf(w, "An upgrade is scheduled for %s. The file does not hold it, so schedule it again in a cluster that imports the file.\n",
			r.Scheduled.Format(time.RFC3339Nano))
	}
	if len(r.Rows) > 0 {
		fmt.Fprintln(w, "\nTABLE\tKEYS")
	}
	for _, name := range slices.Sorted(maps.Keys(r.Rows)) {
		fmt.Fprintf(w, "%s\t%s\n", name, count(r.Rows[name]))
	}
	if len(r.Totals) > 0 {
		fmt.Fprintln(w, "\nTOTAL\tAMOUNT")
	}
	for _, name := range slices.Sorted(maps.Keys(r.Totals)) {
		fmt.Fprintf(w, "%s\t%v\n", name, r.Totals[name])
	}
}
