package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/node/storage"
	"example.com/rulebook/internal/text"
)

// cutoff holds the flags that choose one of an archive's states. With none it is the last.
type cutoff struct {
	UntilIndex    *uint64  `xor:"cutoff" placeholder:"I" help:"Take an archive's state as of this command."`
	UntilTime     *instant `xor:"cutoff" placeholder:"TIME" help:"Take it as of this logged time, such as 2027-01-31T23:59:59Z."`
	BeforeVersion *uint32  `xor:"cutoff" placeholder:"N" help:"Take it as it was just before this version was activated."`
}

// instant is a time with its zone. One without is refused, since a wrong guess would restore another hour's state.
type instant struct{ time.Time }

func (i *instant) UnmarshalText(text []byte) error {
	if i.Time.UnmarshalText(text) != nil {
		return fmt.Errorf("%q is not a time with a zone: write it as 2027-01-31T23:59:59Z, where Z means UTC", text)
	}
	return nil
}

func (c *cutoff) chosen() bool { return *c != cutoff{} }

func (c *cutoff) until() (node.Until, error) {
	until := node.End
	switch {
	case c.UntilIndex != nil:
		until.Index = *c.UntilIndex
	case c.UntilTime != nil:
		if until.Time = c.UntilTime.UnixNano(); !time.Unix(0, until.Time).Equal(c.UntilTime.Time) {
			return until, errors.New("--until-time is centuries away")
		}
	case c.BeforeVersion != nil && *c.BeforeVersion < 2:
		return until, errors.New("--before-version must be 2 or more, since nothing comes before version 1")
	case c.BeforeVersion != nil:
		until.Version = *c.BeforeVersion - 1
	}
	return until, nil
}

// isArchive tells an archive from a backup's file.
func isArchive(place string) bool {
	info, err := os.Stat(place)
	return store.IsS3(place) || err == nil && info.IsDir()
}

// openBackup opens a file that holds one state, and so no choice of them.
func (c *cutoff) openBackup(path string) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	head := make([]byte, 16)
	file.ReadAt(head, 0) // The backup's reader reports any failure.
	switch {
	case bytes.HasPrefix(head, []byte(`{"key":`)):
		err = fmt.Errorf("%s is an export, not a backup: it has the records, but neither the rules nor the receipts. "+
			"Use a file from `rulebook backup`, or an archive", path)
	case text.CheckUncompressed(head) != nil:
		err = fmt.Errorf("%s is compressed, as an export may be, and is not a backup. "+
			"Use a file from `rulebook backup`, or an archive. If you compressed a backup, decompress it", path)
	case c.chosen():
		err = fmt.Errorf("%s is a backup, which holds one state: only an archive can be taken to an index, a time or a version", path)
	default:
		return file, nil
	}
	file.Close()
	return nil, err
}

// openChecked is openBackup, but an archive's snapshot whose signature is to be checked comes as its state, with no file.
func (c *cutoff) openChecked(ctx context.Context, checker archiveChecker, path string) (*os.File, *node.Replay, error) {
	file, err := c.openBackup(path)
	if err != nil || !archive.IsSnapshot(file) {
		return file, nil, err
	}
	replay, err := checker.loadSnapshot(ctx, path)
	if replay == nil && err == nil {
		return file, nil, nil
	}
	file.Close()
	return nil, replay, err
}

// load returns the state in a backup, or the chosen one of an archive. The caller must close it.
func (c *cutoff) load(ctx context.Context, out *output, checker archiveChecker, place string) (*node.Replay, error) {
	if isArchive(place) {
		return c.replay(ctx, out, checker, place)
	}
	file, replay, err := c.openChecked(ctx, checker, place)
	if file == nil {
		return replay, err
	}
	defer file.Close()
	replay, err = node.OpenReplay(archive.Paced(ctx, file, 0))
	if errors.Is(err, storage.ErrDamaged) {
		err = fmt.Errorf("%w\nCopy the file again, or use another backup", err)
	}
	return replay, err
}

func (c *cutoff) replay(ctx context.Context, out *output, checker archiveChecker, place string) (*node.Replay, error) {
	until, err := c.until()
	if err != nil {
		return nil, err
	}
	a, err := checker.open(ctx, place)
	if err != nil {
		return nil, err
	}
	state, err := replayArchive(ctx, out, a, until)
	if err != nil {
		return nil, err
	}
	if err := checker.admit(state); err != nil {
		state.Close()
		return nil, err
	}
	replay := state.Replay
	if c.UntilTime != nil && replay.Index() == 0 && replay.Machine().Usage().Records > 0 {
		state.Close()
		return nil, errors.New("that time is before the first command, and the ledger began with an import, whose time is not recorded. " +
			"For the state as it was imported, give --until-index 0")
	}
	if active := replay.Catalog().Active(); active.Number > 1 && active.First == until.Index+1 {
		out.say("Command %s activated version %d, so this state has that. For the last state under version %d, give --before-version %[2]d.",
			count(until.Index), active.Number, active.Number-1)
	}
	return replay, nil
}

// replayTries ends a race with an archiver that always prunes the log sooner than a snapshot loads.
const replayTries = 5

// replayArchive begins again if an archiver prunes the log that it needs.
func replayArchive(ctx context.Context, out *output, a *archive.Archive, until node.Until) (*archive.State, error) {
	for tries := 1; ; tries++ {
		state, err := loadArchive(ctx, out, a, until)
		if err != nil {
			return nil, err
		}
		if err = advance(ctx, out, state, until, nil); err == nil {
			return state, nil
		}
		if state.Close(); !errors.Is(err, archive.ErrPruned) {
			return nil, err
		} else if tries == replayTries {
			return nil, fmt.Errorf("%w\nThat has happened %d times. Give the archiver a longer --keep, or stop it, and try again", err, tries)
		}
		out.say("beginning again: %v", err)
	}
}

// loadArchive loads the last snapshot that is within a bound.
func loadArchive(ctx context.Context, out *output, a *archive.Archive, until node.Until) (*archive.State, error) {
	out.say("loading a snapshot from the archive")
	state, err := a.Load(ctx, until)
	if err != nil {
		return nil, adviseOnUnsigned(err)
	}
	for _, flaw := range state.Passed {
		out.say("Warning: an earlier snapshot is used, since %v.", flaw)
	}
	if state.Unplaced {
		out.say("Warning: the log is missing or damaged beside this snapshot, so only its name shows that it is of this archive. Check its time and its totals.")
	}
	out.say("replaying the log from index %s", count(state.Index()))
	return state, nil
}

const unsignedWarning = "Warning: this rests on a part of the archive that is not signed, as none was before release 1.5.0. " +
	"Whoever could write to the store could have forged it."

// advance fails unless the archive reaches the bound, and then says what can be had instead.
func advance(ctx context.Context, out *output, state *archive.State, until node.Until, emit node.Emit) error {
	reached, err := state.Advance(ctx, until, emit)
	_, flawed := errors.AsType[*archive.Flaw](err)
	if err == nil && state.Unsigned() {
		out.say(unsignedWarning)
	}
	switch {
	case isUnsigned(err):
		return adviseOnUnsigned(err)
	case flawed:
		return fmt.Errorf("%w\nThe archive is sound through %s. `rulebook verify` lists all that it can give, and --until-index %d accepts the loss of what follows",
			err, pointText(archive.PointOf(state.Replay)), state.Index())
	case errors.Is(err, node.ErrDiffers):
		return fmt.Errorf("%w\n`rulebook verify` lists all that the archive can give", err)
	case err == nil && !reached && until.Time != node.End.Time:
		return fmt.Errorf("the archive does not reach that far. It ends at %s\nIf the cluster is only quiet, make any call, or wait %v, and try again",
			pointText(archive.PointOf(state.Replay)), archivePingAfter)
	case err == nil && !reached && until != node.End:
		return fmt.Errorf("the archive does not reach that far. It ends at %s", pointText(archive.PointOf(state.Replay)))
	case err == nil && state.Attested() < state.Index():
		out.say("Warning: the last commands up to index %s are unchecked, since the archive has no hash of the cluster's that follows them.", count(state.Index()))
	}
	return err
}

func pointText(p archive.Point) string {
	if p.Index == 0 { // no command has brought a time yet
		return fmt.Sprintf("index 0, before the first command, under version %d", p.Version)
	}
	return fmt.Sprintf("index %s, logged at %s, under version %d", count(p.Index), p.Time.Format(time.RFC3339Nano), p.Version)
}
