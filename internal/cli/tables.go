package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
)

type tablesCommand struct {
	Action string `arg:"" optional:"" enum:"show,drop" default:"show" help:"One of ${enum}."`
	Table  string `arg:"" optional:"" help:"The kept table to drop, such as record@1."`
	consent
	target
}

// Validate implements kong's check of a command line.
func (c *tablesCommand) Validate() error {
	if (c.Action == "drop") != (c.Table != "") {
		return errors.New("drop takes the name of a kept table, and nothing else takes a name")
	}
	return nil
}

func (*tablesCommand) Help() string {
	return `It counts the rows of each table and list. The size of the table "record" includes all keys and timers.

"drop" deletes for good the rows that ` + "`upgrade --keep-old`" + ` kept, and waits until they have gone. It takes only such a table, and at a terminal it asks first. If it is interrupted, the cluster carries on.

	rulebook tables
	rulebook tables drop record@1`
}

func (c *tablesCommand) Run(ctx context.Context, out *output) error {
	cluster, _, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if c.Action == "drop" {
		if err := c.drop(ctx, cluster); err != nil {
			return err
		}
	}
	tables, err := cluster.Tables(ctx)
	if err != nil {
		return err
	}
	return out.result(status.TableList{Tables: tables}, func(w io.Writer) { showTables(w, tables) })
}

func (c *tablesCommand) drop(ctx context.Context, cluster *client.Client) error {
	if err := c.confirmAtTerminal(ctx, fmt.Sprintf("Delete the rows of %s for good? No later conversion could use them.", c.Table)); err != nil {
		return err
	}
	if err := cluster.DropTable(ctx, c.Table); err != nil {
		return err
	}
	err := followPass(ctx, func() (line string, over bool, err error) {
		tables, err := cluster.Tables(ctx)
		at := slices.IndexFunc(tables, func(t client.Table) bool { return t.Name == c.Table })
		if at < 0 {
			return "", true, err
		}
		o, err := cluster.Outlook(ctx)
		if o.Migration != nil && o.Migration.Paused {
			err = errors.New("the sweep is paused, until `rulebook migration resume`")
		}
		return fmt.Sprintf("dropping   %s left", counted(tables[at].Rows, "row")), false, err
	})
	if err != nil {
		return partlyDone{fmt.Errorf("%w. The drop of %s has begun, and the cluster will finish it: see `rulebook tables`", err, c.Table)}
	}
	return nil
}

func showTables(w io.Writer, tables []client.Table) {
	fmt.Fprintln(w, "TABLE\tLAYOUT\tROWS\tSIZE\tSTATE")
	for _, t := range tables {
		state := strings.ReplaceAll(string(t.State), "_", " ")
		if t.Parent != "" {
			state += ", a list of " + t.Parent
		}
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\n", t.Name, t.Layout, count(t.Rows), humanize.IBytes(t.Bytes), state)
	}
}

// showEntries is the part of `rulebook status` on tables, timers and jobs.
func showEntries(w io.Writer, e *status.Entries) {
	if len(e.Tables) > 1 {
		var rows []string
		for _, t := range e.Tables {
			rows = append(rows, count(t.Rows)+" in "+t.Name)
		}
		fmt.Fprintf(w, "Rows: %s\n", strings.Join(rows, ", "))
	}
	if e.Timers != nil {
		fmt.Fprintln(w, timersSummary(e.Timers))
	}
	if e.Job != nil && e.Job.State != status.JobDone {
		showJob(w, e.Job)
	}
}
