//go:build drills

package drill

import (
	"encoding/json"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/internal/proof/drill/drilltest"
	"example.com/rulebook/internal/proof/drill/figures"
	"example.com/rulebook/internal/proof/drill/floor"
	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/proof/rig"
	"example.com/rulebook/internal/replica/order"
)

func TestMain(m *testing.M) {
	rig.RunSidecar()
	os.Exit(m.Run())
}

func TestSmoke(t *testing.T) {
	file := drilltest.Read(t, "../../../workloads/smoke.json")
	result, err := Run(t.Context(), Options{File: file, Progress: t.Output()})
	if drilltest.MustPass(t, file, result, err); result.Refused > 0 {
		t.Errorf("%d commands met a refusal", result.Refused)
	}
	mustHaveFloors(t, result)
	mustHaveStages(t, result)
	text, err := json.Marshal(result)
	var fields map[string]any
	if err != nil || json.Unmarshal(text, &fields) != nil {
		t.Fatal(err)
	}
	for _, name := range []string{
		"violations", "commands", "checked", "unanswered", "refused", "elections", "p50_ms", "p99_ms", "max_ms",
		"worst_window_p99_ms", "longest_gap_ms", "windows", "upgrades", "faults", "replica_peak_rss_bytes", "replica_cores",
	} {
		if fields[name] == nil {
			t.Errorf("the result has no %s, which scripts rely on", name)
		}
	}
}

// mustHaveFloors requires that every window has its cores, and a floor of at least site C's round trip to the leader's site.
func mustHaveFloors(t *testing.T, result *report.Result) {
	t.Helper()
	for _, w := range result.Windows {
		floor := time.Duration(w.FloorP99)
		if floor < rig.RoundTrip("A", "C") || floor == figures.Forever || w.ReplicaCores == 0 || len(w.Leaders) == 0 {
			t.Errorf("a window is %+v", w)
		}
	}
}

// mustHaveStages requires every stage to take some time. No majority is nearer than site B, and the voters must have counted that wait.
func mustHaveStages(t *testing.T, result *report.Result) {
	t.Helper()
	var sum time.Duration
	stages := result.Windows[1].Stages
	for _, s := range stages {
		if sum += time.Duration(s.Mean); s.Mean <= 0 {
			t.Errorf("a stage is %+v", s)
		}
	}
	if len(stages) != int(order.Stages) || sum < rig.RoundTrip("A", "B") || sum > time.Duration(result.Max) {
		t.Errorf("the stages are %+v", stages)
	}
}

// startElsewhere starts a cluster that the drill will take to be on other machines, and a listener for its checker.
func startElsewhere(t *testing.T, file *workload.File, faults bool) (*rig.Workshop, *rig.Cluster, net.Listener) {
	shop, err := rig.Open("")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := shop.Close(); err != nil {
			t.Error(err)
		}
	})
	if _, err := buildModules(t.Context(), shop, file); err != nil {
		t.Fatal(err)
	}
	if err := shop.BuildBinary(t.Context(), faults); err != nil {
		t.Fatal(err)
	}
	cluster, err := shop.Start(t.Context(), rig.Options{OnCrash: func(name string, err error) { t.Errorf("%s: %v", name, err) }})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Stop)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return shop, cluster, listener
}

// Sessions go on through a price change and two rewrites, while gateways and then a whole site are lost.
func TestFailoverThroughDiameter(t *testing.T) { failOverThrough(t, Diameter) }

func TestFailoverThroughNchf(t *testing.T) { failOverThrough(t, Nchf) }

func failOverThrough(t *testing.T, protocol string) {
	file := drilltest.Read(t, "testdata/gateways.json")
	result, err := Run(t.Context(), Options{File: file, Via: Via{Protocol: protocol}, Progress: t.Output()})
	if drilltest.MustPass(t, file, result, err); result.Declined > result.Commands/4 {
		t.Errorf("%d of %d commands were declined, so sessions are being lost", result.Declined, result.Commands)
	}
}

func TestSharesOfTheLoadStreamToAChecker(t *testing.T) {
	file := drilltest.Read(t, "../../../workloads/smoke.json")
	file.Accounts, file.Duration, file.ResendShare = file.Accounts/5, 6, 0.02
	file.Events = []workload.Event{{At: 1, Upgrade: "v3"}, {At: 1, Upgrade: "v4"}, {At: 1, Upgrade: "v5"}} // they wait their turn
	shop, cluster, listener := startElsewhere(t, file, false)

	sites := []string{"A", "B", "C", "A"}
	group, ctx := errgroup.WithContext(t.Context())
	stations, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range cluster.Replicas {
		group.Go(func() error { return floor.Station{Drill: stations.Addr().String(), Voter: r.Name}.Run(ctx) })
	}
	for number, site := range sites {
		group.Go(func() error { return floor.Station{Drill: stations.Addr().String(), Site: site}.Run(ctx) })
		caller := cluster.Callers[site]
		share := Share{File: file, Caller: configOf(caller, caller.File, site), Checker: listener.Addr().String(), Number: number, Of: len(sites)}
		group.Go(func() error { return share.Run(ctx) })
	}
	var result *report.Result
	group.Go(func() (err error) {
		result, err = Checker{
			Options:  Options{File: file, Progress: t.Output(), SameHost: true, Feed: true},
			Operator: configOf(cluster.Operator, cluster.Operator.File, "A"),
			Listener: listener, Floor: stations, Shares: len(sites), Drift: time.Millisecond, Modules: shop.Dir,
		}.Run(ctx)
		return err
	})
	err = group.Wait()
	if drilltest.MustPass(t, file, result, err); result.Feed.Matched == 0 {
		t.Error("the feed was not checked")
	}
	if f := result.Floor; f == nil || f.Windows != len(result.Windows) || time.Duration(f.Worst) == figures.Forever {
		t.Errorf("the floor is %+v", f)
	}
	if result.Windows[0].ReplicaCores == 0 {
		t.Error("the replicas' cores were not read")
	}
}

func TestObservers(t *testing.T) {
	const observers = 9
	file := drilltest.Read(t, "testdata/observers.json")
	result, err := Run(t.Context(), Options{File: file, Progress: t.Output(), Observers: observers})
	if drilltest.MustPass(t, file, result, err); result.Observers.Agreed != observers {
		t.Errorf("only %d observers agree with the voters", result.Observers.Agreed)
	}
}
