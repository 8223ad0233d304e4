package charging

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/examples/lanterna/tariff"
)

// The cluster's terms are those of its first gateway, or of the last that started with NewTerms. The rules keep a hash of them.

// termsPeriod is how often a gateway compares its own with them.
const termsPeriod = 30 * time.Second

var errOtherTerms = errors.New("another gateway of this cluster has another --home-mcc or --rating-group, or had when it last ran, so the two would bill differently")

// hash covers what decides a price. It is small enough for any reader of JSON.
func (t *Terms) hash() uint64 {
	return SessionNumber(fmt.Sprint(slices.Compact(slices.Sorted(slices.Values(t.Home))), t.Groups)) >> 11
}

// CheckTerms returns an error if the cluster's other gateways have other terms, unless that is meant.
func (g *Gateway) CheckTerms(ctx context.Context) error {
	err := g.compareTerms(ctx, g.config.NewTerms)
	switch {
	case err != errOtherTerms:
		return err
	case !g.config.NewTerms:
		return fmt.Errorf("%w: give this one the same, or pass --new-terms if you are changing them at every gateway", err)
	}
	g.config.Log.Warn("changing the terms", "error", err)
	return nil
}

// watchTerms reports it whenever the cluster's terms differ from the gateway's, until ctx ends.
func (g *Gateway) watchTerms(ctx context.Context) {
	for ticks := time.Tick(termsPeriod); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		if err := g.compareTerms(ctx, false); err == errOtherTerms { // Requests report any other.
			g.config.Log.Error("the gateways disagree", "error", err)
		}
	}
}

// compareTerms returns errOtherTerms if the cluster has others, which it leaves as they are unless it is to replace them.
func (g *Gateway) compareTerms(ctx context.Context, replace bool) error {
	var stored tariff.Balance
	read, err := g.cluster.Call(ctx, "balance", tariff.Lookup{Account: tariff.TermsKey}, &stored)
	switch {
	case err != nil:
	case read.Reason == "bad_account":
		err = tooOld(read.Version, errors.New("they store no terms"))
	case uint64(stored.Balance) == g.config.Terms.hash():
	case replace:
		g.config.Log.Warn("making this gateway's terms the cluster's")
		err = g.storeTerms(ctx, "new_terms")
	case read.Reason == "unknown_account":
		err = g.storeTerms(ctx, "terms")
	default:
		err = errOtherTerms
	}
	switch err {
	case nil:
		g.metrics.termsDiffer.Set(0)
	case errOtherTerms:
		g.metrics.termsDiffer.Set(1)
	}
	return err
}

func (g *Gateway) storeTerms(ctx context.Context, kind string) error {
	ran, err := g.cluster.Call(ctx, method, tariff.CreditRequest{Account: tariff.TermsKey, Kind: kind, Session: g.config.Terms.hash()}, nil)
	switch {
	case hasCode(err, protocol.StateFull): // Requests that add nothing can still be served.
		return nil
	case ran.Reason == "other_terms":
		return errOtherTerms
	}
	return err
}
