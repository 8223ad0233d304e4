package main

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
	"example.com/rulebook/internal/proof/rig/clock"
)

// payDated sends a top-up whose receipt lives for a second, and says when it was first sent. Its deadline, if it has one, is far off.
func (a *audit) payDated(c *history.Command, firstSent time.Time, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
	defer cancel()
	way, replica, id, args := random.IntN(ways), members[random.IntN(len(members))], client.KeyID(keyOf(c)), string(must(json.Marshal(c.Args)))
	distant := random.IntN(2) == 0
	a.record(c, func() (got history.Attempt) {
		switch way {
		case 1:
			command := &api.Command{Method: c.Method, Json: args, Id: id[:], LifetimeSeconds: 1, FirstSent: firstSent.UnixNano()}
			if distant {
				command.Deadline = a.deadline.UnixNano()
			}
			got = fromGRPC(a.stubs[replica].Call(ctx, command))
		case 3:
			got = fromClient(a.clients[replica%len(sites)].Do(ctx, client.Command{Method: c.Method, Args: c.Args, ID: id, Lifetime: time.Second, FirstSent: firstSent}))
		default:
			request := must(http.NewRequest("POST", "https://"+a.Address(replica)+"/v1/call/"+c.Method, strings.NewReader(args)))
			request.GetBody = nil // or net/http would resend it unseen
			request.Header.Set("Idempotency-Key", keyOf(c))
			request.Header.Set("Idempotency-Lifetime", "1")
			request.Header.Set("Idempotency-First-Sent", firstSent.Format(time.RFC3339Nano))
			if distant {
				request.Header.Set("Idempotency-Deadline", a.deadline.Format(time.RFC3339Nano))
			}
			got = fromHTTP([]*http.Client{a.web, a.web2}[way/2], request)
		}
		if got.Via = "dated"; way != 3 {
			got.Replica = roster[replica]
		}
		if got.Answer == nil && !got.Retryable && got.Code != "deadline_passed" {
			a.fail("retryable", "token %d, a dated copy by way %d: %+v", c.Args.Token, way, got)
		}
		return got
	})
}

// latecomers keeps sending copies of dated top-ups for three minutes, by every way in, until well after their receipts are gone.
// Half of the callers have wrong clocks. Every hardship falls meanwhile, in rewrites. The history's check requires that none ran twice.
func (a *audit) latecomers() {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	var paid []*history.Command
	var sending sync.WaitGroup
	stop := a.repeat(func(random *rand.Rand) {
		c, firstSent, own := a.loose(), time.Now(), rand.New(rand.NewPCG(random.Uint64(), 7))
		if paid = append(paid, c); random.IntN(2) == 0 {
			firstSent = firstSent.Add(time.Duration(random.IntN(160)-70) * time.Second)
		}
		sending.Go(func() {
			for a.payDated(c, firstSent, own); clock.Wait(ctx, time.Duration(own.Int64N(int64(10*time.Second)))) == nil; {
				a.payDated(c, firstSent, own)
			}
		})
		time.Sleep(250 * time.Millisecond)
	})
	var waits []func() error
	for faults, n := a.deal(a.hardships()), 0; ctx.Err() == nil; n++ {
		a.nthRewrite(&waits)
		a.suffer(faults[n%len(faults)])
	}
	stop()
	sending.Wait()
	a.mustAllSucceed(waits)
	outlived := slices.DeleteFunc(paid, func(c *history.Command) bool {
		first := slices.IndexFunc(c.Attempts, func(got history.Attempt) bool { return got.Answer != nil })
		return first < 0 || !slices.ContainsFunc(c.Attempts[first:], func(got history.Attempt) bool { return got.Code == "deadline_passed" })
	})
	if a.count("copy that outlived its receipt", len(outlived)); len(outlived) == 0 {
		a.fail("overdue", "no copy came after its receipt was gone, so that case was not checked")
	}
}
