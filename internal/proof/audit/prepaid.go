package main

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/steps"
)

// The load leaves half of the subscribers alone, so only the background can run their steps.
const subscribers = 4000

// prepaid is a second cluster that runs the rules of package steps, and the record of what it has said.
type prepaid struct {
	*audit        // of that cluster
	judge  *audit // of the whole run

	asked      []steps.Version // by the operator, in order
	blackedOut atomic.Bool     // the present deed's fault is a power cut of every voter

	recording sync.Mutex
	record    steps.Record
	inDoubt   int
}

// call records a call's answer. One that gets none may have run, and the feed then says so.
func (p *prepaid) call(method string, args steps.Args) (answered bool) {
	args.Token = int64(p.tokens.Add(1))
	told := steps.Call{Method: method, Args: args}
	got, err := p.clients[int(args.Token)%len(p.clients)].Call(context.Background(), method, args, &told.Reply)
	p.recording.Lock()
	defer p.recording.Unlock()
	switch e, _ := errors.AsType[*client.Error](err); {
	case err == nil:
		told.Index, told.Time, told.Version, told.Outcome = got.Index, got.Time.UnixNano(), got.Version, feed.Outcome(got.Outcome)
		p.record.Answers = append(p.record.Answers, told)
	case e != nil && (e.Retryable || e.Unknown):
		p.inDoubt++
	default:
		p.judge.fail("steps", "%s %+v was refused: %v", method, args, err)
	}
	return err == nil
}

// callAll requires an answer for each subscriber.
func (p *prepaid) callAll(method string, args steps.Args) {
	var calls errgroup.Group
	calls.SetLimit(500)
	for n := range subscribers {
		own := args
		own.Key = strconv.Itoa(n)
		calls.Go(func() error {
			if !p.call(method, own) {
				return errors.New(own.Key)
			}
			return nil
		})
	}
	if key := calls.Wait(); key != nil {
		p.judge.fail("steps", "%s got no answer for %v", method, key)
	}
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
			calls.Go(func() { p.call(method, args) })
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
			p.judge.fail("steps", "the feed ends after index %d: %v", through, err)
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
			p.judge.fail("steps", "reading the feed of %s: %v", roster[i], err)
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
		p.judge.fail("steps", "the cluster does not come to rest: %s is at index %d, with %+v and %+v", s.Name, s.Index, s.Timers, s.Migration)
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
		p.judge.fail("steps", "%d versions and %d jobs were asked for, and there are %+v and %+v", len(p.asked), jobs, listed, p.record.Jobs)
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
	p.say("  checking %d answers, %d calls in doubt and %d indexes, with %v", len(p.record.Answers), p.inDoubt, p.record.Through(), p.record.Count())
	if v := p.record.Check(); v != nil {
		p.judge.fail("steps", "%v", v)
	} else if p.record.AtRest == nil {
		return // which has been reported
	} else if missed := p.record.Missed(); missed != nil {
		p.judge.fail("steps", "the checks do not find these, when they are planted: %q", missed)
	}
}
