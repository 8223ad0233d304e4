package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/replica/recent"
)

// feedFlags are those of every command that follows the feed.
type feedFlags struct {
	target
	Site    string        `help:"Prefer the replicas at this site."`
	History string        `help:"The history in which --after counts. The feed of any other is refused."`
	Method  []string      `help:"Only writes of these methods."`
	Key     []string      `sep:"none" help:"Only writes that touched this key. It may be repeated."`
	Quoted  bool          `help:"Write 64-bit integers in arguments and replies as strings, which JavaScript does not round."`
	Stats   time.Duration `placeholder:"TIME" help:"This often, and at the end, write the rate and the lag to standard error as a line of JSON."`
}

// position is an index, or "now".
type position struct {
	index uint64
	now   bool
}

func (p *position) UnmarshalText(text []byte) (err error) {
	if p.now = string(text) == "now"; !p.now {
		if p.index, err = strconv.ParseUint(string(text), 10, 64); err != nil {
			return errors.New("give an index, or now")
		}
	}
	return nil
}

func (f *feedFlags) query(after position) client.FeedQuery {
	return client.FeedQuery{After: after.index, FromNow: after.now, History: f.History, Filter: feed.Filter{Methods: f.Method, Keys: f.Key}}
}

// reader returns a client that may use observers too, since a feed is best read where nobody votes.
func (f *feedFlags) reader() (*client.Client, error) {
	config, err := f.listed()
	if err != nil {
		return nil, err
	}
	config.Site = f.Site
	return client.New(config)
}

type feedCommand struct {
	feedFlags
	After   position `default:"now" placeholder:"INDEX" help:"Begin after this index. The default is now."`
	Until   position `default:"0" placeholder:"INDEX" help:"End after this index, or now, and not when interrupted."`
	Archive string   `placeholder:"PLACE" help:"Compute the feed from an archive, by default from its beginning to its end. That takes as much memory as a replica."`
	Marks   bool     `help:"Also print a progress mark several times a second."`
}

func (*feedCommand) Help() string {
	return `It prints a line of JSON for every write that ran, in order of index. If its replica fails it goes on at another, with no hole and no repeat. A replica has the last few million writes; older ones come from an archive. It needs an operator's credentials, or a caller's made with --read feed.

	rulebook feed
	rulebook feed --after 0 --until now --key 447700900001
	rulebook feed --after 81000 --method charge,topup --marks
	rulebook feed --archive /mnt/archive --after 81000 --until 9000000`
}

func (c *feedCommand) Run(ctx context.Context, out *output) error {
	if c.Archive != "" {
		return c.fromArchive(ctx, out)
	}
	reader, err := c.reader()
	if err != nil {
		return err
	}
	defer reader.Close()
	query := c.query(c.After)
	if query.Until = c.Until.index; c.Until.now {
		if query.Until, err = reader.LatestIndex(ctx); err != nil {
			return err
		}
	}
	meter := startLagMeter(c.Stats)
	defer meter.stop()
	var text []byte
	var markedAt time.Time
	for part, err := range reader.Feed(ctx, query) {
		if ctx.Err() != nil && query.Until == 0 {
			break // which is how it usually ends
		} else if err != nil {
			return err
		}
		got := time.Now()
		for i := range part.Writes {
			if text, err = part.Writes[i].AppendLine(text, c.Quoted); err != nil {
				return err
			}
		}
		if c.Marks && (len(text) == 0 || got.Sub(markedAt) >= api.MarkEvery || part.Through == query.Until) {
			text, markedAt = part.Mark.AppendLine(text), got
		}
		if _, err := os.Stdout.Write(text); err != nil {
			return err
		}
		meter.note(&part, time.Since(got))
		text = text[:0]
	}
	return nil
}

// fromArchive replays the archive from the last snapshot that is early enough.
func (c *feedCommand) fromArchive(ctx context.Context, out *output) error {
	a, err := openArchive(ctx, c.Archive)
	from, until := node.End, node.End
	if from.Index = c.After.index; err == nil && c.After.now {
		from.Index, err = a.Begins(ctx)
	}
	if err != nil {
		return err
	}
	if until.Index = cmp.Or(c.Until.index, until.Index); until.Index < from.Index {
		return fmt.Errorf("--until %d lies before index %d, after which the feed would begin", until.Index, from.Index)
	}
	state, err := loadArchive(ctx, out, a, from)
	if err != nil {
		return err
	}
	defer state.Close()

	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	lines, filter, history := bufio.NewWriterSize(os.Stdout, 1<<16), c.query(c.After).Filter, c.History
	var w feed.Write
	err = advance(ctx, state, until, func(_ []byte, r *machine.Receipt) {
		if r.Index <= from.Index || ctx.Err() != nil {
			return
		}
		var err error
		if history != "" && history != state.History {
			err = fmt.Errorf("after index %d the archive holds history %s, and not %s", from.Index, state.History, history)
		} else if recent.WriteOf(state.Machine(), r, &w) && filter.Match(&w) {
			var line []byte
			if line, err = w.AppendLine(lines.AvailableBuffer(), c.Quoted); err == nil {
				_, err = lines.Write(line)
			}
		}
		if history = ""; err != nil { // Any later history in one archive has kept all before it.
			fail(err)
		}
	})
	if err = cmp.Or(context.Cause(ctx), err); err == nil && state.Index() < from.Index {
		err = fmt.Errorf("the archive ends at index %d, before %d", state.Index(), from.Index)
	}
	if err == nil && c.Marks {
		lines.Write(feed.Mark{Through: state.Index(), History: state.History}.AppendLine(nil))
	}
	return errors.Join(err, lines.Flush())
}
