package server_test

import (
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/server/servertest"
)

func TestAReplicaWithoutAMajorityDescribesNoVersionByItsNumber(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a", "b", "c")
	alone := c.Named("c3")
	operator := newCurl(t, alone.Client, c.Credentials(t, "operator").ClientTLS(""))
	gives := func(status, path string) bool {
		got, _ := operator.do("GET "+path, "")
		return strings.HasPrefix(got, status)
	}
	servertest.Eventually(t, "it describes version 1", func() bool { return gives("200 ", "/v1/describe?version=1") })
	alone.Peers.Shut()
	servertest.Eventually(t, "it knows that it is cut off", func() bool { return gives("503 ", "/readyz") })
	operator.want(t, "503 ", "GET /v1/describe?version=1", "")
	operator.want(t, "503 ", "GET /v1/openapi.json?version=1", "")

	conn, err := grpc.NewClient(alone.Client, grpc.WithTransportCredentials(credentials.NewTLS(c.Credentials(t, "operator").ClientTLS(""))))
	must(t, err)
	defer conn.Close()
	if _, err := api.NewRulebookClient(conn).Download(t.Context(), &api.DownloadRequest{Version: 1}); !api.RefusalOf(err).GetRetryable() {
		t.Errorf("a download ended with %v", err)
	}
}
