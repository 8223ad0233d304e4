package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"example.com/rulebook/api"
	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
)

type migrationCommand struct {
	Action string `arg:"" optional:"" enum:"show,stuck,pause,resume" default:"show" help:"One of ${enum}."`
	target
}

func (*migrationCommand) Help() string {
	return `"stuck" lists the records whose conversion has failed, up to 1,000, as far as the sweep has got. "pause" stops the sweep until "resume", through restarts too. Commands still convert the records that they touch. A job, and the drop of a kept table, have the same sweep.

A version that changed the layout and then failed its probation has paused the sweep itself. "resume" accepts that version, and ends the alarm. It also accepts a version whose probation is inconclusive.

	rulebook migration pause
	rulebook migration stuck --json`
}

func (c *migrationCommand) Run(ctx context.Context, out *output) error {
	cluster, _, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	switch c.Action {
	case "pause":
		err = cluster.PauseSweep(ctx)
	case "resume":
		err = cluster.ResumeSweep(ctx)
	}
	if err != nil {
		return err
	}
	o, err := cluster.Outlook(ctx)
	if err != nil {
		return err
	}
	if config, _ := c.config(); c.Action == "stuck" && config.Credentials != nil && config.Credentials.Role != "operator" {
		return &client.Error{Code: api.CodeForbidden, Message: "listing the stuck records needs an operator's credentials. `rulebook migration` counts them"}
	}
	return out.result(map[string]any{"migration": o.Migration}, func(w io.Writer) { c.show(w, out, o.Migration) })
}

func (c *migrationCommand) show(w io.Writer, out *output, m *client.Migration) {
	switch {
	case m == nil && c.Action == "stuck":
		out.say("No migration is running.")
	case m == nil:
		fmt.Fprintln(w, "No migration is running.")
	case c.Action == "stuck":
		for _, key := range m.StuckKeys {
			fmt.Fprintf(w, "%q\n", key)
		}
		out.say("%s of %s stuck records are listed.", count(uint64(len(m.StuckKeys))), count(m.Stuck))
	default:
		showMigration(w, &m.Migration)
	}
}

func showMigration(w io.Writer, m *status.Migration) {
	doing := cmp.Or(m.Doing, fmt.Sprintf("migrating from layout %d to %d", m.From, m.To))
	fmt.Fprintf(w, "%s: %s, %s stuck\n", strings.ToUpper(doing[:1])+doing[1:], share(m.Converted, m.Total), count(m.Stuck))
	if m.RepairNeeded {
		fmt.Fprintf(w, "A repair was rolled back. %s.\n", status.RepairAdvice)
	} else if m.Paused {
		fmt.Fprintln(w, "The sweep is paused, until `rulebook migration resume`. If short disks paused it, it goes on once they have room.")
	}
}
