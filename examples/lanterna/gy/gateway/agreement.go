package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/tariff"
)

// Gateways compare their terms through the cluster's receipts, which every version of the rules has.
// Each claims this minute and the next, by a read whose id is the minute and whose argument is a hash of its terms.
// The cluster refuses any other hash under that id.

const termsPeriod = time.Minute

var errOtherTerms = errors.New("a gateway that ran in the last two minutes has another --home-mcc or --rating-group, so the two would bill differently")

// hash covers what decides a price.
func (t *Terms) hash() uint64 {
	return SessionNumber(fmt.Sprint(slices.Compact(slices.Sorted(slices.Values(t.Home))), t.Groups))
}

// CheckTerms returns an error if the cluster's other gateways have other terms, unless that is meant.
func (g *Gateway) CheckTerms(ctx context.Context) error {
	err := g.claimTerms(ctx)
	switch {
	case err != errOtherTerms:
		return err
	case !g.config.NewTerms:
		return fmt.Errorf("%w: give this one the same, or pass --new-terms if you are changing them at every gateway", err)
	}
	g.config.Log.Warn("changing the terms", "error", err)
	return nil
}

// WatchTerms keeps up the gateway's claim until ctx ends, and reports any that differs.
func (g *Gateway) WatchTerms(ctx context.Context) {
	for ticks := time.Tick(termsPeriod / 2); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		if err := g.claimTerms(ctx); err == errOtherTerms { // Requests report any other.
			g.config.Log.Error("the gateways disagree", "error", err)
		}
	}
}

func (g *Gateway) claimTerms(ctx context.Context) error {
	now := g.cluster.Now().Truncate(termsPeriod)
	for _, period := range []time.Time{now, now.Add(termsPeriod)} {
		_, err := g.cluster.Do(ctx, client.Command{
			Method: "balance", Args: tariff.Lookup{Account: fmt.Sprintf("terms:%x", g.config.Terms.hash())},
			ID: client.KeyID(fmt.Sprint("gy/terms/", period.Unix())), Lifetime: receiptLife,
		})
		if hasCode(err, protocol.IDReused) {
			g.metrics.termsDiffer.Set(1)
			return errOtherTerms
		} else if err != nil {
			return err
		}
	}
	g.metrics.termsDiffer.Set(0)
	return nil
}
