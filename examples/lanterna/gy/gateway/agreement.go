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

// The cluster's terms are those of its first gateway, or of the last that started with NewTerms. The rules keep a hash of them.
//
// The rules of earlier releases cannot. Under those, the gateways of one caller compare their terms through its receipts.
// Each claims this minute and the next, by a read whose id is the minute and whose argument is the hash. The cluster refuses any other under that id.

const termsPeriod = time.Minute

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

// WatchTerms keeps up the gateway's claim until ctx ends, and reports any that differs.
func (g *Gateway) WatchTerms(ctx context.Context) {
	g.agreed = true
	for ticks := time.Tick(termsPeriod / 2); ; {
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
		if err = g.claimTerms(ctx); err == nil || err == errOtherTerms {
			g.claimed = err == nil || replace || g.claimed && g.config.NewTerms // The old terms hold their minutes.
		}
	case uint64(stored.Balance) == g.config.Terms.hash():
		g.claimed = false
		_ = g.claimTerms(ctx) // in case of a rollback
	case replace, g.claimed, g.startsAfterARollback(ctx):
		g.config.Log.Warn("making this gateway's terms the cluster's")
		err = g.storeTerms(ctx, "new_terms")
		g.claimed = g.claimed && err != nil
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
	// Gateways that began under earlier rules may not have stored theirs yet.
	if kind == "terms" {
		if err := g.claimTerms(ctx); err != nil {
			return err
		}
	}
	ran, err := g.cluster.Call(ctx, method, tariff.CreditRequest{Account: tariff.TermsKey, Kind: kind, Session: g.config.Terms.hash()}, nil)
	switch {
	case hasCode(err, protocol.StateFull): // Requests that add nothing can still be served.
		return nil
	case ran.Reason == "other_terms":
		return errOtherTerms
	}
	return err
}

// startsAfterARollback reports whether the gateway is starting, and its terms were the last to be claimed, under earlier rules.
func (g *Gateway) startsAfterARollback(ctx context.Context) bool {
	if g.agreed {
		return false
	}
	last, err := g.latestClaim(ctx)
	if err != nil {
		return false
	}
	_, err = last.Description().Find(method).Args.Marshal(nil, &tariff.CreditRequest{IMSI: "0"}) // which those lack
	return err != nil
}

// latestClaim returns it if it is of the gateway's own terms. If there is none, the error has the code DeadlinePassed.
func (g *Gateway) latestClaim(ctx context.Context) (last client.Answer, err error) {
	now := g.cluster.Now().Truncate(termsPeriod)
	for age := -termsPeriod; age <= receiptLife; age += termsPeriod {
		if last, err = g.claim(ctx, now.Add(-age), longPast); !hasCode(err, protocol.DeadlinePassed) {
			break
		}
	}
	return last, err
}

func (g *Gateway) claimTerms(ctx context.Context) error {
	if !g.agreed { // After an outage nobody holds this minute.
		if _, err := g.latestClaim(ctx); err != nil && !hasCode(err, protocol.DeadlinePassed) {
			return err
		}
	}
	now := g.cluster.Now().Truncate(termsPeriod)
	_, err := g.claim(ctx, now, time.Time{})
	if err == nil {
		_, err = g.claim(ctx, now.Add(termsPeriod), time.Time{})
	}
	return err
}

func (g *Gateway) claim(ctx context.Context, period, deadline time.Time) (client.Answer, error) {
	read, err := g.cluster.Do(ctx, client.Command{
		Method: "balance", Args: tariff.Lookup{Account: fmt.Sprintf("terms:%x", g.config.Terms.hash())},
		ID: client.KeyID(fmt.Sprint("gy/terms/", period.Unix())), Deadline: deadline, Lifetime: receiptLife,
	})
	if hasCode(err, protocol.IDReused) {
		err = errOtherTerms
	}
	return read, err
}
