package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/rulebook/internal/proof/rig"
)

func TestMain(m *testing.M) {
	rig.RunSidecar()
	os.Exit(m.Run())
}

func TestOnlyAReplicaWithNoSocketMayDieOfSIGTERM(t *testing.T) {
	shop := must(rig.Open(""))
	defer shop.Close()
	a := newAudit()
	a.replicas = []*rig.Process{shop.Program(filepath.Join(t.TempDir(), "a1"), "bash", "-c", `eval "$SETUP"; echo ready; while :; do sleep 0.05; done`)}
	r := a.replicas[0]
	for i, c := range []struct {
		setup      string
		violations int
	}{
		{":", 0},
		{"exec 3<>/dev/udp/127.0.0.1/9", 1},
		{"trap 'exit 1' TERM", 1},
		{"trap 'echo stopping; trap - TERM; kill $$' TERM", 1},
		{":", 0},
	} {
		r.Prefix, a.violations = []string{"env", "SETUP=" + c.setup}, nil
		check(r.Start(0))
		if !eventually(patience, func() bool { return strings.Count(string(must(os.ReadFile(r.Log()))), "ready") > i }) {
			t.Fatal("it never started")
		}
		a.terminate(0)
		if a.checkLogs(); len(a.violations) != c.violations {
			t.Errorf("after %q: %v", c.setup, a.violations)
		}
	}
}
