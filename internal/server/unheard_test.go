package server_test

import (
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// marooned is a replica that cannot reach the client ports of its peers.
type marooned struct{ *node.Node }

func (b marooned) Status() status.Status {
	own := b.Node.Status()
	peers := own.Peers
	own.Peers = nil
	for _, p := range peers {
		p.Address = "127.0.0.1:1"
		own.Peers = append(own.Peers, p)
	}
	return own
}

// Promise 33. A replica that reaches no voter by any port is asked, by names whose revocation has been answered.
// It cannot tell that from being the last survivor, so it still obeys an operator. But it gives a caller no records, and runs no command.
func TestAReplicaThatReachesNobodyGivesARevokedCallerNoRecords(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a", "b", "c")
	c.Admit(t, "billing", cluster.Grant{Reads: []cluster.Topic{cluster.Status, cluster.Archive}})
	authority, err := cluster.LoadAuthority(filepath.Join(c.Dir, cluster.AuthorityFolder))
	must(t, err)
	olga, err := authority.Issue(c.File, "olga", cluster.Operator)
	must(t, err)
	must(t, olga.Save(filepath.Join(c.Dir, "olga")))
	connect := func(name, address string) *client.Client {
		connected, err := client.New(client.Config{Replicas: []client.Replica{{Name: "c3", Address: address}}, Credentials: c.Credentials(t, name)})
		must(t, err)
		t.Cleanup(connected.Close)
		return connected
	}
	alone := c.Named("c3")
	must(t, connect("operator", alone.Client).Backup(t.Context(), alone.Name, io.Discard)) // so that it has a snapshot
	alone.Server.Stop()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	s := server.New(server.Config{
		Backend: marooned{alone.Node}, Recovery: alone.Node, Revocations: alone.Node.Revocations(),
		Credentials: c.Credentials(t, alone.Name), Log: slog.New(slog.DiscardHandler),
	})
	go s.Serve(listener)
	defer s.Stop()

	alone.Peers.Shut()
	config := client.Addresses(c.Named("a1").Client)
	config.Credentials = c.Credentials(t, "operator")
	operator, err := client.New(config)
	must(t, err)
	defer operator.Close()
	for _, name := range []string{"olga", "billing"} {
		_, err := operator.Revoke(t.Context(), name)
		must(t, err)
	}

	address := listener.Addr().String()
	billing := connect("billing", address)
	servertest.Eventually(t, "the lease has ended", func() bool { return billing.CopySnapshot(t.Context(), alone.Name, io.Discard) != nil })
	if got, _ := newCurl(t, address, c.Credentials(t, "billing").ClientTLS("")).do("GET /v1/status", ""); strings.Contains(got, `"digest":{"index":`) && !strings.Contains(got, `"brief":true`) {
		t.Errorf("a revoked caller got the whole status: %s", got)
	}
	if got, _ := newCurl(t, address, c.Credentials(t, "olga").ClientTLS("")).do("POST /v1/call/add", `{"account": "a", "amount": 1}`, "Idempotency-Key", "k"); !strings.HasPrefix(got, "503 ") {
		t.Errorf("a revoked operator's call got %s", got)
	}
	if err := connect("olga", address).CopySnapshot(t.Context(), alone.Name, io.Discard); err != nil {
		t.Errorf("an operator could not salvage what may be the last disk: %v", err)
	}
}
