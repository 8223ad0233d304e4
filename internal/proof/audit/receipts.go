package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
)

// knock sends a keyed charge that is always declined. It changes no record, so it may run twice and stay out of the replay. Only the feed shows it.
func (a *audit) knock(replica int, key uint64, lifetime time.Duration) history.Attempt {
	url := "https://" + a.places[replica].Address + "/v1/call/charge"
	request := must(http.NewRequest("POST", url, strings.NewReader(`{"account": "nobody", "amount": 1}`)))
	request.Header.Set("Idempotency-Key", fmt.Sprint("knock-", key))
	if lifetime > 0 {
		request.Header.Set("Idempotency-Lifetime", fmt.Sprint(lifetime.Seconds()))
	}
	got := fromHTTP(a.peek, request)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.history.Knocks = append(a.history.Knocks, got)
	return got
}

// lifetime keeps resending keys that live from a second to a day, across their ends, a blackout and another fault.
// Until kept_until each must get its first answer, and a resend that asks for more must not move that time.
func (a *audit) lifetime() {
	var stops []func()
	var expired atomic.Int32
	resend := func(life, pause time.Duration) {
		key, first, least := a.tokens.Add(1), history.Attempt{}, cmp.Or(life, 5*time.Minute)
		stops = append(stops, a.repeat(func(random *rand.Rand) {
			time.Sleep(pause)
			got := a.knock(random.IntN(len(members)), key, life)
			switch {
			case got.Answer == nil:
				if !got.Retryable {
					a.fail("retryable", "a key with a life of %v: %+v", life, got)
				}
			case got.KeptUntil < got.Answer.Time+int64(least):
				a.fail("kept", "a key with a life of %v ran at %d, and is kept until %d", life, got.Answer.Time, got.KeptUntil)
			case first.Answer == nil || got.Answer.Time >= first.KeptUntil:
				if first.Answer != nil {
					expired.Add(1)
				}
				first = got
			case *got.Answer != *first.Answer || got.KeptUntil != first.KeptUntil:
				a.fail("kept", "%+v was to be kept until %d, and became %+v until %d", *first.Answer, first.KeptUntil, *got.Answer, got.KeptUntil)
				first = got
			}
		}))
	}
	resendAll := func() {
		for _, life := range []time.Duration{0, 1, 1, 2, 3, 5, 8, 13, 360, 361, 25 * 3600} {
			resend(life*time.Second, 20*time.Millisecond)
		}
	}
	// A receipt lasts a minute beyond its kept_until. So the faults meet the true ends of keys
	// that began a minute earlier, one for each second that follows, and the stated ends of new ones.
	resendAll()
	for range 60 {
		resend(time.Second, 500*time.Millisecond)
		time.Sleep(time.Second)
	}
	resendAll()
	time.Sleep(2 * time.Second)
	a.startSnapshots(voters...)()
	a.kill(members...)
	a.forget(a.random.Perm(len(voters))[:3]...)
	a.start(members...)
	a.mustRecover("a blackout")
	a.strike(a.lineup())
	time.Sleep(5 * time.Second)
	for _, stop := range stops {
		stop()
	}
	if a.say("  keys expired %d times", expired.Load()); expired.Load() == 0 {
		a.fail("kept", "no key with a life of a second had expired after a minute")
	}
}

func (a *audit) setQuotas(q client.Quotas) {
	a.did("set quotas")
	if _, err := a.operator.SetQuotas(context.Background(), q); err != nil {
		a.fail("quota", "%+v: %v", q, err)
	}
}

// mustGet requires a request to be refused with the code, or answered if that is empty, sooner or later.
func (a *audit) mustGet(code, what string, send func(replica int) history.Attempt) {
	var got history.Attempt
	if !eventually(patience/2, func() bool { got = send(a.random.IntN(len(members))); return got.Code == code }) {
		a.fail("quota", "%s should get %q, and got %+v", what, code, got)
	}
}

// quotas lowers each quota under load until it is full. Only what needs it may be refused, no receipt may go,
// alarms and probes must say so after a blackout too, and the operator must be able to raise it again.
func (a *audit) quotas() {
	used := map[string]int64{}
	for _, q := range must(a.operator.Status(context.Background(), "")).Quotas {
		used[q.Name] = q.Used
	}
	knock := func(life time.Duration) func(int) history.Attempt {
		return func(i int) history.Attempt { return a.knock(i, a.tokens.Add(1), life) }
	}
	old := a.command("topup", history.Args{Account: "a6", Amount: 1})
	a.insist(old, patience)
	a.setQuotas(client.Quotas{Records: used["records"] / 2, LongReceipts: used["long_receipts"] / 2})
	for _, blackout := range []bool{false, true} {
		if blackout {
			a.kill(members...)
			a.forget(a.random.Perm(len(voters))[:3]...)
			a.start(members...)
			a.mustRecover("a blackout with full quotas")
		}
		a.mustGet("receipts_full", "a long key", knock(time.Hour))
		a.mustGet("", "a short key", knock(0))
		a.mustGet("", "a resend", func(i int) history.Attempt { return a.attempt(old, i, true) })
		a.mustGet("state_full", "a new record", func(i int) history.Attempt { return a.attempt(a.loose(), i, true) })
		a.mustAllWarn("quota", "quota")
		a.mustShow(a.callers, 200, "/readyz")
	}
	a.setQuotas(client.Quotas{Receipts: 1})
	a.mustGet("receipts_full", "a short key", knock(0))
	for _, i := range members {
		if !eventually(patience/9, func() bool { return a.get(i, "/readyz") == 503 }) {
			a.fail("quota", "%s is ready with no room for receipts", roster[i])
		}
	}
	a.setQuotas(client.Quotas{Records: 1 << 30, Receipts: 1 << 30, LongReceipts: 1 << 30})
	a.mustServe("the quotas are raised again")
}

// batch loads a file of top-ups, often with two loaders at once. It kills them as they work, and replicas with them.
// In the end every line must have run once, in order, and the counts be exact.
func (a *audit) batch() {
	a.loadFile(nil, func(round int) []int { return [][]int{nil, a.lineup()[:1], voters, nil}[round] })
}

// loadFile is batch with further flags for the loaders, and a choice of the replicas to kill in each of its four rounds.
func (a *audit) loadFile(flags []string, choose func(round int) []int) {
	const lines = 40_000
	file := filepath.Join(*dir, fmt.Sprint("batch", a.tokens.Add(1)))
	calls, text, began := make([]*history.Command, lines), []byte{}, a.now()
	for i := range calls {
		calls[i] = a.loose()
		text = append(append(text, must(json.Marshal(calls[i].Args))...), '\n')
	}
	check(os.WriteFile(file, text, 0o644))
	var logs []string
	args := func() []string {
		logs = append(logs, fmt.Sprint(file, ".", len(logs)))
		return append([]string{"call", "topup", "--batch", file, "--answers", logs[len(logs)-1], "--timeout", "1m"}, flags...)
	}
	undo := a.flip("slow_disk", voters...)
	for round := range 4 {
		var loaders sync.WaitGroup
		ctx, kill := context.WithCancel(context.Background())
		victims := choose(round)
		for range 1 + round%2 {
			loader := exec.CommandContext(ctx, a.Binary, append(args(), "--credentials", a.home+"/operator")...)
			loaders.Go(func() { _ = loader.Run() })
		}
		eventually(patience/9, func() bool { // until a loader is at work
			return slices.ContainsFunc(logs[len(logs)-1-round%2:], func(path string) bool { text, _ := os.ReadFile(path); return len(text) > 0 })
		})
		a.kill(victims...)
		a.start(victims...)
		a.linger(100*time.Millisecond + time.Duration(len(victims))*500*time.Millisecond)
		a.did("kill a loader")
		kill()
		loaders.Wait()
		a.mustRecover("killing a loader")
	}
	undo()
	for _, again := range []bool{false, true} {
		var counts struct{ Calls, OK, Earlier int }
		err := a.cli(&counts, args()...)
		if a.say("  %+v", counts); err != nil || counts.Calls != lines || counts.OK != lines || again && counts.Earlier != lines {
			a.fail("batch", "%d lines ended with %+v, %v", lines, counts, err)
		}
	}
	for _, path := range logs {
		text, _ := os.ReadFile(path) // a loader may have died before it made the file
		for line := range bytes.Lines(text) {
			var place struct{ Line int }
			if json.Unmarshal(line, &place) == nil {
				got := fromJSON(http.StatusOK, line)
				got.Via, got.Sent, got.Ended = "batch", began, a.now()
				a.keep(calls[place.Line-1], got)
			}
		}
	}
	found, indexes := a.fates(members, calls), []uint64{}
	for _, c := range calls {
		if c.Answer() != nil {
			indexes = append(indexes, c.Answer().Index)
		} else {
			a.keep(c, history.Attempt{Via: "batch", Sent: began, Ended: a.now(), Code: codeBroken, Unknown: true})
		}
	}
	if a.say("  %d answers were heard", len(indexes)); len(found) != lines || !slices.IsSorted(indexes) {
		a.fail("batch", "%d of %d lines ran, and in order is %v", len(found), lines, slices.IsSorted(indexes))
	}
}
