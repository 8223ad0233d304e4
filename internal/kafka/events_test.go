package kafka

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/schema"
)

// ofEvents has an exporter send the events of one write, whatever it asks for.
func ofEvents(w feed.Write, names ...string) func(*Exporter) {
	return func(e *Exporter) {
		e.Events, e.Query.Events = true, names
		e.Source = func(context.Context, client.FeedQuery) iter.Seq2[client.FeedPart, error] {
			return func(yield func(client.FeedPart, error) bool) { yield(part("h", w), nil) }
		}
	}
}

func eventful() feed.Write {
	ann, bob := []byte("ann"), []byte("bob")
	return feed.Write{
		Index: 9, Version: 2, Time: time.Unix(60, 0).UTC(), Method: "pay", Keys: [][]byte{ann, bob},
		Events: []feed.Event{{Key: ann, Name: "low"}, {Key: bob, Name: "paid"}},
		Steps:  []feed.Step{{Key: bob, Name: "timer:renew", Version: 1, Time: time.Unix(0, 0).UTC(), Events: []feed.Event{{Key: bob, Name: "renewed"}}}},
	}
}

// The second run is a reset to a filter, and repeats what the first one sent.
func TestAnEventHasItsOwnKeyAndTheSameOrderInEveryDelivery(t *testing.T) {
	b := newRig(t)
	must(t, b.runThrough(9, ofEvents(eventful())))
	must(t, b.runThrough(9, ofEvents(eventful(), "paid"), resetTo(0)))
	var got []string
	for _, r := range b.records(4) {
		got = append(got, fmt.Sprintf("%s %s %s %s", r.Key, header(r, "id"), strings.TrimPrefix(header(r, "order"), "00000000060000000000:00000000000000000009"), r.Value))
	}
	const paid = `bob h:9:3 :0000000003 {"index":9,"version":2,"time":"1970-01-01T00:01:00Z","method":"pay","key":"bob","name":"paid","value":{}}`
	want := []string{
		`bob h:9:1 :0000000001 {"index":9,"version":1,"time":"1970-01-01T00:00:00Z","step":"timer:renew","key":"bob","name":"renewed","value":{}}`,
		`ann h:9:2 :0000000002 {"index":9,"version":2,"time":"1970-01-01T00:01:00Z","method":"pay","key":"ann","name":"low","value":{}}`,
		paid, paid,
	}
	if !slices.Equal(got, want) {
		t.Errorf("the topic has\n%s", strings.Join(got, "\n"))
	}
}

func TestATopicHoldsEitherWritesOrEvents(t *testing.T) {
	b := newRig(t)
	must(t, b.runThrough(3))
	if err := b.runThrough(9, ofEvents(eventful())); err == nil || !strings.Contains(err.Error(), "holds writes") {
		t.Errorf("events were added to writes, with the error %v", err)
	}
	other := func(e *Exporter) { e.Topic = "notices" }
	must(t, b.runThrough(9, other, ofEvents(eventful())))
	if err := b.runThrough(12, other); err == nil || !strings.Contains(err.Error(), "holds events") {
		t.Errorf("writes were added to events, with the error %v", err)
	}
}

func TestLargeEventsAndStepsGoInPieces(t *testing.T) {
	const note = `{"kind":"struct","size":16,"fields":[{"name":"text","offset":0,"type":{"kind":"string"}}]}`
	rules, err := schema.Parse([]byte(`{"name":"x","layout":1,"record":` + note + `,"methods":[{"name":"pay","args":` + note + `,"reply":` + note + `}]}`))
	must(t, err)
	text := strings.Repeat("x", mostLineBytes)
	w := feed.Write{Index: 9, Time: began, Steps: eventful().Steps}
	w.Steps[0].Events[0].Value = feed.Value{Type: rules.Methods[0].Args, Wire: append(binary.AppendUvarint([]byte{10}, mostLineBytes), text...)}
	e := Exporter{Log: slog.New(slog.DiscardHandler)}
	for omitted, events := range map[string]bool{"steps": false, "value": true} {
		e.Events = events
		d, err := e.encode(part("h", w))
		must(t, err)
		var whole string
		for _, r := range d.records {
			if whole += header(&r, "bytes"); string(r.Key) != "bob" || !strings.HasSuffix(string(r.Value), `,"omitted":["`+omitted+`"]}`) || len(r.Value) > 200 || strings.Contains(string(r.Value), `"method"`) {
				t.Errorf("a piece has the key %q and the value %.300s", r.Key, r.Value)
			}
		}
		if !strings.Contains(whole, `"name":"renewed","value":{"text":"`+text+`"}}`) {
			t.Errorf("without its %s, the pieces come to %.300s", omitted, whole)
		}
	}
}

func TestEachKeysStepsGoWithItsCalls(t *testing.T) {
	step := func(key, name string) feed.Step { return feed.Step{Key: []byte(key), Name: name} }
	w := feed.Write{Index: 9, Time: began, Steps: []feed.Step{step("ann", "timer:renew"), step("ann", "job:gift"), step("bob", "job:gift")}}
	d, err := (&Exporter{encoding: cursor{form: form{Split: 1}}}).encode(part("h", w))
	must(t, err)
	var got []string
	for _, r := range d.records {
		got = append(got, fmt.Sprintf("%s %s %d of %d", r.Key, header(&r, "id"), strings.Count(string(r.Value), string(r.Key)+`","step"`), strings.Count(string(r.Value), `"step"`)))
	}
	if !slices.Equal(got, []string{"ann h:9 2 of 2", "bob h:9:2 1 of 1"}) {
		t.Errorf("the records are %q", got)
	}
}
