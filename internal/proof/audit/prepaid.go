package main

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
	"example.com/rulebook/internal/proof/audit/steps"
)

// The load leaves half of the subscribers alone, so only the background can run their steps.
const subscribers = 4000

// prepaid is a second cluster that runs the rules of package steps, and the record of what it has said.
type prepaid struct {
	*audit
	asked []steps.Version // by the operator, in order

	recording sync.Mutex
	record    steps.Record
}

// order adds a call to the history.
func (p *prepaid) order(method string, args steps.Args) *history.Command {
	c := p.command(method, history.Args{})
	args.Token = int64(c.Args.Token)
	c.Other = args
	return c
}

// noteAnswers gives the record every answer in the history.
func (p *prepaid) noteAnswers() {
	for _, c := range p.history.Commands {
		for _, attempt := range c.Attempts {
			if got := attempt.Answer; got != nil {
				r := got.Reply
				p.record.Answers = append(p.record.Answers, steps.Call{
					Index: got.Index, Time: got.Time, Version: got.Version, Method: c.Method, Args: c.Other.(steps.Args), Outcome: feed.Outcome(got.Outcome),
					Reply: steps.Reply{Balance: r.Balance, Region: r.Region, Minutes: r.Minutes, Trail: r.Trail, Bills: r.Bills, Renew: r.Renew, Expire: r.Expire},
				})
			}
		}
	}
	p.record.Complete = true
}

// callAll requires an answer for each subscriber.
func (p *prepaid) callAll(method string, args steps.Args) {
	var calls []*history.Command
	for n := range subscribers {
		args.Key = strconv.Itoa(n)
		calls = append(calls, p.order(method, args))
	}
	p.insistAll(calls)
}

// trade sends calls at the audit's rate until ctx ends, and waits for their answers. A few subscribers get most of them.
func (p *prepaid) trade(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	busy := rand.NewZipf(p.draws, 1.1, 4, subscribers/2-1)
	key := func() string { return strconv.FormatUint(busy.Uint64(), 10) }
	methods := slices.Concat([]string{"leave"}, slices.Repeat([]string{"open", "look", "look", "pay", "pay", "pay"}, 4))
	for tick := time.Tick(10 * time.Millisecond); ctx.Err() == nil; <-tick {
		for range *rate / 100 {
			method, soon := methods[p.draws.IntN(len(methods))], time.Now().Add(time.Duration(p.draws.IntN(3))*time.Second)
			args := steps.Args{Key: key(), To: key(), Amount: p.draws.Int64N(1000), At: soon.Truncate(time.Second).UnixNano(), Every: int64(time.Second), Renewals: 3}
			c, own := p.order(method, args), rand.New(rand.NewPCG(p.draws.Uint64(), 2))
			calls.Go(func() { p.send(c, own) })
		}
	}
}

// read records a stretch of the feed, and returns how far it got.
func (p *prepaid) read(ctx context.Context, c *client.Client, q client.FeedQuery) (through uint64, _ error) {
	through = q.After
	for part, err := range c.Feed(ctx, q) {
		if err != nil {
			return through, err
		}
		var lines []steps.Line
		for _, w := range part.Writes {
			lines = append(lines, must(steps.LineOf(&w)))
		}
		p.recording.Lock()
		v := p.record.Show(part.Replica, through, part.Through, lines)
		p.recording.Unlock()
		if v != nil {
			return through, v
		}
		through = part.Through
	}
	return through, nil
}

// listen follows the feed from its start until ctx ends.
func (p *prepaid) listen(ctx context.Context) {
	for through := uint64(0); ; time.Sleep(100 * time.Millisecond) {
		var err error
		if through, err = p.read(ctx, p.operator, client.FeedQuery{After: through}); ctx.Err() != nil {
			return
		}
		if e, _ := errors.AsType[*client.Error](err); e == nil || !e.Retryable {
			p.fail("steps", "the feed ends after index %d: %v", through, err)
			return
		}
	}
}

// readEachVoter records all of the feed that each voter has.
func (p *prepaid) readEachVoter() {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	last := must(p.operator.LatestIndex(ctx))
	for _, i := range voters {
		config := must(client.Load(p.home + "/operator"))
		config.Replicas, config.Pinned = p.places[i:i+1], true
		c := must(client.New(config))
		if _, err := p.read(ctx, c, client.FeedQuery{After: p.account(i).Feed.Oldest, Until: last}); err != nil {
			p.fail("steps", "reading the feed of %s: %v", roster[i], err)
		}
		c.Close()
	}
}

// atRest returns the voters' statuses if all have one index, and have no step left to run.
func (p *prepaid) atRest() (all []client.Status) {
	for _, i := range voters {
		s := p.account(i)
		if all = append(all, s); !steps.Rests(s) || s.Index != all[0].Index {
			return nil
		}
	}
	return all
}

// mustRest requires the background to finish with no help from callers, and then to order nothing more.
func (p *prepaid) mustRest() {
	const quiet = 7 * time.Second // longer than a leader's first two rests between wakes of one key
	if !eventually(patience, func() bool {
		if p.record.AtRest = p.atRest(); p.record.AtRest == nil {
			return false
		}
		time.Sleep(quiet)
		later := p.atRest()
		return later != nil && later[0].Index == p.record.AtRest[0].Index
	}) {
		s := p.account(p.lineup()[0])
		p.fail("steps", "the cluster does not come to rest: %s is at index %d, with %+v and %+v", s.Name, s.Index, s.Timers, s.Migration)
	}
}

// listDecisions gives the record the versions and the jobs, which must be those that were asked for.
func (p *prepaid) listDecisions(jobs int) (ok bool) {
	listed := must(p.operator.Versions(context.Background()))
	for _, j := range must(p.operator.Jobs(context.Background())) {
		var gift struct{ Amount int64 }
		check(json.Unmarshal(j.Args, &gift))
		p.record.Jobs = append(p.record.Jobs, steps.Job{Index: j.Index, Time: j.StartedAt.UnixNano(), Amount: gift.Amount, Failed: j.Failed})
	}
	if len(listed) != len(p.asked) || len(p.record.Jobs) != jobs {
		p.fail("steps", "%d versions and %d jobs were asked for, and there are %+v and %+v", len(p.asked), jobs, listed, p.record.Jobs)
		return false
	}
	for i, v := range p.asked {
		if v.First = listed[i].First; i > 0 {
			v.ActivatedAt = listed[i].ActivatedAt.UnixNano()
		}
		p.record.Versions = append(p.record.Versions, v)
	}
	return true
}

// checkRecord replays the record. If that is sound, it plants violations there, and each must be found.
func (p *prepaid) checkRecord() {
	p.noteAnswers()
	p.say("  checking %d commands, %d indexes and %d exports, with %v\n%s", len(p.history.Commands), p.record.Through(), len(p.record.Exports), p.record.Count(), p.tally())
	p.failAll("", history.CheckCalls(&p.history))
	if v := p.record.Check(); v != nil {
		p.fail("steps", "%v", v)
	} else if p.record.AtRest == nil {
		return // which has been reported
	} else if missed := p.record.Missed(); missed != nil {
		p.fail("steps", "the checks do not find these, when they are planted: %q", missed)
	}
}
