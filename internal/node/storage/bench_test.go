package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/internal/replica/consensus"
)

const benchState = 1 << 30

// records are short numbers between repeated names: hard work to compress.
var records = sync.OnceValue(func() (data []byte) {
	for r := rand.New(rand.NewPCG(1, 1)); len(data) < 4*blockSize; {
		data = append(data, []string{"voice", "sms", "data-week", "4477009"}[r.IntN(4)]...)
		data = binary.AppendUvarint(data, r.Uint64()>>(20+r.IntN(44)))
	}
	return data[:4*blockSize]
})

var largeState = writerTo(func(w io.Writer) (n int64, err error) {
	for ; n < benchState && err == nil; n += int64(len(records())) {
		_, err = w.Write(records())
	}
	return n, err
})

func openReal(b *testing.B, dir string) *Disk {
	d, err := Open(vfs.Default, dir, testID, nil)
	check(b, err)
	b.Cleanup(func() { d.Close() })
	return d
}

// BenchmarkSave saves at most a batch a millisecond, and keeps the last 256 MB.
// Run it with -benchtime 10000x.
func BenchmarkSave(b *testing.B) {
	for _, size := range []int{4 << 10, 40 << 10} {
		for _, snapshots := range []bool{false, true} {
			b.Run(fmt.Sprintf("size=%d/snapshots=%v", size, snapshots), func(b *testing.B) {
				d := openReal(b, b.TempDir())
				go func() {
					for err := error(nil); snapshots && err == nil; {
						_, err = d.WriteSnapshot(b.Context(), consensus.SnapshotMeta{}, largeState)
					}
				}()
				timeSaves(b, d, size)
			})
		}
	}
}

func timeSaves(b *testing.B, d *Disk, size int) {
	e, kept := entry(1, 0, size), uint64(256<<20/size)
	var waits []time.Duration
	for tick := time.Tick(time.Millisecond); b.Loop(); <-tick {
		*e.Index++
		w := consensus.Write{Entries: []*raftpb.Entry{e}}
		if *e.Index > kept && *e.Index%1000 == 0 {
			w.Trim = &consensus.Position{Term: 1, Index: *e.Index - kept}
		}
		start := time.Now()
		check(b, d.Save([]consensus.Write{w}))
		waits = append(waits, time.Since(start))
	}
	slices.Sort(waits)
	for name, share := range map[string]float64{"p50": 0.5, "p99": 0.99, "max": 1} {
		b.ReportMetric(waits[int(share*float64(len(waits)-1))].Seconds()*1000, name+"-ms")
	}
	metrics := d.log.db.Metrics()
	b.ReportMetric(float64(metrics.DiskSpaceUsage())/1e6, "disk-MB")
	b.ReportMetric(float64(metrics.MemTable.Size+metrics.MemTable.ZombieSize)/1e6, "memory-MB")
}

func BenchmarkGigabyteLog(b *testing.B) {
	const size, batches = 40 << 10, 25_000
	dir := b.TempDir()
	d := openReal(b, dir)
	for first := uint64(1); first < batches; first += 25 {
		var w consensus.Write
		for i := range uint64(25) {
			w.Entries = append(w.Entries, entry(1, first+i, size))
		}
		check(b, d.Save([]consensus.Write{w}))
	}
	b.Run("read", func(b *testing.B) {
		b.SetBytes(size * batches)
		for b.Loop() {
			for next := uint64(1); next <= batches; {
				entries, err := d.Entries(next, batches+1, 1<<20)
				check(b, err)
				next += uint64(len(entries))
			}
		}
	})
	check(b, d.Close())
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			check(b, openReal(b, dir).Close())
		}
	})
}

func BenchmarkSnapshot(b *testing.B) {
	d := openReal(b, b.TempDir())
	s, err := d.WriteSnapshot(b.Context(), consensus.SnapshotMeta{}, largeState)
	check(b, err)
	b.Run("write", func(b *testing.B) {
		b.SetBytes(benchState)
		for b.Loop() {
			_, err := d.WriteSnapshot(b.Context(), s.Meta, largeState)
			check(b, err)
		}
	})
	b.Logf("%d bytes of state in a file of %d", benchState, s.Size)
	b.Run("read", func(b *testing.B) {
		b.SetBytes(benchState)
		for b.Loop() {
			r, err := d.ReadSnapshot(s)
			check(b, err)
			_, err = io.Copy(io.Discard, r)
			check(b, errors.Join(err, r.Close()))
		}
	})
	b.Run("transfer", func(b *testing.B) {
		b.SetBytes(s.Size)
		to := openReal(b, b.TempDir())
		for b.Loop() {
			near, far := net.Pipe()
			go d.ServeSnapshot(far)
			_, err := to.FetchSnapshot(b.Context(), near)
			check(b, err)
		}
	})
}
