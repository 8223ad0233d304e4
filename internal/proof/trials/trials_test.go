//go:build drills

// Package trials puts real clusters through every fault that the drill can inject.
//
// These tests mostly wait on the clock. They are apart from the drill's own because
// go test gives a package ten minutes, and two cores may need most of that for both.
package trials

import (
	"os"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/internal/proof/drill"
	"example.com/rulebook/internal/proof/drill/drilltest"
	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/rig"
)

func TestMain(m *testing.M) {
	rig.RunSidecar()
	os.Exit(m.Run())
}

func run(t *testing.T, path string) {
	file := drilltest.Read(t, path)
	result, err := drill.Run(t.Context(), drill.Options{File: file, Progress: t.Output()})
	drilltest.MustPass(t, file, result, err)
}

func TestEveryFault(t *testing.T) { run(t, "testdata/every-fault.json") }

func TestFailover(t *testing.T) { run(t, "testdata/failover.json") }

func TestStutterACutLinkAndAVerySlowDisk(t *testing.T) { run(t, "testdata/slow-and-cut.json") }

// Every voter is noisy throughout, and the other faults must still find healthy ones to strike.
func TestNoiseAndStarvation(t *testing.T) {
	file := drilltest.Read(t, "testdata/noise-and-starvation.json")
	result, err := drill.Run(t.Context(), drill.Options{File: file, Progress: t.Output()})
	drilltest.MustPass(t, file, result, err)
	struck := map[string]int{"all": 7, "follower": 1, "leader": 1}
	for _, f := range result.Faults {
		if len(f.Replicas) != struck[f.Target] {
			t.Errorf("%s of %s struck %v", f.Fault, f.Target, f.Replicas)
		}
		// A command that is due early in a spell of the leader waits for most of it.
		if f.Target == "leader" && time.Duration(f.Gap) < 50*time.Millisecond {
			t.Errorf("no command felt the starved leader: %+v", f)
		}
	}
}

func TestFailoverOverHTTP(t *testing.T) {
	file := drilltest.Read(t, "testdata/failover.json")
	result, err := drill.Run(t.Context(), drill.Options{File: file, Via: drill.Via{Protocol: drill.HTTP}, Progress: t.Output()})
	drilltest.MustPass(t, file, result, err)
}

// The simulator holds these two gaps to a second, since here they depend on the machine.
func TestNineVotersLoseASiteAndThenTheNextLeader(t *testing.T) {
	file := drilltest.Read(t, "testdata/nine-voters.json")
	result, err := drill.Run(t.Context(), drill.Options{File: file, Voters: 9, Progress: t.Output()})
	drilltest.MustPass(t, file, result, err)
}

func TestTheFeedIsWhatTheClientsWereTold(t *testing.T) {
	file := drilltest.Read(t, "testdata/feed.json")
	result, err := drill.Run(t.Context(), drill.Options{File: file, Progress: t.Output()})
	drilltest.MustPass(t, file, result, err)
	if f := result.Feed; f.Matched != f.Writes || f.Writes < result.Commands*9/10 || len(f.Sources) < 2 {
		t.Fatalf("the reader got %+v", f)
	}
}

// This and the next have three voters each, and no bound on any time, so they run side by side.
func TestEveryAccountRenewsOnceAtMidnightsPrice(t *testing.T) {
	t.Parallel()
	file := drilltest.Read(t, "testdata/midnight.json")
	result, err := drill.Run(t.Context(), drill.Options{File: file, Voters: 3, Progress: t.Output()})
	drilltest.MustPass(t, file, result, err)
	for _, step := range []string{"timer:renew", "job:goodwill", "job:notice"} {
		if want := (report.Tally{Name: step, Version: 2, Count: file.Accounts}); !slices.Contains(result.Feed.Steps, want) {
			t.Errorf("the feed has %+v, and not %+v", result.Feed.Steps, want)
		}
	}
}

func TestAThirdVersionMendsAWrongRewrite(t *testing.T) {
	t.Parallel()
	file := drilltest.Read(t, "testdata/way-back.json")
	result, err := drill.Run(t.Context(), drill.Options{File: file, Voters: 3, Progress: t.Output()})
	drilltest.MustPass(t, file, result, err)
}
