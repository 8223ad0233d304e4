//go:build drills

package drill

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/internal/proof/drill/drilltest"
	"example.com/rulebook/internal/proof/drill/history"
	"example.com/rulebook/internal/proof/drill/workload"
)

func TestEverySiteGetsAsManyLoadProcesses(t *testing.T) {
	for _, c := range []struct {
		protocol              string
		clients, sites, cores int
		processes, threads    int
	}{
		{"", 1000, 3, 12, 3, 4},
		{"", 2500, 3, 16, 6, 3},
		{"", 2500, 1, 16, 4, 4},
		{"", 2500, 3, 2, 3, 1},
		{"", 2, 3, 12, 2, 4},
		{Diameter, 1000, 1, 16, 1, 16},
	} {
		if processes, threads := divideLoad(Via{Protocol: c.protocol}, c.clients, c.sites, c.cores); processes != c.processes || threads != c.threads {
			t.Errorf("%+v got %d processes of %d threads", c, processes, threads)
		}
	}
}

// brief returns a small workload of so many seconds.
func brief(t *testing.T, seconds workload.Seconds, events ...workload.Event) *workload.File {
	file := drilltest.Read(t, "../../../workloads/smoke.json")
	file.Accounts, file.Clients, file.Duration, file.ResendShare = 2000, 10, seconds, 0.05
	file.Rate, file.Events = []workload.Step{{PerSecond: 500}}, events
	return file
}

func TestOneVoterIsCalledInGRPC(t *testing.T) {
	file := brief(t, 2)
	r, err := Run(t.Context(), Options{File: file, Voters: 1, Via: Via{Protocol: GRPC}, Progress: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	if len(r.Violations) > 0 || r.Checked != 1000 || r.AccountsChecked != file.Accounts || r.Resent == 0 {
		t.Fatalf("got %+v", r)
	}
}

// The load is far shorter than the time between a voter's snapshots. One may still fall in it, and the drill need then ask for none.
func TestARewriteMeetsASnapshot(t *testing.T) {
	file := brief(t, 3, workload.Event{At: 1, Upgrade: "v3"})
	r, err := Run(t.Context(), Options{File: file, Voters: 3, Progress: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	unasked := len(r.SnapshotsAsked) == 0 && len(r.SnapshotsAt) > 0
	if len(r.Violations)+len(r.Notes) > 0 || !unasked && len(r.SnapshotsAsked) != 2 {
		t.Fatalf("got %+v", r)
	}
}

// The pause outlasts the load, so whatever is sent after it begins must run out of time.
func TestCommandsThatRunOutOfTimeAreCounted(t *testing.T) {
	file := brief(t, 4, workload.Event{Fault: workload.Pause, Target: workload.All, For: 8})
	r, err := Run(t.Context(), Options{File: file, Voters: 1, Timeout: time.Second, TimeoutPercent: 100, Progress: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	if len(r.Violations) > 0 || r.Commands != 2000 || r.Unknown == 0 || r.Unknown > r.Unanswered {
		t.Fatalf("got %+v", r)
	}
}

func TestOnlyATimeoutThatWasAskedForExcusesACommand(t *testing.T) {
	for _, c := range []struct {
		timeout, waited time.Duration
		code            string
		excused         bool
	}{
		{0, time.Minute, "timeout", false},
		{0, 0, "overloaded", false},
		{time.Second, time.Second, "timeout", true},
		{time.Second, time.Millisecond, "timeout", false},
		{time.Second, 0, "overloaded", true},
		{time.Second, time.Second, "deadline_passed", true},
		{time.Second, time.Millisecond, "deadline_passed", false},
		{time.Second, time.Second, "bad_reply", false},
	} {
		d := drill{Options: Options{Timeout: c.timeout}}
		if d.ranOutOfTime(&history.Record{Done: c.waited, Receipt: history.Receipt{Reason: []byte(c.code)}}) != c.excused {
			t.Errorf("%+v does not hold", c)
		}
	}
}

func TestALoadProcessThatFailsEndsTheRun(t *testing.T) {
	dir := t.TempDir()
	// Without its credentials, it cannot start.
	progress := onLine(func(line []byte) {
		if folders, _ := filepath.Glob(filepath.Join(dir, "*", "caller-A")); strings.HasPrefix(string(line), "Opening") {
			os.RemoveAll(folders[0])
		}
	})
	_, err := Run(t.Context(), Options{File: brief(t, 3600), Voters: 1, Dir: dir, Progress: progress})
	if err == nil || !strings.Contains(err.Error(), "load process 0 failed") || !strings.Contains(err.Error(), "caller-A") {
		t.Fatalf("got %v", err)
	}
}
