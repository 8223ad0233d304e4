package machine

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/settings"
)

// composeCrowded returns a history whose records are so many that partitions split and are compacted beneath its
// sweeps. In the midst of those come a failed probation, a repair, a rollback, a pause and a schedule that waits.
func composeCrowded(t *testing.T, g Genesis) []moment {
	a := &author{Rand: rand.New(rand.NewPCG(g.Seed, 5)), t: t, m: start(t, g, Options{}), keys: 1500}
	defer a.m.Close()
	a.history = []moment{{after: observe(a.m)}}
	inTheMidst := func() {
		if a.busy(60); !a.m.Catalog().Sweeping() {
			t.Fatalf("the history did not go as planned:\n%s", describe(a.m.Catalog()))
		}
	}
	a.busy(1500)
	a.upgrade("tenths", false)
	inTheMidst()
	a.activate("fixed", command.Activate{Probation: protocol.Terms{Window: 1000, Allowed: 1}})
	a.until(func(c *lifecycle.Catalog) bool { return c.Active().Why == protocol.ByProbation })
	inTheMidst()
	a.upgrade("fixed", true)
	inTheMidst()
	a.apply(command.Command{Body: command.Rollback{Replaces: 5}})
	inTheMidst()
	a.apply(command.Command{Body: command.Pause{}})
	a.busy(100)
	a.activate("hundredths", command.Activate{At: a.now + 1})
	a.apply(command.Command{Body: command.Resume{}})
	a.sweepToTheEnd()
	a.until(func(c *lifecycle.Catalog) bool { return !c.Schedule.Pending() })
	a.sweepToTheEnd()
	if c := a.m.Catalog(); len(c.Versions) != 7 || c.Migration != nil {
		t.Fatalf("the history did not go as planned:\n%s", describe(c))
	}
	return a.history
}

// Workers that convert ahead, and snapshots on goroutines of their own, work beside a machine that strays, rewinds and restarts.
func TestConvertingAheadChangesNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(seeds()) {
		g := Genesis{Seed: seed, Voters: 1, Module: variant(t, "whole"), Limits: settings.Limits{DigestEvery: 50, RecordBytes: 450}}
		history, r := composeCrowded(t, g), rand.New(rand.NewPCG(seed, 6))
		options := Options{Loader: new(loader), Workers: 6, Grain: 1, PartitionBits: int(seed % 3 * 4)}
		m := start(t, g, options)
		boundaries := []uint64{0} // from the last one settled
		var written chan []byte
		for m.Index() < uint64(len(history)-1) {
			switch r.IntN(10) {
			case 0:
				stray(t, m, history, r)
			case 1:
				boundaries = boundaries[:max(len(boundaries)-r.IntN(4), 1)]
				m.Rewind(boundaries[len(boundaries)-1])
			case 2:
				boundaries = boundaries[r.IntN(len(boundaries)):]
				m.Settle(boundaries[0])
			case 3:
				if written == nil {
					written = writeAside(t, m.Snapshot())
					continue
				}
				restored := restore(t, <-written, options)
				if written = nil; r.IntN(3) == 0 {
					m, restored, boundaries = restored, m, []uint64{restored.Index()}
				}
				expect(t, restored, history)
				restored.Close()
			default:
				replayBatches(t, m, history, 1+r.IntN(100))
				boundaries = append(boundaries, m.Index())
			}
			expect(t, m, history)
		}
		if m.Close(); written != nil {
			<-written
		}
	}
}

func writeAside(t *testing.T, s *Snapshot) chan []byte {
	written := make(chan []byte, 1)
	go func() {
		defer s.Close()
		var b bytes.Buffer
		if _, err := s.WriteTo(&b); err != nil {
			t.Error(err)
		}
		written <- b.Bytes()
	}()
	return written
}
