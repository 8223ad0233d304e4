//go:build tools

package clients_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// BenchmarkClients times each client against one replica, over TLS. A small call is a payment, and a large one
// sends and receives a thousand structs, which take 30 kB as JSON.
func BenchmarkClients(b *testing.B) {
	cluster := startCluster(b, "a")
	for _, c := range toolchains {
		d := startDriver(b, c.name)
		d.connect(cluster.folder("shop"), "-", time.Minute)
		d.expect("done", "bench", 0, 32, 20_000) // so that its code is compiled
		d.expect("done", "bench", 1000, 32, 300)
		for _, lines := range []int{0, 1000} {
			for _, workers := range []int{1, 32} {
				b.Run(fmt.Sprintf("%s/lines=%d/workers=%d", c.name, lines, workers), func(b *testing.B) {
					before := d.processorTime()
					d.expect("done", "bench", lines, workers, b.N)
					b.ReportMetric(float64((d.processorTime()-before).Microseconds())/float64(b.N), "client-µs/op")
				})
			}
		}
	}
}

func (d *driver) processorTime() time.Duration {
	process, err := procfs.NewProc(d.pid)
	check(d.t, err)
	stat, err := process.Stat()
	check(d.t, err)
	return time.Duration(stat.CPUTime() * float64(time.Second))
}
