package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/words"
)

// parseWhen reads the value of --at, which may be empty.
func parseWhen(text string, now time.Time) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	at, err := time.Parse(time.RFC3339, text)
	if delay, notDelay := time.ParseDuration(text); notDelay == nil {
		at, err = now.Add(delay), nil
	}
	switch {
	case err != nil:
		tomorrow := now.UTC().AddDate(0, 0, 1).Format(time.DateOnly)
		return at, fmt.Errorf("--at takes a time with its zone, such as %sT00:00:00Z, or a delay such as 90m or 48h, and not %q", tomorrow, text)
	case !at.After(now):
		return at, fmt.Errorf("%s has passed: the cluster's time is %s. Leave out --at to upgrade now", text, moment(now))
	case at.After(now.AddDate(1, 0, 0)):
		return at, fmt.Errorf("%s is more than a year away: choose a nearer time", text)
	}
	return at, nil
}

func moment(t time.Time) string { return t.UTC().Format(time.DateTime) + " UTC" }

func showSchedule(w io.Writer, s *client.Schedule) {
	if s == nil {
		return
	}
	fmt.Fprintf(w, "Scheduled for %s, by %s: %s, module %.12s, after version %d.", moment(s.At), s.By, words.Title(s.Name, s.Label), s.Module, s.Replaces)
	if s.Lapsed == protocol.Revoked {
		fmt.Fprintf(w, " It will not happen, since %s was revoked.", s.By)
	} else if s.Lapsed != "" {
		fmt.Fprintf(w, " It was refused when due: %s.", s.Lapsed)
	}
	fmt.Fprintln(w)
}

type cancelCommand struct{ target }

func (*cancelCommand) Help() string {
	return `It drops what "upgrade --at" scheduled, and exits with 1 if there is nothing, as when that has already happened.

	rulebook cancel`
}

func (c *cancelCommand) Run(ctx context.Context, out *output) error {
	cluster, _, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := cluster.CancelSchedule(ctx); err != nil {
		return err
	}
	return out.result(map[string]bool{"cancelled": true}, func(w io.Writer) { fmt.Fprintln(w, "The scheduled upgrade is cancelled.") })
}
