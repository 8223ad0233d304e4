package server

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/rulebook/api"
	"example.com/rulebook/api/feed"
	"example.com/rulebook/internal/schema"
)

// The stories read events over gRPC in wire bytes, as the Go client does. Readers in other languages ask for JSON.
func TestEventsAndStepsCanComeAsJSON(t *testing.T) {
	const note = `{"kind":"struct","size":16,"fields":[{"name":"text","offset":0,"type":{"kind":"string"}}]}`
	rules, err := schema.Parse([]byte(`{"name":"x","layout":1,"record":` + note + `,"methods":[{"name":"say","args":` + note + `,"reply":` + note + `}]}`))
	if err != nil {
		t.Fatal(err)
	}
	w, want := feed.Write{Index: 9, Time: time.Unix(0, 7)}, &api.Write{Index: 9, Time: 7}
	for _, key := range []string{"a", "b"} {
		event := feed.Event{Key: []byte(key), Name: "renewed", Value: feed.Value{Type: rules.Methods[0].Args, Wire: []byte("\x0a\x01" + key)}}
		w.Steps = append(w.Steps, feed.Step{Key: []byte(key), Name: "timer:renew", Version: 1, Time: time.Unix(0, 5), Outcome: feed.OK, Events: []feed.Event{event}})
		want.Steps = append(want.Steps, &api.EntryStep{
			Key: []byte(key), Name: "timer:renew", Version: 1, Time: 5, Outcome: api.Outcome_OUTCOME_OK,
			Events: []*api.Event{{Key: []byte(key), Name: "renewed", ValueJson: `{"text":"` + key + `"}`}},
		})
	}
	sink := parts{request: &api.FeedRequest{Json: true}}
	if _, err := sink.Add(&w); err != nil || !proto.Equal(sink.part.Writes[0], want) {
		t.Errorf("got %v, %v", sink.part.Writes, err)
	}
}
