package console

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/traffic"
)

func TestSurveyGoesDownTheTreeAndPastTrouble(t *testing.T) {
	serve := func(handler http.HandlerFunc) string {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	vitals := func(status replica.Status) *Vitals {
		var meter traffic.Meter
		meter.Count(time.Unix(7, 0), traffic.Call{Wait: 20 * time.Millisecond})
		return &Vitals{status, meter.Since(0)}
	}
	telling := func(status replica.Status) string {
		return serve(func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(vitals(status)) })
	}
	grandchild := telling(replica.Status{Name: "o2", Peers: []replica.Peer{{Name: "a1"}}})
	child := telling(replica.Status{Name: "o1", Feeds: []replica.Child{{Name: "o2", Address: grandchild}}})
	own := vitals(replica.Status{Name: "a1", Feeds: []replica.Child{{Name: "o1", Address: child}}, Peers: []replica.Peer{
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
