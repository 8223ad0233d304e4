package drill

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"example.com/rulebook/internal/proof/drill/history"
	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/rig/clock"
)

// record takes a block of the load's history.
func (d *drill) record(b history.Block) error { return errors.Join(d.history.Append(b), d.live.Add(b)) }

// observe shows progress and follows what the replicas use, once a second until ctx ends.
func (d *drill) observe(ctx context.Context) {
	clock.Wait(ctx, time.Until(d.start))
	length := d.File.Duration.Duration()
	showEvery := 5
	if length <= time.Minute {
		showEvery = 2
	}
	atStart, measured := d.cpu(), false
	snapshots := map[uint64]bool{}
	d.noteSnapshots(snapshots, false)
	for second := 1; ctx.Err() == nil; second++ {
		clock.Wait(ctx, time.Until(d.start.Add(time.Duration(second)*time.Second)))
		d.noteSnapshots(snapshots, true)
		d.notePeaks()
		if elapsed := time.Since(d.start); !measured && elapsed >= length {
			d.noteCores(atStart, elapsed)
			measured = true
		}
		if second%showEvery == 0 && ctx.Err() == nil {
			d.showProgress(showEvery)
		}
	}
}

func (d *drill) showProgress(seconds int) {
	waits, view := d.live.Take(), d.watch.View()
	all := waits.All()
	line := fmt.Sprintf("%s answers/s, write p99 %v, longest wait %v",
		report.Count(all.Count()/seconds), report.Millis(waits.Writes.Percentile(99)), report.Millis(all.Max()))
	if all.Count() == 0 {
		line = "no answers"
	}
	_, share := math.Modf(view.Migrated())
	loading := d.now() < d.result.Duration+report.Seconds(time.Second)
	switch {
	case loading && share > 0:
		d.eventf("%s, %.0f%% rewritten", line, 100*share)
	case loading:
		d.eventf("%s", line)
	case share > 0:
		d.eventf("%.0f%% rewritten", 100*share)
	}
}

// noteSnapshots marks when a snapshot of each index is first seen.
func (d *drill) noteSnapshots(seen map[uint64]bool, mark bool) {
	for _, s := range d.watch.View()[:len(d.direct.Replicas)] {
		if s.Snapshot != nil && !seen[s.Snapshot.Index] {
			if seen[s.Snapshot.Index] = true; mark {
				d.result.SnapshotsAt = append(d.result.SnapshotsAt, d.now())
			}
		}
	}
}

func (d *drill) notePeaks() {
	if d.cluster == nil {
		return
	}
	for _, r := range d.cluster.Replicas {
		d.result.ReplicaPeakRSS = max(d.result.ReplicaPeakRSS, r.Usage().PeakRSS)
		d.result.ReplicaPeakDisk = max(d.result.ReplicaPeakDisk, r.DiskBytes())
	}
}

// processorTimes are what each part of a drill has used so far, apart from the replicas.
type processorTimes struct {
	load, network, floor time.Duration
	gateways             []time.Duration
}

func (d *drill) cpu() (times processorTimes) {
	if d.cluster == nil {
		return times
	}
	times.load, times.network, times.floor = d.cluster.OwnUsage().CPU, d.cluster.NetworkCPU(), d.cluster.ProbeCPU()
	for _, g := range d.cluster.Gateways {
		times.gateways = append(times.gateways, g.Usage().CPU)
	}
	return times
}

func (d *drill) noteCores(atStart processorTimes, elapsed time.Duration) {
	cores := func(used time.Duration) float64 { return hundredths(used.Seconds() / elapsed.Seconds()) }
	now, r := d.cpu(), &d.result
	network, floor := now.network-atStart.network, now.floor-atStart.floor
	own := now.load - atStart.load + network + floor
	r.DrillCPU, r.DrillCores, r.NetworkCores, r.FloorCores = report.Seconds(own), cores(own), cores(network), cores(floor)
	for i, used := range now.gateways {
		r.GatewayCores = max(r.GatewayCores, cores(used-atStart.gateways[i]))
	}
}
