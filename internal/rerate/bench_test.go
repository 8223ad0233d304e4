package rerate_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/rerate"
)

// BenchmarkReplay runs the drill's mix of calls on busy and quiet accounts, in both courses. It leaves out reading the archive and writing the files.
func BenchmarkReplay(b *testing.B) {
	const accounts, calls, perBatch = 1 << 20, 4 << 20, 128
	l, r, right := newLedger(b, lanterna(b, 1)), rand.New(rand.NewPCG(1, 2)), lanterna(b, 2)
	var commands [][]byte
	add := func(args model.Args) {
		c := command.Command{Body: l.encode(args.Method(), args), Deadline: l.now + int64(2*time.Minute)}
		binary.BigEndian.PutUint64(c.ID[:], r.Uint64())
		commands = append(commands, c.Append(nil))
	}
	for first := uint64(0); first < accounts; first += 32 {
		add(&model.ProvisionArgs{First: first, Count: 32, Seed: 1, LowPPM: 50_000})
	}
	key := func() string {
		return fmt.Sprint([...]int{r.IntN(accounts), int(math.Pow(accounts, r.Float64()))}[r.IntN(2)] % accounts)
	}
	for range calls {
		switch n, id := r.IntN(100), r.IntN(3); {
		case n < 76:
			add(&model.UsageArgs{Account: key(), ID: uint64(id), Service: [...]string{"voice", "sms", "data"}[id], Used: 2, Want: min(r.Int64N(10), 1) * 5})
		case n < 96:
			add(&model.ChargeArgs{Account: key(), Service: "sms", Units: 1})
		case n < 99:
			add(&model.TopupArgs{Account: key(), Amount: 5e6})
		default:
			add(&model.TransferArgs{Account: key(), To: key(), Amount: 1000})
		}
	}
	var log []machine.Batch
	for some := range slices.Chunk(commands, perBatch) {
		log = append(log, machine.Batch{Time: l.now + int64(len(log))*2e6, Commands: some})
	}
	for _, by := range []string{"", "service"} {
		b.Run("by="+by, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				m := must(machine.New(l.genesis, machine.Options{Loader: loader, Workers: runtime.GOMAXPROCS(0)}))
				apply := func(batches []machine.Batch) {
					for some := range slices.Chunk(batches, 24) {
						must(0, m.ApplyAll(some))
						m.Settle(m.Index())
					}
				}
				apply(log[:accounts/32/perBatch])
				w := rerate.New(rerate.Options{
					Versions: []uint32{1}, Under: func(*lifecycle.Catalog, uint32) (rerate.Rules, error) { return right, nil },
					Loader: loader, Until: node.End, Flows: by != "", By: by,
				})
				m.WatchBlocks(func(a machine.Applied) { w.Hear(a, m.Index()) })
				b.StartTimer()
				apply(log[accounts/32/perBatch:])
				must(w.Finish(m, m.Index()))
				w.Close()
				m.Close()
			}
			b.ReportMetric(float64(calls*b.N)/b.Elapsed().Seconds(), "calls/s")
		})
	}
}
