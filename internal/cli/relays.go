package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
)

type relaysCommand struct {
	Calls []string `arg:"" help:"The whole list. Each entry is CALLER or CALLER:METHOD, and either part may be '*'."`
	target
}

func (*relaysCommand) Help() string {
	return `An observer tells the voters who sent each call, so whoever holds its key can send calls in any name. With a list, the cluster refuses every other call that comes through an observer, from one index on. Calls that are sent to a voter are not affected, and no caller gains a method that its credentials lack.

Each run replaces the list, and ` + "`rulebook status`" + ` shows it. A new cluster's is '-', which allows nothing, and '*' allows everything.

	rulebook relays gateway shop:topup '*:balance' --credentials prod/operator`
}

type relaysReport struct {
	Index uint64   `json:"index"`
	Calls []string `json:"calls"`
}

func (c *relaysCommand) Run(ctx context.Context, out *output) error {
	cluster, _, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	index, err := cluster.SetRelays(ctx, c.Calls)
	if err != nil {
		return err
	}
	return out.result(relaysReport{index, c.Calls}, func(w io.Writer) {
		fmt.Fprintf(w, "After index %s, observers may pass on: %s\n", count(index), strings.Join(c.Calls, ", "))
	})
}
