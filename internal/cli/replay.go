package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/export"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/rerate"
	"example.com/rulebook/internal/sheet"
)

type replayCommand struct {
	Archive      string   `required:"" placeholder:"PLACE" help:"The archive: a folder, or s3://BUCKET/PREFIX."`
	Version      []uint32 `required:"" placeholder:"N" help:"The version whose rules are replaced. If the same mistake was in several, list them all."`
	Under        string   `xor:"under" placeholder:"RULES" help:"The rules that it should have had: a Go package folder or a .wasm file."`
	UnderVersion uint32   `xor:"under" placeholder:"M" help:"Take those rules, with their sheets, from another version in the archive."`
	sheetFiles

	Output  string `short:"o" placeholder:"FILE" help:"Write a line for each key that would differ."`
	Refunds string `placeholder:"FILE" help:"Write the calls of adjust that pay what is owed, for rulebook call --batch."`
	Total   string `placeholder:"NAME" help:"The total that --refunds pays (default: money, or the only one)."`

	// AsSent turns a refund into a forecast. It is off because nobody got the service that a declined call asked for.
	// Set it to learn what a tariff would bring in. See journal/replay-under-other-rules.md.
	AsSent  bool     `help:"Forecast: also run the calls that were declined or failed."`
	By      string   `placeholder:"ARGUMENT" help:"Show how the calls move each total, by method and by this argument."`
	Without []string `placeholder:"METHOD" help:"Leave out these methods' calls, such as refunds that were made by hand."`

	FromIndex uint64   `xor:"from" placeholder:"I" help:"Replace the rules only from this command on."`
	FromTime  *instant `xor:"from" placeholder:"TIME" help:"Replace them only from this logged time on."`
	cutoff
	archiveCredentials
}

func (*replayCommand) Help() string {
	return `It runs the archive's calls again at their logged times, as if a version had had other rules, and goes on through all later versions to the end of the archive. Then it says what each key would have of each total, less what it has. It needs no cluster, and changes nothing. It takes as much memory as a replica, and the entries that differ.

Only the calls that were ok run again, since nobody got the others' service. A key is in doubt if such a call would have been declined, a timer would have taken another turn, or some of what it is owed has left it. Those keys are listed for a person, and get no refund.

--refunds writes calls of the method adjust, which pays each key once for a version, whoever sends them, however often, and whichever replays wrote them. A later replay takes off what has been paid. See docs/replay.md.

	rulebook replay --archive /mnt/archive --version 2 --under-version 1 -o diff.jsonl --refunds refunds.jsonl
	rulebook replay --archive /mnt/archive --version 7 --sheet rates=next.csv --as-sent --by service --from-time 2027-01-08T00:00:00Z`
}

// Validate is called by the parser.
func (c *replayCommand) Validate() error {
	slices.Sort(c.Version)
	switch c.Version = slices.Compact(c.Version); {
	case slices.Contains(c.Version, 0):
		return errors.New("--version takes a number from 1 up, as `rulebook versions` lists them")
	case c.Under == "" && c.UnderVersion == 0 && len(c.Sheets) == 0:
		return errors.New("say which rules to run: --under RULES, --under-version M or --sheet NAME=FILE")
	case c.Refunds != "" && c.AsSent:
		return errors.New("--refunds cannot go with --as-sent, which also charges for calls that were declined")
	case c.Total != "" && c.Refunds == "":
		return errors.New("--total goes with --refunds")
	}
	return nil
}

func (c *replayCommand) Run(ctx context.Context, out *output) (err error) {
	began := time.Now()
	o := rerate.Options{Versions: c.Version, FromIndex: c.FromIndex, AsSent: c.AsSent, Without: trimmed(c.Without), Total: c.Total}
	o.Flows, o.By = c.AsSent || c.By != "", c.By
	if c.FromTime != nil {
		if o.FromTime = c.FromTime.UnixNano(); !time.Unix(0, o.FromTime).Equal(c.FromTime.Time) {
			return errors.New("--from-time is centuries away")
		}
	}
	if o.Until, err = c.until(); err != nil {
		return err
	}
	if err := c.checkFiles(); err != nil {
		return err
	}
	a, err := c.checker(out).open(ctx, c.Archive)
	if err != nil {
		return err
	}
	head, snapshots, err := a.Survey(ctx)
	if err != nil {
		return adviseOnUnsigned(err)
	}
	start, err := c.start(out, snapshots)
	if err != nil {
		return err
	}
	if o.Under, err = c.otherRules(ctx, out, a); err != nil {
		return err
	}
	state, err := loadArchive(ctx, out, a, start)
	if err != nil {
		return err
	}
	defer state.Close()
	loader, unload := export.NewLoader(state.Catalog().Level)
	defer unload()
	o.Loader = loader
	world := rerate.New(o)
	defer world.Close()
	if err := followUnder(ctx, out, state, world, head, began); err != nil {
		return err
	}
	found, err := world.Finish(state.Machine(), state.Attested())
	if active := state.Catalog().Active().Number; (err == nil || err == rerate.ErrNoCommands) && active < slices.Max(c.Version) && !c.chosen() {
		return fmt.Errorf("the archive has no version %d. It ends at %s", slices.Max(c.Version), pointText(archive.PointOf(state.Replay)))
	} else if err == rerate.ErrNoCommands {
		return fmt.Errorf("%w. `rulebook versions` shows each version's indexes and times", err)
	} else if err != nil {
		return err
	}
	return c.report(out, found, head.History, time.Since(began))
}

// start returns the bound of the last snapshot before the rules are replaced.
func (c *replayCommand) start(out *output, snapshots []archive.Snapshot) (node.Until, error) {
	until := node.End
	if len(snapshots) == 0 {
		return until, fmt.Errorf("%s holds nothing yet: let `rulebook archive` run until it says that it is ready", c.Archive)
	}
	for _, s := range slices.Backward(snapshots) {
		if s.Index == 0 || s.Version < c.Version[0] || s.Index < c.FromIndex || c.FromTime != nil && s.Time.Before(c.FromTime.Time) {
			until.Index = s.Index
			return until, nil
		}
	}
	first := snapshots[0]
	begins := pointText(archive.Point{Index: first.Index, Time: first.Time, Version: first.Version})
	switch {
	case first.Version > slices.Max(c.Version) || c.FromIndex > 0 || c.FromTime != nil:
		return until, fmt.Errorf("%w. It begins at %s", archive.ErrTooEarly, begins)
	case c.Refunds != "" || !c.AsSent && c.Version[0] > 1: // Few archives hold the first command of all.
		return until, fmt.Errorf("the archive lacks the start of version %d. It begins at %s\nTo replay only what it has, add --from-index %d", c.Version[0], begins, first.Index+1)
	}
	out.say("Warning: the archive begins at %s, so earlier calls are left as they were.", begins)
	until.Index = first.Index
	return until, nil
}

// otherRules returns the function that gives a version its other rules.
func (c *replayCommand) otherRules(ctx context.Context, out *output, a *archive.Archive) (_ func(*lifecycle.Catalog, uint32) (rerate.Rules, error), err error) {
	files, err := c.files()
	for _, path := range files {
		if err == nil {
			_, err = os.Stat(path)
		}
	}
	var given []byte
	if err == nil && c.Under != "" {
		out.warn(build.Warnings(build.Sources(ctx, c.Under)))
		given, err = build.Module(ctx, c.Under)
	} else if err == nil && c.UnderVersion > c.Version[0] {
		given, err = archivedModule(ctx, out, a, c.UnderVersion)
	}
	return func(catalog *lifecycle.Catalog, version uint32) (r rerate.Rules, err error) {
		if r.Module = given; given == nil {
			from := cmp.Or(c.UnderVersion, version)
			r.Module, r.Description = catalog.Module(from), catalog.Versions[from-1].Description
		} else {
			r.Description, err = describeModule(given)
		}
		if err == nil && len(r.Description.Sheets)+len(files) > 0 {
			r.Module, err = c.withSheets(out, r, files, catalog, version)
		}
		if err == nil && c.Refunds != "" && protocol.HashOf(r.Module) == catalog.Versions[version-1].Module {
			out.say("Warning: those are the very rules and sheets that version %d had, so its calls come to the same.", version)
		}
		return r, err
	}, err
}

// withSheets fills the sheets of a version's other rules. Rules from the archive keep their own, even empty ones.
// With --under, a sheet that nothing gives rows keeps the replaced version's.
func (c *replayCommand) withSheets(out *output, r rerate.Rules, files map[string]string, catalog *lifecycle.Catalog, version uint32) ([]byte, error) {
	own, err := sheet.In(r.Module, r.Description)
	had := own
	if err == nil && c.Under != "" {
		had, err = sheet.In(catalog.Module(version), catalog.Versions[version-1].Description)
	}
	if err != nil || c.Under == "" && len(files) == 0 {
		return r.Module, err
	}
	module, warnings, err := c.fill(r.Module, r.Description, had)
	for _, s := range r.Description.Sheets {
		if _, given := files[s.Name]; c.Under != "" && !given && own[s.Name].Missing && had[s.Name].Len() > 0 {
			warnings = append(warnings, fmt.Sprintf("sheet %s keeps the rows that version %d had. If those were wrong, add --sheet %[1]s=FILE", s.Name, version))
		}
	}
	out.warn(warnings)
	return module, err
}

// archivedModule looks for a version's module at the end of an archive.
func archivedModule(ctx context.Context, out *output, a *archive.Archive, version uint32) ([]byte, error) {
	state, err := loadArchive(ctx, out, a, node.End)
	if err != nil {
		return nil, err
	}
	defer state.Close()
	if state.Catalog().Active().Number < version {
		err = advance(ctx, out, state, node.End, nil)
	}
	if err != nil {
		return nil, err
	} else if state.Catalog().Active().Number < version {
		return nil, fmt.Errorf("the archive has no version %d. It ends at %s", version, pointText(archive.PointOf(state.Replay)))
	}
	return state.Catalog().Module(version), nil
}

// A running archiver is so far behind at most, as a rule. A replay waits that long, so that it has the calls which were answered before it began.
const archiveLag = 2 * time.Second

var errEnough = errors.New("the replay has all that it needs")

// followUnder runs the log for a world, up to that world's bound, or else up to the time at which the command began.
func followUnder(ctx context.Context, out *output, state *archive.State, world *rerate.World, head archive.Head, began time.Time) error {
	progress := replayProgress{ticker: ticker{isTerminal(os.Stderr), time.Now()}, from: state.Index(), to: min(head.Index, world.Until.Index), since: time.Now()}
	defer progress.clear()
	reached := func() bool { return world.Done(state.Attested()) || state.Attested() >= world.Until.Index }
	err := state.FollowBlocks(ctx, func(a machine.Applied) { world.Hear(a, state.Attested()) }, func(atEnd bool) error {
		progress.update(state.Index(), world.Calls())
		isPresent := world.Until == node.End && state.Attested() >= head.Index && state.Machine().Time() > began.Add(archiveLag).UnixNano()
		if world.Err() != nil || reached() || isPresent || atEnd && time.Since(began) >= archiveLag {
			return cmp.Or(world.Err(), errEnough)
		}
		return nil
	})
	end := pointText(archive.PointOf(state.Replay))
	switch _, flawed := errors.AsType[*archive.Flaw](err); {
	case isUnsigned(err):
		return adviseOnUnsigned(err)
	case flawed:
		return fmt.Errorf("%w\nThe archive is sound through %s. `rulebook verify` lists all that it can give, and --until-index %d stops there", err, end, state.Attested())
	case errors.Is(err, archive.ErrPruned):
		return fmt.Errorf("%w\nGive the archiver a longer --keep, or replay a copy of the archive", err)
	case err != errEnough:
		return err
	case world.Until != node.End && !reached():
		return fmt.Errorf("the archive does not reach that far. It ends at %s", end)
	case state.Unsigned():
		out.say(unsignedWarning)
	}
	return nil
}

// replayProgress shows how far a replay has got.
type replayProgress struct {
	ticker
	from, to uint64
	since    time.Time
}

func (p *replayProgress) update(index, calls uint64) {
	if !p.due() || index <= p.from {
		return
	}
	p.to = max(p.to, index)
	rate := float64(index-p.from) / time.Since(p.since).Seconds()
	line := fmt.Sprintf("%d%%: at index %s of %s, with %s run again; %s commands a second, about %v left", 100*(index-p.from)/(p.to-p.from),
		count(index), count(p.to), counted(calls, "call"), count(uint64(rate)), time.Duration(float64(p.to-index)/rate)*time.Second)
	p.show(line)
}
