package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/server"
)

type quotasCommand struct {
	Records      quota `placeholder:"SIZE" help:"Let the records take this much."`
	Receipts     quota `placeholder:"SIZE" help:"Let the answers that are kept for resends take this much."`
	LongReceipts quota `placeholder:"SIZE" help:"The same for answers that are kept for over six minutes, and for batches."`
	target
}

func (*quotasCommand) Help() string {
	return `With no size, it shows how full each quota is. A change needs an operator's credentials, and takes effect at one index, while the cluster serves. It is refused if the full quotas would not fit in every replica's memory. Lowering a quota below what it holds discards nothing, and refuses only what would add to it.

	rulebook quotas
	rulebook quotas --receipts 6GiB --long-receipts 1GiB`
}

type quotasReport struct {
	Index  uint64         `json:"index"`
	Quotas []status.Quota `json:"quotas"`
}

func (c *quotasCommand) Run(ctx context.Context, out *output) error {
	cluster, own, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	var changed client.QuotasChanged
	if change := (client.Quotas{Records: int64(c.Records), Receipts: int64(c.Receipts), LongReceipts: int64(c.LongReceipts)}); change != (client.Quotas{}) {
		if err := c.checkObservers(ctx, change); err != nil {
			return err
		}
		if changed, err = cluster.SetQuotas(ctx, change); err != nil {
			return err
		}
		out.say("Changed at index %s.", count(changed.Index))
		if len(changed.Unchecked) > 0 {
			out.say("Warning: %s did not answer, so check that there is enough memory there.", strings.Join(changed.Unchecked, ", "))
		}
	}
	for began := time.Now(); own.Index < changed.Index || own.Version == 0; {
		if time.Since(began) > c.Timeout || pause(ctx, pollEvery) != nil {
			return fmt.Errorf("replica %s cannot yet say how full the quotas are: see `rulebook status`", own.Name)
		}
		if own, err = cluster.Status(ctx, ""); err != nil {
			return err
		}
	}
	return out.result(quotasReport{own.Index, own.Quotas}, func(w io.Writer) {
		fmt.Fprintln(w, "QUOTA\tUSED\tLIMIT\tFULL")
		for _, q := range own.Quotas {
			fmt.Fprintf(w, "%s\t%s\t%s\t%d%%\n", q.Name, humanize.IBytes(uint64(q.Used)), humanize.IBytes(uint64(q.Limit)), q.Percent())
		}
	})
}

// checkObservers adds to the voters' check of memory, which misses an observer that nobody feeds.
func (c *quotasCommand) checkObservers(ctx context.Context, change client.Quotas) error {
	config, members, err := c.survey(ctx)
	if err == nil {
		members, err = c.withAllObservers(ctx, config, members)
	}
	if err != nil {
		return err
	}
	for _, m := range members.where(func(m member) bool { return m.observer && m.Status != nil }) {
		if refusal := server.CheckMemoryOf(m.Status, members.lead().Status.Quotas, machine.Quotas(change)); refusal != nil {
			return &client.Error{Code: refusal.Code, Message: refusal.Message}
		}
	}
	return nil
}
