package cli

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"strconv"
	"time"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/archive"
)

// feedFlags are those of every command that follows the feed.
type feedFlags struct {
	target
	Site    string   `help:"Prefer the replicas at this site."`
	History string   `help:"The history in which --after counts. The feed of any other is refused."`
	Method  []string `help:"Only writes of these methods."`
	Key     []string `sep:"none" help:"Only writes that touched this key. It may be repeated."`
	Event   []string `help:"Only the lines that hold an event of these names, or of any with '*'."`
	// Quoted keeps integers above 2^53 exact in readers that have only floats. It is off because other readers expect numbers.
	// Set it for JavaScript. Its gain was not measured. See journal/feed.md.
	Quoted bool `help:"Write 64-bit integers in arguments and replies as strings, which JavaScript does not round."`
	// Stats shows whether a reader keeps up. It is off because it fills standard error.
	// Set it when you measure one. Its gain was not measured. See journal/feed.md.
	Stats time.Duration `placeholder:"TIME" help:"This often, and at the end, write the rate and the lag to standard error as a line of JSON."`
	unsignedFlag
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
	return client.FeedQuery{After: after.index, FromNow: after.now, History: f.History, Filter: feed.Filter{Methods: f.Method, Keys: f.Key, Events: f.Event}}
}

// reader returns a client that may use observers too, since a feed is best read where nobody votes.
func (f *feedFlags) reader(ctx context.Context, out *output) (*client.Client, error) {
	config, err := f.listed()
	if err != nil {
		return nil, err
	}
	config.Site = f.Site
	c, err := client.New(config)
	if err != nil {
		return nil, err
	}
	if f.Site == "" {
		findAlive(ctx, c)
	}
	if len(f.Method)+len(f.Event) > 0 {
		f.checkNames(ctx, c, out)
	}
	return c, nil
}

// checkNames only warns, since an earlier or a later version may have such a method or event.
func (f *feedFlags) checkNames(ctx context.Context, c *client.Client, out *output) {
	rules, version, err := c.Describe(ctx, 0)
	if err != nil {
		return
	}
	for _, name := range f.Event {
		if _, known := rules.Event(name); !known && name != feed.AnyEvent {
			out.say("Warning: version %d has no event %q, so it will emit none that match.", version, name)
		}
	}
	for _, name := range f.Method {
		if method := rules.Find(name); method == nil || method.ReadOnly {
			out.say("Warning: version %d has no method %q that writes, so none of its calls will match.", version, name)
		}
	}
}

type feedCommand struct {
	feedFlags
	After   position `default:"now" placeholder:"INDEX" help:"Begin after this index. The default is now."`
	Until   position `default:"0" placeholder:"INDEX" help:"End after this index, or now, and not when interrupted."`
	Archive string   `placeholder:"PLACE" help:"Compute the feed from an archive, or read it from a salvage's FILE.feed, by default from its beginning to its end. An archive takes as much memory as a replica."`
	// Marks tell a reader how far it has got while no write matches. They are off because they are a second kind of line.
	// Set it if the reader saves its place. Its gain was not measured. See journal/feed.md.
	Marks bool `help:"Also print progress marks, several times a second."`
}

func (*feedCommand) Help() string {
	return `It prints a line of JSON for every write that ran, and for any other command that ran timers or jobs, in order of index. If its replica fails it goes on at another, with no hole and no repeat. A replica has the last few million writes; older ones come from an archive. It needs an operator's credentials, or a caller's made with --read feed.

	rulebook feed
	rulebook feed --after 0 --until now --key 447700900001
	rulebook feed --after 81000 --method charge,topup --marks
	rulebook feed --event renewed,low_balance
	rulebook feed --archive /mnt/archive --after 81000 --until 9000000`
}

func (c *feedCommand) Run(ctx context.Context, out *output) error {
	query := c.query(c.After)
	query.Until = c.Until.index
	if c.Archive != "" {
		if c.Until.now {
			return errors.New("an archive may lag, and cannot tell which index is now: give --until an index, or leave it out to end where the archive does")
		}
		archived := &archivedFeed{place: c.Archive, checker: c.checkerFor(&c.target, out), out: out}
		defer archived.close()
		err := c.print(archived.parts(ctx, query))
		if errors.Is(err, archive.ErrTooEarly) {
			return fmt.Errorf("%w\nIt never had the earlier writes, or has pruned them. Leave out --after to read all that it has, "+
				"and take the state before that from `rulebook export --from %s --until-index` that index", err, c.Archive)
		}
		return err
	}
	reader, err := c.reader(ctx, out)
	if err != nil {
		return err
	}
	defer reader.Close()
	if c.Until.now {
		if query.Until, err = reader.LatestIndex(ctx); err != nil {
			return err
		}
	}
	if err := c.print(reader.Feed(ctx, query)); ctx.Err() == nil || query.Until != 0 {
		return err
	}
	return nil // A signal is how it usually ends.
}

func (c *feedCommand) print(parts iter.Seq2[client.FeedPart, error]) error {
	meter := startLagMeter(c.Stats, os.Stderr)
	defer meter.stop()
	var text []byte
	for part, err := range parts {
		if err != nil {
			return err
		}
		got := time.Now()
		for i := range part.Writes {
			if text, err = part.Writes[i].AppendLine(text, c.Quoted); err != nil {
				return err
			}
		}
		if c.Marks {
			text = part.Mark.AppendLine(text)
		}
		if _, err := os.Stdout.Write(text); err != nil {
			return err
		}
		meter.note(&part, time.Since(got))
		text = text[:0]
	}
	return nil
}
