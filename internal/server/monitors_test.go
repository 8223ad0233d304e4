package server_test

import (
	"strings"
	"testing"

	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/server/servertest"
)

// It cannot tell who has been revoked. Someone must still be able to see why it does not serve, but no application need.
func TestAReplicaWithoutAMajorityShowsItsStatusOnlyToMonitorsAndOperators(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a", "b", "c")
	c.Admit(t, "grafana", cluster.Grant{Reads: []cluster.Topic{cluster.Status}})
	c.Admit(t, "billing", cluster.Grant{Reads: []cluster.Topic{cluster.Status, cluster.Archive}})
	alone := c.Named("c3")
	shows := func(name, path string) bool {
		got, _ := newCurl(t, alone.Client, c.Credentials(t, name).ClientTLS("")).do("GET "+path, "")
		return strings.HasPrefix(got, "200 ")
	}
	servertest.Eventually(t, "a caller sees the status", func() bool { return shows("caller", "/v1/status") })
	alone.Peers.Shut()
	servertest.Eventually(t, "a caller no longer sees it", func() bool { return !shows("caller", "/v1/status") })
	for name, wanted := range map[string]bool{"caller": false, "billing": false, "grafana": true, "operator": true} {
		for _, path := range []string{"/v1/status", "/metrics"} {
			if got := shows(name, path); got != wanted {
				t.Errorf("%s sees %s: got %v, want %v", name, path, got, wanted)
			}
		}
	}
}
