package server_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/server/servertest"
)

// One voter lists a revocation that the log lacks, as a removed voter's key or a disk from a lost history can.
func TestOneVotersWordRevokesNobodyForGood(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a", "b", "c")
	mistaken, hearer := c.Named("a1").Node.Revocations(), c.Named("c3")
	file := filepath.Join(t.TempDir(), "revoked")
	// Once, when it has served for a while, a1 drops the names that its state lacks.
	whileMistaken := func(what string, holds func() bool) {
		servertest.Eventually(t, what, func() bool {
			if mistaken.Add("operator") {
				must(t, mistaken.Save(file))
			}
			return holds()
		})
	}

	hearer.Peers.Shut()
	whileMistaken("c3 has heard of it", func() bool { return hearer.Node.Revocations().Has("operator") })
	hearer.Peers.Open()
	whileMistaken("c3 serves", func() bool { return hearer.Node.Status().State == status.Serving })

	if _, err := os.Stat(filepath.Join(cluster.DataDir(c.Dir, "c3"), "revoked")); !errors.Is(err, fs.ErrNotExist) {
		t.Error("c3 saved what it had only heard")
	}
	if names := hearer.Node.Status().Revoked; len(names) > 0 {
		t.Fatalf("c3 tells others that %v are revoked", names)
	}
	whileMistaken("c3 lets the operator in", func() bool {
		return !hearer.Node.Revocations().Has("operator")
	})
	if answer, _ := newCurl(t, hearer.Client, c.Credentials(t, "operator").ClientTLS("")).do("GET /v1/status", ""); !strings.HasPrefix(answer, "200 ") {
		t.Errorf("c3 answered the operator with %s", answer)
	}
}
