package main

import (
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/rulebook/internal/proof/rig"
)

func TestMain(m *testing.M) {
	rig.RunSidecar()
	if manner := os.Getenv("MOCK_REPLICA"); manner != "" {
		mockReplica(manner)
	}
	os.Exit(m.Run())
}

// mockReplica waits for SIGTERM, and then ends in the given manner.
func mockReplica(manner string) {
	if manner == "has a socket" {
		must(syscall.Socket(syscall.AF_INET, syscall.SOCK_DGRAM, 0))
	}
	told := make(chan os.Signal, 1)
	signal.Notify(told, syscall.SIGTERM)
	fmt.Println("ready")
	<-told
	switch manner {
	case "fails":
		os.Exit(1)
	case "begins to stop":
		fmt.Println("stopping")
	}
	signal.Reset(syscall.SIGTERM)
	check(syscall.Kill(os.Getpid(), syscall.SIGTERM))
	time.Sleep(time.Hour)
}

func TestOnlyAReplicaWithNoSocketMayDieOfSIGTERM(t *testing.T) {
	shop := must(rig.Open(""))
	defer shop.Close()
	a := newAudit()
	a.replicas = []*rig.Process{shop.Program(filepath.Join(t.TempDir(), "a1"), must(os.Executable()))}
	r := a.replicas[0]
	for i, c := range []struct {
		manner     string
		violations int
	}{
		{"dies", 0},
		{"has a socket", 1},
		{"fails", 1},
		{"begins to stop", 1},
		{"dies", 0},
	} {
		r.Prefix, a.violations = []string{"env", "MOCK_REPLICA=" + c.manner}, nil
		check(r.Start(0))
		if !eventually(patience, func() bool { return strings.Count(string(must(os.ReadFile(r.Log()))), "ready") > i }) {
			t.Fatal("it never started")
		}
		a.terminate(0)
		if a.checkLogs(); len(a.violations) != c.violations {
			t.Errorf("after %q: %v", c.manner, a.violations)
		}
	}
}
