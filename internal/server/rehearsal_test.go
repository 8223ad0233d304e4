package server_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/server/servertest"
)

// A replica that was away has missed a plan, and must not pass off the one before as the latest.
func TestAReplicaThatMissedAPlanShowsTheLatest(t *testing.T) {
	cluster := servertest.Start(t, true, "a", "b", "c")
	began := time.Now()
	post := func(index int) {
		plan := fmt.Sprintf(`{"index": %d, "time": %q}`, index, began.Add(time.Duration(index)*time.Second).Format(time.RFC3339))
		_, err := api.NewRulebookClient(dial(t, cluster, "operator")).PostPlan(t.Context(), &api.Plan{Json: plan})
		must(t, err)
	}
	away := cluster.Named("c3")
	page := newCurl(t, away.Client, cluster.Credentials(t, "operator").ClientTLS(""))
	shows := func(index int) {
		t.Helper()
		servertest.Eventually(t, "it has heard from the others", func() bool {
			text, _ := page.do("GET /v1/rehearsal", "")
			return strings.HasPrefix(text, "200") && strings.Contains(text, fmt.Sprintf(`"index":%d,`, index))
		})
	}
	page.want(t, "200 null", "GET /v1/rehearsal", "")
	post(1) // only at a1
	shows(1)
	post(3)
	post(2) // A plan that arrives late replaces no newer one.
	shows(3)

	caller := newCurl(t, away.Client, cluster.Credentials(t, "caller").ClientTLS(""))
	caller.want(t, "403...only replicas", "GET /v1/rehearsal/held", "")

	// On its own, it cannot tell what it has missed.
	cluster.Named("a1").Stop()
	cluster.Named("b2").Stop()
	page.want(t, "503...cannot tell", "GET /v1/rehearsal", "")
}
