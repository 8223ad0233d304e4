package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/size"
)

type quotasCommand struct {
	Records      quota `placeholder:"SIZE" xor:"records" help:"Let the records take this much."`
	Receipts     quota `placeholder:"SIZE" xor:"receipts" help:"Let the answers that are kept for resends take this much."`
	LongReceipts quota `placeholder:"SIZE" xor:"long" help:"The same for answers that are kept for over six minutes, and for batches."`
	// Fit uses all the memory that the replicas have, with no arithmetic. It is off because it replaces quotas that someone may have chosen.
	// Set it after a move to other machines. It gains no speed. See journal/quotas-that-fit.md.
	Fit bool `xor:"records,receipts,long" help:"Set all three to the largest that fit the replica with the least memory."`
	target
}

func (*quotasCommand) Help() string {
	return `With no size, it shows how full each quota is. A change needs an operator's credentials, and takes effect at one index, while the cluster serves. It is refused if the full quotas would not fit in every replica's memory. Unless you give --records, that quota first makes room for receipts, from what it has to spare above 16GiB. Lowering a quota below what it holds discards nothing, and refuses only what would add to it.

	rulebook quotas
	rulebook quotas --fit
	rulebook quotas --records 12GiB --receipts 6GiB --long-receipts 1GiB`
}

type quotasReport struct {
	Index  uint64         `json:"index"`
	Quotas []status.Quota `json:"quotas"`
}

func (c *quotasCommand) Run(ctx context.Context, out *output) error {
	cluster, _, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	own, err := cluster.FreshStatus(ctx)
	if err != nil {
		return err
	}
	change := client.Quotas{Records: int64(c.Records), Receipts: int64(c.Receipts), LongReceipts: int64(c.LongReceipts)}
	if c.Fit {
		if change, err = c.fitting(ctx, own.Quotas); err != nil {
			return err
		}
	}
	before, _, _ := status.Each(own.Quotas)
	var changed client.QuotasChanged
	if change != (client.Quotas{}) {
		if change, err = c.fitObservers(ctx, own.Quotas, change); err != nil {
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
		if own, err = cluster.FreshStatus(ctx); err != nil {
			return err
		}
	}
	if records, _, _ := status.Each(own.Quotas); c.Records == 0 && records.Limit < before.Limit {
		out.say("The quota of records went down from %s.", humanize.IBytes(uint64(before.Limit)))
	}
	return out.result(quotasReport{own.Index, own.Quotas}, func(w io.Writer) {
		fmt.Fprintln(w, "QUOTA\tUSED\tLIMIT\tFULL")
		for _, q := range own.Quotas {
			fmt.Fprintf(w, "%s\t%s\t%s\t%d%%\n", q.Name, humanize.IBytes(uint64(q.Used)), humanize.IBytes(uint64(q.Limit)), q.Percent())
		}
	})
}

// fitObservers adds to the voters' check of memory, which misses an observer that nobody feeds. Records make room as in SetQuotas.
func (c *quotasCommand) fitObservers(ctx context.Context, present []status.Quota, change client.Quotas) (client.Quotas, error) {
	members, err := c.allMembers(ctx)
	if err != nil {
		return change, err
	}
	for _, m := range members.where(func(m member) bool { return m.observer && m.Status != nil }) {
		if change.Records == 0 && server.CheckMemoryOf(m.Status, present, settings.Quotas(change)) != nil {
			change.Records = status.RecordsBeside(present, change.Receipts, change.LongReceipts)
		}
		if refusal := server.CheckMemoryOf(m.Status, present, settings.Quotas(change)); refusal != nil {
			return change, &client.Error{Code: refusal.Code, Message: refusal.Message}
		}
	}
	return change, nil
}

func (c *quotasCommand) allMembers(ctx context.Context) (roster, error) {
	config, voters, err := c.survey(ctx)
	if err != nil {
		return nil, err
	}
	needEveryone(ctx)
	_, members, err := withLearners(ctx, config, voters)
	if err != nil {
		return nil, err
	}
	return c.withAllObservers(ctx, config, members)
}

// fitting returns the largest quotas that fit every replica that answers, unless that would lower one below what it holds.
func (c *quotasCommand) fitting(ctx context.Context, present []status.Quota) (client.Quotas, error) {
	all, err := c.allMembers(ctx)
	if err != nil {
		return client.Quotas{}, err
	}
	least, level := int64(size.Unknown), 0
	for _, m := range all.where(func(m member) bool { return m.Status != nil && m.Status.Memory > 0 }) {
		least, level = min(least, m.Status.Memory), max(level, m.Status.Level)
	}
	if least == size.Unknown {
		return client.Quotas{}, errors.New("no replica knows how much memory it has. No quota was changed: give their sizes instead")
	}
	fitted := settings.QuotasFor(least, level)
	limits := map[string]int64{status.Records: fitted.Records, status.Receipts: fitted.Receipts, status.LongReceipts: fitted.LongReceipts}
	for _, q := range present {
		if limit := limits[q.Name]; limit < min(q.Used, q.Limit) {
			return client.Quotas{}, fmt.Errorf("the %s hold %s, and --fit would leave them %s, so calls would be refused. No quota was changed: give their sizes instead",
				q.Name, humanize.IBytes(uint64(q.Used)), humanize.IBytes(uint64(limit)))
		}
	}
	return client.Quotas(fitted), nil
}

// firstQuotas returns those of a new cluster, of which some replicas share a machine's memory. They are never below the usual ones,
// since a cluster is often made on a smaller machine than it runs on. The replicas' own guard protects those that are smaller.
func firstQuotas(memory int64, replicas int) settings.Quotas {
	fitting := settings.QuotasFor(memory/int64(replicas), release.Highest)
	if memory == size.Unknown || fitting.Records < status.UsualRecords {
		return settings.Quotas{Records: status.UsualRecords, Receipts: status.UsualReceipts, LongReceipts: status.UsualLongReceipts}
	}
	return fitting
}
