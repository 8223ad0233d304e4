package console

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/server/traffic"
)

func TestSurveyGoesDownTheTreeAndPastTrouble(t *testing.T) {
	serve := func(handler http.HandlerFunc) string {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	vitals := func(s status.Status) *Vitals {
		var meter traffic.Meter
		meter.Count(time.Unix(7, 0), traffic.Call{Wait: 20 * time.Millisecond})
		return &Vitals{Status: s, Seconds: meter.Since(0)}
	}
	telling := func(s status.Status) string {
		return serve(func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(vitals(s)) })
	}
	grandchild := telling(status.Status{Name: "o2", Peers: []status.Peer{{Name: "a1"}}})
	child := telling(status.Status{Name: "o1", Feeds: []status.Child{{Name: "o2", Address: grandchild}}})
	own := vitals(status.Status{Name: "a1", Feeds: []status.Child{{Name: "o1", Address: child}}, Peers: []status.Peer{
		{Name: "silent", Address: serve(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })},
		{Name: "older", Address: serve(http.NotFound)},
		{Name: "misplaced", Address: grandchild},
	}})

	survey := NewSurveyor(nil).Survey(t.Context(), own, 10)
	want := map[string]string{"a1": "", "o1": "", "o2": "", "silent": "deadline", "older": "404", "misplaced": "o2 answered in its place"}
	for _, m := range survey.Replicas {
		if !strings.Contains(m.Error, want[m.Name]) || (m.Status != nil) != (want[m.Name] == "") || m.Voter == (m.Name == "o1" || m.Name == "o2") {
			t.Errorf("found %+v", m)
		}
	}
	if s := survey.Seconds; len(survey.Replicas) != len(want) || len(s) != 1 || s[0].Answered != 3 || s[0].P99 > 20 || s[0].P50 < 15 {
		t.Errorf("found %d replicas, and the seconds %+v", len(survey.Replicas), s)
	}
}

// Two voters of five still serve when the survey begins, and learn while it waits that the rest are frozen.
func TestSurveyReportsNoServiceThatEndedWhileItWaited(t *testing.T) {
	var lost atomic.Bool
	serve := func(handler http.HandlerFunc) string {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	vitals := func(name string, peers ...status.Peer) *Vitals {
		v := &Vitals{Status: status.Status{Name: name, State: status.Serving, Peers: peers}}
		if lost.Load() {
			v.Status.State = status.Joining
		}
		return v
	}
	frozen := serve(func(_ http.ResponseWriter, r *http.Request) {
		time.AfterFunc(surveyWithin/2, func() { lost.Store(true) })
		<-r.Context().Done()
	})
	peers := []status.Peer{{Name: "b", Reachable: true, Address: serve(func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(vitals("b")) })}}
	for _, name := range []string{"c", "d", "e"} {
		peers = append(peers, status.Peer{Name: name, Reachable: true, Address: frozen})
	}
	for _, m := range NewSurveyor(nil).Current(t.Context(), func() *Vitals { return vitals("a", peers...) }, 10).Replicas[:2] {
		if m.Status.State != status.Joining {
			t.Errorf("%s is said to be %s", m.Name, m.Status.State)
		}
	}
}

type answering []byte

func (a answering) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(a))}, nil
}

// FuzzVitals checks that nothing that another replica says can spoil a survey.
func FuzzVitals(f *testing.F) {
	f.Add([]byte(`{"status": {"name": "b", "feeds": [{"name": "o", "address": "o:1"}], "time": "2027-01-04T15:30:00Z"},
		"seconds": [{"at": 1, "waits": [0, 3], "failed": 1}, {"at": 1, "waits": [2]}]}`))
	own := &Vitals{Status: status.Status{Name: "a", Peers: []status.Peer{{Name: "b", Address: "b:1"}}}}
	f.Fuzz(func(t *testing.T, body []byte) {
		s := NewSurveyor(nil)
		s.client.Transport = answering(body)
		if _, err := json.Marshal(s.Survey(t.Context(), own, 10)); err != nil {
			t.Fatal(err)
		}
	})
}
