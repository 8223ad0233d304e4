package server_test

import (
	"io"
	"strings"
	"testing"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/server/servertest"
)

// The replica can reach no voter by any port, so for all it knows the caller has been revoked.
func TestAReplicaThatHearsNobodyGivesRecordsOnlyToOperators(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a", "b", "c")
	c.Admit(t, "billing", cluster.Grant{Reads: []cluster.Topic{cluster.Status, cluster.Feed, cluster.Archive}})
	c.Admit(t, "grafana", cluster.Grant{Reads: []cluster.Topic{cluster.Status}})
	alone := c.Named("c3")
	connect := func(name string) *client.Client {
		connected, err := client.New(client.Config{Replicas: []client.Replica{{Name: alone.Name, Address: alone.Client}}, Credentials: c.Credentials(t, name)})
		must(t, err)
		t.Cleanup(connected.Close)
		return connected
	}
	operator, billing, web := connect("operator"), connect("billing"), newCurl(t, alone.Client, c.Credentials(t, "billing").ClientTLS(""))
	_, err := operator.Call(t.Context(), "add", servertest.Change{Account: "ann", Amount: 5}, nil)
	must(t, err)
	must(t, operator.Backup(t.Context(), alone.Name, io.Discard))
	must(t, billing.CopySnapshot(t.Context(), alone.Name, io.Discard))

	c.Named("a1").Stop()
	c.Named("b2").Stop()
	servertest.Eventually(t, "the snapshot is refused", func() bool {
		err := billing.CopySnapshot(t.Context(), alone.Name, io.Discard)
		return err != nil && strings.Contains(err.Error(), "gives out no records")
	})
	web.want(t, `503 ...gives out no records`, "GET /v1/feed?after=0", "")
	if _, err := billing.ReadReleased(t.Context(), alone.Name, client.LogPosition{}); err == nil {
		t.Error("a caller got the log")
	}
	web.want(t, `503 ...shows its status only to operators and monitors`, "GET /v1/status", "")
	if got, err := billing.Status(t.Context(), alone.Name); err != nil || got.Reason == "" || got.Index != 0 || got.Peers != nil {
		t.Errorf("a caller must learn only why it does not serve, and got %+v, %v", got, err)
	}
	newCurl(t, alone.Client, c.Credentials(t, "grafana").ClientTLS("")).want(t, "200 ", "GET /v1/status", "")
	must(t, operator.CopySnapshot(t.Context(), alone.Name, io.Discard))
}
