package drill

import (
	"context"
	"math"
	"sync"
	"time"

	"example.com/rulebook/internal/proof/drill/figures"
	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/drill/watch"
	"example.com/rulebook/internal/proof/rig/clock"
)

// A reading is what a replica had used by some time. It is zero if the replica did not say.
type reading struct {
	at      time.Time
	cpu     time.Duration
	metrics watch.Metrics // only of a voter
}

// takeReadings reads the replicas when the load starts, and at the end of each window.
func (d *drill) takeReadings(ctx context.Context) {
	meters := watch.NewMeters(d.direct)
	defer meters.Close()
	length := d.File.Duration.Duration()
	for at := time.Duration(0); at < length+figures.Window; at += figures.Window {
		if clock.Wait(ctx, time.Until(d.start.Add(min(at, length)))) != nil {
			return
		}
		d.readings = append(d.readings, d.read(ctx, meters))
	}
}

// read asks the kernel about the drill's own replicas, which it knows even while they are stopped. The rest comes from the voters' metrics.
func (d *drill) read(ctx context.Context, meters *watch.Meters) []reading {
	readings := make([]reading, len(d.replicas()))
	if d.cluster != nil {
		for i, r := range d.cluster.Replicas {
			readings[i] = reading{at: time.Now(), cpu: r.Usage().CPU}
		}
	}
	var all sync.WaitGroup
	for i := range d.direct.Replicas {
		all.Go(func() {
			metrics, err := meters.Read(ctx, i)
			if err != nil {
				return
			}
			if readings[i].metrics = metrics; d.cluster == nil {
				readings[i].at, readings[i].cpu = time.Now(), metrics.CPU
			}
		})
	}
	all.Wait()
	return readings
}

// coresOver returns the mean cores of the busiest replica, and of all together, over some successive readings.
// It leaves out any window at one end of which a replica was away, or in which its count began again.
func coresOver(readings [][]reading) (busiest, all float64) {
	if len(readings) == 0 {
		return 0, 0
	}
	for replica := range readings[0] {
		var used, elapsed time.Duration
		for i, after := range readings[1:] {
			from, to := readings[i][replica], after[replica]
			if !from.at.IsZero() && !to.at.IsZero() && to.cpu >= from.cpu {
				used, elapsed = used+to.cpu-from.cpu, elapsed+to.at.Sub(from.at)
			}
		}
		own := float64(used) / float64(max(elapsed, 1))
		busiest, all = max(busiest, own), all+own
	}
	return hundredths(busiest), hundredths(all)
}

func hundredths(x float64) float64 { return math.Round(100*x) / 100 }

// addCores gives the result, and each of its windows, the replicas' cores.
func addCores(r *report.Result, readings [][]reading) {
	r.ReplicaCores, r.AllReplicaCores = coresOver(readings)
	for i := range min(len(r.Windows), len(readings)-1) {
		r.Windows[i].ReplicaCores, r.Windows[i].AllReplicaCores = coresOver(readings[i : i+2])
	}
}
