package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
)

// observersWithin is how long observers have to say how much memory they have.
const observersWithin = 5 * time.Second

// Quotas say how many bytes the state may hold of each kind. A Status has the present ones.
type Quotas struct{ Records, Receipts, LongReceipts int64 }

// QuotasChanged says when new quotas took effect.
type QuotasChanged struct {
	Index uint64
	// Unchecked are the replicas that did not say how much memory they have.
	Unchecked []string
}

// SetQuotas changes the quotas that are not zero, unless a replica has too little memory for them.
// If they need more than before, it first waits up to five seconds for the observers in its configuration.
//
// If larger quotas of receipts do not fit, and Records is zero, the quota of records makes room. It goes no lower
// than 16 GiB, and never so low that it raises an alarm.
func (c *Client) SetQuotas(ctx context.Context, q Quotas) (QuotasChanged, error) {
	changed, refusal := c.setQuotas(ctx, q)
	if e, ok := errors.AsType[*Error](refusal); !ok || e.Code != protocol.BadQuota || q.Records != 0 {
		return changed, refusal
	}
	present, err := c.quotas(ctx)
	if err != nil {
		return changed, err
	}
	if q.Records = status.RecordsBeside(present, q.Receipts, q.LongReceipts); q.Records == 0 {
		return changed, refusal
	}
	return c.setQuotas(ctx, q)
}

func (c *Client) setQuotas(ctx context.Context, q Quotas) (changed QuotasChanged, err error) {
	silent, err := c.checkObservers(ctx, q)
	if err != nil {
		return QuotasChanged{}, err
	}
	request := &api.SetQuotasRequest{RecordBytes: q.Records, ReceiptBytes: q.Receipts, LongReceiptBytes: q.LongReceipts}
	err = c.decide(ctx, &request.Id, &request.Deadline, func(ctx context.Context, rpc api.RulebookClient) error {
		reply, err := rpc.SetQuotas(ctx, request)
		changed = QuotasChanged{reply.GetIndex(), reply.GetUnchecked()}
		return err
	})
	for _, name := range silent {
		if err == nil && !slices.Contains(changed.Unchecked, name) {
			changed.Unchecked = append(changed.Unchecked, name)
		}
	}
	return changed, err
}

// checkObservers adds to the voters' check of memory, which misses an observer that nobody feeds. It returns those that do not say.
func (c *Client) checkObservers(ctx context.Context, change Quotas) (silent []string, err error) {
	_, observers := Config{Replicas: c.Replicas()}.Split()
	if len(observers) == 0 {
		return nil, nil
	}
	present, err := c.quotas(ctx)
	records, receipts, long := status.Each(present)
	need := status.MemoryFor(cmp.Or(change.Records, records.Limit), cmp.Or(change.Receipts, receipts.Limit), cmp.Or(change.LongReceipts, long.Limit))
	if err != nil || need <= status.MemoryFor(records.Limit, receipts.Limit, long.Limit) {
		return nil, err
	}
	within := observersWithin
	if deadline, ok := ctx.Deadline(); ok {
		within = min(within, time.Until(deadline)/4) // A frozen observer must leave time for the change.
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	statuses := make([]Status, len(observers))
	var all sync.WaitGroup
	for i, r := range observers {
		all.Go(func() { statuses[i], _ = c.Status(ctx, r.Name) })
	}
	all.Wait()
	for i, r := range observers {
		switch has := statuses[i].Memory; {
		case has == 0:
			silent = append(silent, r.Name)
		case need > float64(has):
			message := fmt.Sprintf("when full, these quotas need %.0f MiB of memory, and replica %s has %d MiB. No quota was changed: ask for less, or lower another", need/(1<<20), r.Name, has>>20)
			return nil, &Error{Code: protocol.BadQuota, Message: message}
		}
	}
	return silent, nil
}

// quotas returns the present ones. By stale ones, a lowering might look like a raise.
func (c *Client) quotas(ctx context.Context) ([]status.Quota, error) {
	own, err := c.voters().FreshStatus(ctx)
	return own.Quotas, err
}
