package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/big"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/logs"
	"example.com/rulebook/internal/mirror"
)

type mirrorCommand struct {
	Archive       string   `required:"" placeholder:"PLACE" help:"The archive: a folder, or s3://BUCKET/PREFIX."`
	To            string   `required:"" env:"RULEBOOK_MIRROR" placeholder:"URL" help:"The database, as postgres://USER@HOST/DATABASE."`
	Since         *instant `placeholder:"TIME" help:"Give an empty database the history from about this time. The default is all that the archive has."`
	KeptThrough   *uint64  `placeholder:"I" help:"The last index that a restore or an override kept. The mirror asks for it if the new archive does not say."`
	Keep          span     `default:"7d" placeholder:"TIME" help:"How long the history is kept (default ${default})."`
	KeepMovements span     `default:"90d" placeholder:"TIME" help:"How long the movements are kept, and so how far back totals can be asked for (default ${default})."`
	Connections   int      `default:"4" help:"How many connections write the history, and how many the entries (default ${default}). It opens twice as many, and three more."`
	Monitor       string   `placeholder:"HOST:PORT" help:"Serve /metrics here, without TLS."`
	archiveCredentials
}

// A span is a duration that may be given in days.
type span struct{ time.Duration }

func (s *span) UnmarshalText(text []byte) (err error) {
	days, inDays := strings.CutSuffix(string(text), "d")
	if !inDays {
		s.Duration, err = time.ParseDuration(string(text))
	} else if s.Duration, err = time.ParseDuration(days + "h"); s.Duration > 36500*time.Hour || strings.ContainsAny(days, "hms") {
		err = errors.ErrUnsupported
	} else {
		s.Duration *= 24
	}
	if err != nil || s.Duration < 0 {
		return fmt.Errorf("%q is not a length of time from 0 to 36500d: write it as 7d or 36h", text)
	}
	return nil
}

func (*mirrorCommand) Help() string {
	return `It runs until it is stopped, and keeps a PostgreSQL database current with an archive: the entries, a history for each key, and the rules' totals. It costs the voters nothing, and needs as much memory as a replica. A line that starts with "ready" says that the database has all that the archive had at the start.

Killing it is safe, and so is running two: the second stands by. After a restore or an override, give it the new archive. A password may be in the URL, in $PGPASSWORD or in ~/.pgpass. docs/mirror.md describes the tables.

	rulebook mirror --archive /mnt/archive --to postgres://mirror@reports/ledger --credentials prod/archiver
	rulebook mirror --archive s3://ledger/prod --to postgres://mirror@reports/ledger --keep 30d --monitor :7190`
}

const mostMirrorConnections = 32

func (c *mirrorCommand) Run(ctx context.Context, out *output) error {
	switch {
	case !strings.HasPrefix(c.Archive, "s3://") && databaseSecrets.MatchString(c.Archive):
		return errors.New("--archive names a database: give that as --to")
	case c.Connections < 1 || c.Connections > mostMirrorConnections:
		return fmt.Errorf("--connections must be from 1 to %d", mostMirrorConnections)
	}
	database, err := mirror.ParseAddress(c.To)
	if err != nil {
		return fmt.Errorf("--to: %w", err)
	}
	metrics := mirror.NewMetrics()
	if c.Monitor != "" {
		listener, err := net.Listen("tcp", c.Monitor)
		if err != nil {
			return fmt.Errorf("--monitor: %w", err)
		}
		pages := http.NewServeMux()
		pages.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
		server := &http.Server{Handler: pages, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute}
		defer server.Close()
		go server.Serve(listener)
	}
	logs.OutlastHangUps(out.logger())
	return adviseOnUnsigned(mirror.Run(ctx, mirror.Config{
		Open:     func(ctx context.Context) (*archive.Archive, error) { return c.checker(out).open(ctx, c.Archive) },
		Database: database, Since: c.Since.orZero(), KeptThrough: c.KeptThrough, Keep: c.Keep.Duration, KeepMovements: c.KeepMovements.Duration,
		Connections: c.Connections, Log: out.logger(), Metrics: metrics,
		Ready: func(index uint64) {
			out.result(map[string]any{"ready": true, "database": database.String(), "index": index}, func(w io.Writer) {
				fmt.Fprintf(w, "ready: %s holds the ledger through index %s, and follows the archive\n", database, count(index))
			})
		},
	}))
}

func (i *instant) orZero() time.Time {
	if i == nil {
		return time.Time{}
	}
	return i.Time
}

// question holds the flags of the commands that read a mirror.
type question struct {
	From string   `required:"" env:"RULEBOOK_MIRROR" placeholder:"URL" help:"The mirror's database, as postgres://USER@HOST/DATABASE."`
	At   *instant `placeholder:"TIME" help:"Answer as of this logged time, such as 2027-01-31T23:59:59Z."`
}

func (q *question) about(key string) (*mirror.Address, mirror.Question, error) {
	database, err := mirror.ParseAddress(q.From)
	if err != nil {
		err = fmt.Errorf("--from: %w", err)
	} else if q.At != nil && q.At.Year() < 1970 {
		err = errors.New("--at is before 1970")
	}
	return database, mirror.Question{Key: key, At: q.At.orZero()}, err
}

type historyCommand struct {
	Key   string   `arg:"" help:"The key. Give one that is not text as \\x and its bytes in hex."`
	Last  int      `default:"50" help:"How many rows to show (default ${default})."`
	Cause []string `placeholder:"NAME" help:"Show only these methods or steps, such as charge or timer:renew."`
	question
}

func (*historyCommand) Help() string {
	return `It reads the database that "rulebook mirror" keeps. A row is a call that may write, a timer or a job, with what it moved of each total, and the key's share after it. --json adds the replies.

	rulebook history 447700900001 --from postgres://care@reports/ledger
	rulebook history 447700900001 --cause charge --last 10 --at 2027-01-31T23:59:59Z`
}

const mostHistoryRows = 100_000

func (c *historyCommand) Run(ctx context.Context, out *output) error {
	if c.Last < 1 || c.Last > mostHistoryRows {
		return fmt.Errorf("--last must be from 1 to %s. For more, use SQL", count(mostHistoryRows))
	} else if c.Key == "" {
		return errors.New("the key is empty")
	}
	database, q, err := c.about(c.Key)
	if err != nil {
		return err
	}
	h, err := database.History(ctx, q, c.Cause, c.Last)
	if err != nil {
		return err
	}
	out.warn(h.Warnings)
	return out.result(h, func(w io.Writer) {
		if len(h.Rows) == 0 {
			fmt.Fprintf(w, "The mirror has no such history for %q, as of index %s.\n", h.Key, count(h.Index))
			return
		}
		fmt.Fprintln(w, "TIME\tINDEX\tCAUSE\tOUTCOME\tMOVED\tAFTER\tARGUMENTS")
		for _, r := range h.Rows {
			outcome := r.Outcome
			if r.Reason != "" {
				outcome += fmt.Sprintf(" %q", r.Reason)
			}
			fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\t%s\t%s\n", r.Time.Format(time.RFC3339), r.Index, r.Cause, outcome, amountsText(r.Moved, "%s %+d"), amountsText(r.After, "%s %d"), r.Args)
		}
	})
}

func amountsText(amounts map[string]*big.Int, format string) string {
	var each []string
	for _, total := range slices.Sorted(maps.Keys(amounts)) {
		each = append(each, fmt.Sprintf(format, total, amounts[total]))
	}
	return strings.Join(each, ", ")
}

type totalsCommand struct {
	Key string `help:"Give only this key's shares."`
	question
}

func (*totalsCommand) Help() string {
	return `It reads the database that "rulebook mirror" keeps. The totals are exact, and as of one index, so they never show half a transfer.

	rulebook totals --from postgres://finance@reports/ledger
	rulebook totals --key 447700900001 --at 2027-01-31T23:59:59Z`
}

func (c *totalsCommand) Run(ctx context.Context, out *output) error {
	database, q, err := c.about(c.Key)
	if err != nil {
		return err
	}
	t, err := database.Totals(ctx, q)
	if err != nil {
		return err
	}
	out.warn(t.Warnings)
	return out.result(t, func(w io.Writer) {
		if c.At != nil {
			fmt.Fprintf(w, "As of %s:\n", c.At.Format(time.RFC3339Nano))
		} else {
			fmt.Fprintf(w, "As of index %s, logged at %s:\n", count(t.Index), t.Time.Format(time.RFC3339))
		}
		for _, total := range slices.Sorted(maps.Keys(t.Totals)) {
			fmt.Fprintf(w, "%s\t%d\n", total, t.Totals[total])
		}
		if len(t.Totals) == 0 {
			fmt.Fprintln(w, "The rules declare no totals.")
		}
	})
}

// databaseSecrets matches what no error may repeat, since it may hold a password. That may have any character, so all the rest goes too.
var databaseSecrets = regexp.MustCompile(`(?is)postgres\w*:.*|\w+://.*@.*|password\s*=.*`)
