package server_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

// startWithParts returns a replica whose rules have every kind of part, and an index by which its feed has events and steps.
func startWithParts(f *testing.F) (_ *servertest.Replica, last uint64) {
	r := servertest.Start(f, false, "a").Replicas[0]
	operator, err := client.New(client.Addresses(r.Client))
	must(f, err)
	defer operator.Close()
	_, err = operator.Upgrade(f.Context(), servertest.Module(f, "parts"), client.UpgradeOptions{}, nil)
	must(f, err)
	for _, method := range []string{"open", "add", "crash"} {
		for _, account := range []string{"ann", "bob"} {
			answer, err := operator.Call(f.Context(), method, servertest.Change{Account: account, Amount: 1}, nil)
			must(f, err)
			last = answer.Index
		}
	}
	return r, last
}

// FuzzOrdersForEntries is FuzzGRPC for tables, timers, jobs and the patience.
func FuzzOrdersForEntries(f *testing.F) {
	r, _ := startWithParts(f)
	id := []byte("0123456789abcdef")
	fuzzRequests(f, r, map[string]proto.Message{
		"Tables": new(api.ListRequest), "Timers": new(api.ListRequest), "StuckTimers": new(api.ListRequest), "Jobs": new(api.ListRequest),
		"StartJob":    &api.JobRequest{Name: "remind", JobId: "1", Json: `{"account": "a", "amount": 5}`},
		"DropTable":   &api.DropRequest{Table: "card@1", Id: id, Deadline: 1},
		"SetPatience": &api.SetPatienceRequest{Patience: "1h5m"},
		"Steer":       &api.SteerRequest{Action: api.Action_ACTION_PAUSE_TIMERS},
	})
}

// A filteredLine is what a filter looks at in a line of the feed, or in one of its steps or events.
type filteredLine struct {
	Index             uint64
	Method, Key, Name string
	Keys              []string
	Events, Steps     []filteredLine
}

// chosenBy follows docs/feed.md.
func (l filteredLine) chosenBy(filter url.Values) bool {
	allows := func(name, value string) bool { return !filter.Has(name) || slices.Contains(filter[name], value) }
	for _, step := range l.Steps {
		l.Keys = append(l.Keys, step.Key)
		for _, e := range step.Events {
			l.Events = append(l.Events, filteredLine{Key: step.Key, Name: e.Name})
		}
	}
	switch {
	case !allows("method", l.Method):
		return false
	case filter.Has("event"):
		return slices.ContainsFunc(l.Events, func(e filteredLine) bool {
			return allows("key", e.Key) && (allows("event", e.Name) || allows("event", "*"))
		})
	}
	return !filter.Has("key") || slices.ContainsFunc(l.Keys, func(key string) bool { return allows("key", key) })
}

// FuzzFeedFilter requires that a filter is refused as a bad request, or gives exactly the lines of the whole feed that it should.
func FuzzFeedFilter(f *testing.F) {
	for _, query := range []string{"method=add&method=crash&key=ann", "event=*&key=card-bob", "event=reminded&event=opened&key=bob", "key=%ff", "key=&event=&method="} {
		f.Add(query)
	}
	r, last := startWithParts(f)
	read := func(t testing.TB, asked, chosen url.Values) (status int, lines []string) {
		response, err := http.Get(fmt.Sprintf("http://%s/v1/feed?after=0&until=%d&%s", r.Client, last, asked.Encode()))
		must(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if must(t, err); response.StatusCode != http.StatusOK {
			return response.StatusCode, nil
		}
		for text := range strings.Lines(string(body)) {
			var line filteredLine
			if must(t, json.Unmarshal([]byte(text), &line)); line.Index != 0 && line.chosenBy(chosen) {
				lines = append(lines, text)
			}
		}
		return response.StatusCode, lines
	}
	if status, lines := read(f, nil, url.Values{"event": {"opened"}}); len(lines) != 2 {
		f.Fatalf("the feed gave %d, and these openings: %q", status, lines)
	}
	f.Fuzz(func(t *testing.T, query string) {
		given, _ := url.ParseQuery(query) // It keeps what is well formed.
		filter := url.Values{}
		for _, name := range []string{"method", "key", "event"} {
			for _, value := range given[name] {
				filter.Add(name, value)
			}
		}
		status, got := read(t, filter, nil)
		if status/100 == 4 {
			return
		}
		if _, want := read(t, nil, filter); status != http.StatusOK || !slices.Equal(got, want) {
			t.Fatalf("got %d and %q, want %q", status, got, want)
		}
	})
}
