package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
)

// line is a write, a mark or an error, as the feed prints it.
type line struct {
	history.Write
	Time          time.Time
	Through       *uint64
	History, Code string
}

func (l line) write() history.Write {
	l.Write.Time = l.Time.UnixNano()
	return l.Write
}

// scan adds whole lines to a reading, and returns the code that ended them, if any. Marks must name the history, unless that is empty.
func (a *audit) scan(r *history.Reading, name string, from io.Reader) (code string) {
	for lines := bufio.NewReader(from); code == ""; {
		var l line
		text, err := lines.ReadBytes('\n')
		if err != nil {
			break
		}
		switch err := json.Unmarshal(text, &l); {
		case err != nil:
			a.fail("feed", "%s sent %.200q", r.Via, text)
		case l.Code != "":
			code = l.Code
		case l.Through == nil:
			r.Writes, r.Through = append(r.Writes, l.write()), l.Index
		case name != "" && l.History != name:
			a.fail("feed", "%s was asked for history %s, and sent %s", r.Via, name, text)
		default:
			r.Through = max(r.Through, *l.Through)
		}
	}
	return code
}

func (a *audit) keepReading(r history.Reading) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if r.Through != r.After || len(r.Writes) > 0 {
		a.history.Readings = append(a.history.Readings, r)
	}
}

// latestHistory is the name in the last answer.
func (a *audit) latestHistory() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.named
}

// startReaders reads the feed in two ways until stop is called: all of it through the Go client, and samples of it from each member.
func (a *audit) startReaders() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	operator := filepath.Join(a.home, "operator")
	web, done := webClient(tlsConfig(operator, operator)), make(chan struct{})
	for _, read := range []func(){func() { a.follow(ctx, 0) }, func() { a.sample(ctx, web) }} {
		go func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				read()
			}
			done <- struct{}{}
		}()
	}
	return func() { cancel(); <-done; <-done; web.CloseIdleConnections() }
}

// follow reads on from where it last stopped. It may skip only what no member that serves still has.
func (a *audit) follow(ctx context.Context, until uint64) {
	r, name := history.Reading{Via: "the Go client", After: a.fed, Through: a.fed}, a.latestHistory()
	var failure error
	for part, err := range a.operator.Feed(ctx, client.FeedQuery{After: a.fed, History: name, Until: until}) {
		if failure = err; err != nil {
			break
		}
		for _, w := range part.Writes {
			var l line
			check(json.Unmarshal(must(w.AppendLine(nil, false)), &l))
			r.Writes = append(r.Writes, l.write())
		}
		if part.History != name || part.Through < r.Through {
			a.fail("feed", "%s followed %d of history %s with %+v", part.Replica, r.Through, name, part.Mark)
		}
		r.Through = part.Through
	}
	a.keepReading(r)
	a.fed = r.Through
	switch e, _ := errors.AsType[*client.Error](failure); {
	case failure == nil || ctx.Err() != nil:
	case e != nil && e.Code == api.CodeGone:
		oldest := uint64(math.MaxUint64)
		for _, i := range members {
			if s := a.account(i); s.State == "serving" {
				oldest = min(oldest, s.Feed.Oldest)
			}
		}
		if oldest != math.MaxUint64 {
			a.say("  the feed after %d is gone, and the members have it after %d", a.fed, oldest)
			a.fed = max(a.fed, oldest)
		}
	case e == nil || !e.Retryable && e.Code != api.CodeOtherHistory:
		a.fail("feed", "the Go client gave up after index %d: %v", a.fed, failure)
	}
}

// sample reads a recent stretch from one member. At times it asks for a history that never was, which must be refused.
func (a *audit) sample(ctx context.Context, web *http.Client) {
	i, name, highest := members[rand.IntN(len(members))], a.latestHistory(), a.highest.Load()
	after := highest - min(highest, rand.Uint64N([]uint64{300, 5000, 50_000}[rand.IntN(3)]))
	if rand.IntN(10) == 0 {
		name = "0123456789abcdef"
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	url := fmt.Sprintf("https://%s/v1/feed?after=%d&until=%d&history=%s", a.places[i].Address, after, after+500, name)
	before := a.account(i)
	response, err := web.Do(must(http.NewRequestWithContext(ctx, "GET", url, nil)))
	if err != nil {
		return
	}
	defer response.Body.Close()
	r := history.Reading{Via: roster[i], After: after, Through: after}
	code := a.scan(&r, name, response.Body)
	a.keepReading(r)
	want := cmp.Or(map[string]int{"gone": 410, "other_history": 409}[code], 503)
	if code != "" && response.StatusCode != 200 && response.StatusCode != want {
		a.fail("feed", "%s answered %d with the code %s", roster[i], response.StatusCode, code)
	}
	if code == "gone" && before.State == "serving" {
		if s := a.account(i); s.State == "serving" && s.PID == before.PID && max(s.Feed.Oldest, before.Feed.Oldest) <= after {
			a.fail("feed", "%s says that what follows %d is gone, and that it has what follows %d", roster[i], after, s.Feed.Oldest)
		}
	}
}

// drainFeed requires the feed to reach the last answer.
func (a *audit) drainFeed() {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	last := a.highest.Load()
	if !eventually(patience, func() bool { a.follow(ctx, last); return a.fed >= last }) {
		a.fail("feed", "it stops at index %d, before %d", a.fed, last)
	}
}

// eavesdrop has callers that may do everything else ask for the feed, a record and the archive's log.
func (a *audit) eavesdrop() {
	_, folder := a.admit("--read", "feed", "--methods", "topup")
	billing := connectAs(a.home, folder)
	defer billing.close()
	a.did("narrow credentials")
	a.mustShow(a.callers, 403, "/v1/feed?after=0&until=1", "/v1/record?key=a0")
	a.mustShow(billing, 403, "/v1/status", "/v1/record?key=a0")
	a.mustShow(billing, 200, "/v1/feed")
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for _, err := range a.clients[0].Feed(ctx, client.FeedQuery{FromNow: true}) {
		a.mustRefuse("access", "the feed, to a plain caller,", err)
		break
	}
	for _, k := range []*callers{a.callers, billing} {
		for _, i := range members {
			a.mustRefuse("access", "the released log, to a caller,", errorOf(k.clients[0].ReadReleased(ctx, roster[i], client.LogPosition{})))
			a.mustRefuse("access", "a snapshot, to a caller,", k.clients[0].CopySnapshot(ctx, roster[i], io.Discard))
		}
	}
}
