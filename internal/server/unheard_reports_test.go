package server_test

import (
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// Promise 33. A replica reaches no voter by any port, and has no lease on records.
func TestRevokedArchiversAndObserversGetNothingFromAReplicaThatReachesNobody(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a", "b", "c")
	c.Admit(t, "archiver", cluster.Grant{Reads: []cluster.Topic{cluster.Status, cluster.Archive}, Archiver: true})
	authority, err := cluster.LoadAuthority(filepath.Join(c.Dir, cluster.AuthorityFolder))
	must(t, err)
	file := c.File
	file.Observers = []cluster.Replica{{Name: "o1", Site: "a", Client: "127.0.0.1:1", Peer: "127.0.0.1:2"}}
	observer, err := authority.Issue(file, "o1", cluster.Observer)
	must(t, err)

	alone := c.Named("c3")
	_, err = clientAs(t, c, "operator").Revoke(t.Context(), "shop")
	must(t, err)
	servertest.Eventually(t, "c3 knows of a revocation", func() bool { return alone.Node.Revocations().Has("shop") && len(alone.Node.Status().Revoked) > 0 })
	alone.Server.Stop()
	alone.Peers.Shut()
	servertest.Eventually(t, "c3 knows that it is cut off", func() bool { // one that was only held up may serve again
		return strings.Contains(alone.Node.Status().Reason, "reaches only 1 of 3 voters, and waits")
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	s := server.New(server.Config{
		Backend: marooned{alone.Node}, Recovery: alone.Node, Revocations: alone.Node.Revocations(),
		Credentials: c.Credentials(t, alone.Name), Log: slog.New(slog.DiscardHandler),
	})
	go s.Serve(listener)
	defer s.Stop()
	connect := func(name, replica, address string) *client.Client {
		connected, err := client.New(client.Config{Replicas: []client.Replica{{Name: replica, Address: address}}, Credentials: c.Credentials(t, name)})
		must(t, err)
		t.Cleanup(connected.Close)
		return connected
	}
	for _, name := range []string{"archiver", "o1"} {
		_, err := connect("operator", "a1", c.Named("a1").Client).Revoke(t.Context(), name)
		must(t, err)
	}

	address := listener.Addr().String()
	archiver := connect("archiver", alone.Name, address)
	if own, err := archiver.Status(t.Context(), alone.Name); err != nil || !own.Brief {
		t.Fatalf("the replica has a lease, or is out of reach: %v", err)
	}
	if log, err := archiver.ReportArchive(t.Context(), alone.Name, client.ArchiveReport{}); err == nil {
		t.Errorf("a revoked archiver learnt that the log goes to batch %d", log.Released)
	}
	if got, _ := newCurl(t, address, observer.ClientTLS("")).do("GET /v1/status", ""); strings.Contains(got, `"pid"`) && !strings.Contains(got, `"pid":0`) {
		t.Error("a revoked observer got the status")
	}

	// Those that are not revoked still get what keeps them safe.
	web := newCurl(t, address, observer.ClientTLS(""))
	web.want(t, `200 ..."history":"`+alone.Node.History()+`"..."revoked":["shop"]`, "GET /v1/status", "")
	web.want(t, "503 ", "GET /v1/vitals", "")
	_, err = archiver.ReportArchive(t.Context(), alone.Name, client.ArchiveReport{Name: "/mnt/archive", ID: "1", Batch: 1, Time: 1})
	if e, _ := errors.AsType[*client.Error](err); e == nil || e.Code != api.CodeRemembered || len(alone.Node.Status().Archives) != 1 {
		t.Errorf("a report got %v, and the replica knows of the archives %+v", err, alone.Node.Status().Archives)
	}
}
