package drill

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"time"

	"example.com/rulebook/internal/proof/drill/figures"
	"example.com/rulebook/internal/proof/drill/floor"
	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/drill/watch"
	"example.com/rulebook/internal/proof/rig"
)

const floorJob = "floor"

func init() { rig.AddSidecar(floorJob, runOwnStation) }

func runOwnStation() error {
	var station floor.Station
	if err := json.NewDecoder(os.Stdin).Decode(&station); err != nil {
		return err
	}
	runtime.GOMAXPROCS(1) // more threads would only wake each other
	return station.Run(context.Background())
}

// ownFloor starts a station beside each voter, and one for each site's load.
func (d *drill) ownFloor(ctx context.Context) (*floor.Floor, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	stations := map[floor.Station]*rig.Replica{}
	for i, voter := range d.direct.Replicas {
		stations[floor.Station{Voter: voter.Name}], stations[floor.Station{Site: voter.Site}] = d.cluster.Replicas[i], nil
	}
	for station, beside := range stations {
		station.Drill = listener.Addr().String()
		input, _ := json.Marshal(station) // which has only strings and a number
		onFailure := func(err error) { d.abort(fmt.Errorf("a station of the floor failed, so the run is void: %w", err)) }
		if err := d.cluster.StartProbe(ctx, floorJob, beside, bytes.NewReader(input), onFailure); err != nil {
			return nil, err
		}
	}
	return floor.Gather(ctx, listener, floor.Options{Voters: d.direct.Replicas, Callers: len(d.cluster.Callers), Link: d.cluster.ProbeLink})
}

// A reign begins when a voter is first seen to lead.
type reign struct {
	from   report.Seconds
	leader string
}

// followLeader notes who leads, and sends the floor's probes the same way, until ctx ends.
func (d *drill) followLeader(ctx context.Context) {
	for current := -1; ; {
		view, err := d.watch.Await(ctx, func(v watch.View) bool {
			leader, ok := v.Leader(time.Time{})
			return ok && leader != current
		})
		if err != nil {
			return
		}
		current, _ = view.Leader(time.Time{})
		d.reigns = append(d.reigns, reign{d.now(), view[current].Name})
		if d.floor != nil {
			d.floor.Lead(current)
		}
	}
}

// leadersBetween names those that led at some time between two others, in order.
func leadersBetween(reigns []reign, from, to report.Seconds) (names []string) {
	for i, r := range reigns {
		endedBefore := i+1 < len(reigns) && reigns[i+1].from <= from
		if r.from < to && !endedBefore {
			names = append(names, r.leader)
		}
	}
	return names
}

// measureFloor probes for the length of the load. A floor that fails voids no check.
func (d *drill) measureFloor(ctx context.Context) {
	if d.floor == nil {
		return
	}
	var err error
	if d.floorWaits, err = d.floor.Measure(ctx, d.start, d.File.Duration.Duration()); err != nil {
		d.notef("the floor is unknown: %v", err)
	}
}

// addFloor gives each of some windows its floor and its leaders.
func (d *drill) addFloor(windows []report.Window, length time.Duration) {
	for i := range windows {
		w := &windows[i]
		from, to := time.Duration(w.At), time.Duration(w.At)+length
		var waits figures.Histogram
		for s := int(from / time.Second); s < min(int(to/time.Second), len(d.floorWaits)); s++ {
			waits.Merge(&d.floorWaits[s])
		}
		w.FloorP99, w.Leaders = report.Millis(waits.Percentile(99)), leadersBetween(d.reigns, w.At, report.Seconds(to))
	}
}

// sumUpFloor returns nil if no window has a floor. It leaves out those in which
// the operator of other machines was harming them, since that strikes the stations too.
func sumUpFloor(windows []report.Window, declared []report.Fault) *report.Floor {
	windows = slices.DeleteFunc(slices.Clone(windows), func(w report.Window) bool {
		overlaps := func(f report.Fault) bool { return f.At < w.At+report.Seconds(figures.Window) && f.CaughtUp > w.At }
		return w.FloorP99 == 0 || slices.ContainsFunc(declared, overlaps)
	})
	if len(windows) == 0 {
		return nil
	}
	sum := &report.Floor{Windows: len(windows)}
	var floors []report.Millis
	for _, w := range windows {
		floors = append(floors, w.FloorP99)
		if w.FloorP99 > report.HighFloor {
			sum.High++
		}
		sum.MostOver = max(sum.MostOver, w.OverFloor())
	}
	slices.Sort(floors)
	sum.Median, sum.Worst, sum.ProvesNothing = floors[len(floors)/2], slices.Max(floors), sum.High > sum.Windows/2
	return sum
}
