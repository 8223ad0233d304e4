package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"example.com/rulebook/api/voters"
)

type patienceCommand struct {
	Patience *voters.Patience `arg:"" optional:"" help:"A duration of at least 5s, such as 90s or 5m, or else forever."`
	target
}

func (*patienceCommand) Help() string {
	return `When a majority of the machines has rebooted, the cluster waits for every voter that is not excused. The leader excuses any voter that has been silent for longer than the patience, and readmits it when it is heard again.

The price is that an excused voter cannot help to form a majority. If the others lose theirs before it returns, the cluster waits for them. With "forever", silence alone excuses nobody. No setting can lose an answer.

	rulebook patience
	rulebook patience 10m
	rulebook patience forever`
}

type patienceReport struct {
	Index    uint64          `json:"index"`
	Patience voters.Patience `json:"patience"`
}

func (c *patienceCommand) Run(ctx context.Context, out *output) error {
	act := c.read
	if c.Patience != nil {
		act = c.set
	}
	report, err := act(ctx)
	if err != nil {
		return err
	}
	return out.result(report, func(w io.Writer) { showPatience(w, report.Patience) })
}

func (c *patienceCommand) read(ctx context.Context) (patienceReport, error) {
	_, members, err := c.survey(ctx)
	if err != nil {
		return patienceReport{}, err
	}
	var latest patienceReport
	for _, m := range members.serving() {
		if m.Status.Patience != 0 && m.Status.Index >= latest.Index {
			latest = patienceReport{m.Status.Index, m.Status.Patience}
		}
	}
	if latest.Patience == 0 {
		return latest, errors.New("no replica that serves shows the patience to these credentials: see `rulebook status`")
	}
	return latest, nil
}

func (c *patienceCommand) set(ctx context.Context) (patienceReport, error) {
	cluster, _, err := c.connect(ctx)
	if err != nil {
		return patienceReport{}, err
	}
	defer cluster.Close()
	index, err := cluster.SetPatience(ctx, *c.Patience)
	return patienceReport{index, *c.Patience}, err
}

func showPatience(w io.Writer, patience voters.Patience) {
	if patience == voters.Forever {
		fmt.Fprintln(w, "Patience: forever. No voter is excused for its silence alone.")
	} else {
		fmt.Fprintf(w, "Patience: %v. Among five voters or more, any that is silent for longer is excused.\n", patience)
	}
}
