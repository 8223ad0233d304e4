package client

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
)

// desk is a client with one link and no network. The test plays the replica.
type desk struct {
	*Client
	link   *link
	failed []error
	silent bool // the replica gives no limit
}

func newDesk(t *testing.T) *desk {
	d := &desk{link: &link{close: func() {}}}
	d.Client = &Client{
		config: Config{Timeout: time.Hour, MaxOutstanding: 1000}, ctx: t.Context(),
		calls: map[uint64]*call{}, links: map[string]*link{"": d.link}, current: d.link, preferred: []Replica{{}},
	}
	return d
}

func (d *desk) offer(n int) {
	for range n {
		d.lastTag++
		k := &call{expires: time.Now().Add(time.Hour), done: func(_ Answer, err error) {
			if err != nil {
				d.failed = append(d.failed, err)
			}
		}}
		k.message.Tag, d.calls[d.lastTag] = d.lastTag, k
		d.dispatch(k)
	}
}

// round answers the first few commands that are out and gives that number as the limit.
// It refuses the rest, and returns the tags of both.
func (d *desk) round(capacity int) (served, refused []uint64) {
	var out api.Commands
	back := api.Answers{Limit: uint32(capacity)}
	if d.silent {
		back.Limit = 0
	}
	d.link.fill(&out)
	for i, c := range out.Commands {
		a := &api.Answer{Tag: c.Tag}
		if i < capacity {
			served = append(served, c.Tag)
		} else {
			refused, a.Refusal = append(refused, c.Tag), &api.Refusal{Code: api.CodeOverloaded, Retryable: true}
		}
		back.Answers = append(back.Answers, a)
	}
	// Refusals come at once, and answers take their time.
	d.hear(d.link, &api.Answers{Limit: back.Limit, Answers: back.Answers[len(served):]})
	if back.Answers, back.Time = back.Answers[:len(served)], 1; served != nil {
		d.hear(d.link, &back)
	}
	return served, refused
}

// Such a write may be refused for hours. If it kept its place at the head of the line, no read would get out.
func TestAWriteThatWaitsForMemoryHoldsUpNoOtherCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t)
		d.window.limit = 1
		d.offer(2)
		var first, next api.Commands
		d.link.fill(&first)
		d.hear(d.link, &api.Answers{Limit: 1, Answers: []*api.Answer{{Tag: 1, Refusal: &api.Refusal{Code: protocol.MemoryFull, Retryable: true}}}})
		if d.link.fill(&next); len(next.Commands) != 1 || next.Commands[0].Tag != 2 || d.search != nil || d.failed != nil {
			t.Errorf("it sent %v next, with search %v and failures %v", next.Commands, d.search, d.failed)
		}
	})
}

// Only trying makes progress, so to rest would only use up the call's time.
func TestACallThatIsCatchingUpGoesAgainAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t)
		d.offer(1)
		for try := range 20 {
			var out api.Commands
			if d.link.fill(&out); len(out.Commands) != 1 {
				t.Fatalf("try %d sent %v", try, out.Commands)
			}
			d.hear(d.link, &api.Answers{Answers: []*api.Answer{{Tag: 1, Refusal: &api.Refusal{Code: protocol.CatchingUp, Retryable: true, Index: 7}}}})
		}
	})
}

func TestOverloadIsWorkedOffInOrder(t *testing.T) {
	t.Run("with a limit", func(t *testing.T) { workOff(t, false, 0, 50) })
	t.Run("without one", func(t *testing.T) { workOff(t, true, 2000, 100) })
}

func workOff(t *testing.T, silent bool, mostRefusals, mostRounds int) {
	const calls, capacity = 1000, 20
	d := newDesk(t)
	d.silent = silent
	d.offer(calls)
	if _, refused := d.round(capacity); len(refused) != calls-capacity {
		t.Fatalf("before any refusal, only %d of %d calls left", capacity+len(refused), calls)
	}
	rounds, refusals, last := 0, 0, uint64(capacity)
	for ; len(d.calls) > 0 && rounds < calls; rounds++ {
		served, refused := d.round(capacity)
		refusals += len(refused)
		for _, tag := range served {
			if last++; tag != last {
				t.Fatalf("call %d was served in the place of %d", tag, last)
			}
		}
	}
	// Sending everything again each time would make 24,000 refusals.
	if refusals > mostRefusals || rounds > mostRounds || d.search != nil || d.failed != nil {
		t.Errorf("%d refusals in %d rounds; search %v; failures %v", refusals, rounds, d.search, d.failed)
	}
}

func TestAHeldCallIsGivenUpBeforeItIsTooLate(t *testing.T) {
	d := newDesk(t)
	d.offer(4)
	d.round(0)
	d.waits.usual = time.Minute
	d.calls[1].expires, d.calls[2].expires = time.Now().Add(-time.Second), time.Now().Add(time.Minute)
	d.expire(time.Now())
	d.hear(d.link, &api.Answers{Limit: 1, Time: 1})
	if served, _ := d.round(1); len(served) != 1 || served[0] != 3 || len(d.failed) != 2 {
		t.Fatalf("served %v, and failed %v", served, d.failed)
	}
	for i, code := range []string{api.CodeTimeout, api.CodeOverloaded} {
		if e, _ := errors.AsType[*Error](d.failed[i]); e.Code != code || e.Unknown {
			t.Errorf("call %d failed with %+v", i+1, e)
		}
	}
}

// On slow disks an answer may take half of a call's time. That is no reason to give up on one that has most of it left.
func TestAHeldCallIsGivenUpOnlyInItsLastTenth(t *testing.T) {
	d := newDesk(t)
	d.offer(1)
	d.round(0)
	d.waits.usual, d.calls[1].expires = d.config.Timeout/2, time.Now().Add(d.config.Timeout/5)
	d.hear(d.link, &api.Answers{Limit: 1, Time: 1})
	if served, _ := d.round(1); len(served) != 1 {
		t.Errorf("it failed with %v", d.failed)
	}
}

func TestPatienceFollowsTheCluster(t *testing.T) {
	const ms = time.Millisecond
	d := newDesk(t)
	d.offer(1)
	patience := func(waits ...time.Duration) time.Duration {
		for _, wait := range waits {
			d.waits.note(time.Now(), wait)
		}
		return -d.lateBy(d.link, d.link.answeredAt)
	}
	if got := patience(); got != 250*ms {
		t.Errorf("before any answer, it waits %v", got)
	}
	if got := patience(25 * ms); got != 65*ms {
		t.Errorf("in a quick cluster, it waits %v", got)
	}
	if got := patience(300 * ms); got != 315*ms {
		t.Errorf("as a burst begins, it waits %v", got)
	}
	if got := patience(slices.Repeat([]time.Duration{time.Second}, 10)...); got < time.Second {
		t.Errorf("in an overload, it waits only %v", got)
	}
	if got := patience(25 * ms); got != 65*ms {
		t.Errorf("once that is over, it waits %v", got)
	}
}

// A call leaves a link whose writer is held up, and comes back to it. If it then went out twice, one copy
// could be refused and the other run, and the caller would be told that it certainly had not.
func TestACallThatComesBackIsSentOnce(t *testing.T) {
	d := newDesk(t)
	d.offer(1)
	d.cutOff(d.calls[1], &Error{Code: CodeStalled})
	d.dispatch(d.calls[1])
	if served, refused := d.round(0); len(served)+len(refused) != 1 {
		t.Errorf("it was sent %d times", len(served)+len(refused))
	}
}
