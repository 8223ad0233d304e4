package sim

import (
	"flag"
	"maps"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	seeds = flag.Uint64("seeds", 300, "how many seeds to simulate")
	first = flag.Uint64("first", 1, "the first seed")
	trace = flag.Bool("trace", false, "print the replicas' logs and the faults; use with -seeds 1")
)

var buildRules = sync.OnceValues(func() (*Rules, error) { return BuildRules("testdata") })

func rules(t *testing.T) *Rules {
	t.Helper()
	r, err := buildRules()
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestSeeds(t *testing.T) {
	const mostFailures = 10
	r, count := rules(t), *seeds
	if testing.Short() {
		count = min(count, 16)
	}
	var next, failures atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	total := Stats{}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < count && failures.Load() < mostFailures; i = next.Add(1) - 1 {
				stats, err := runSeed(r, *first+i)
				if err != nil {
					failures.Add(1)
					t.Errorf("seed %d: %v\nreplay: go test ./internal/sim -run Seeds -seeds 1 -trace -first %d", *first+i, err, *first+i)
				}
				mu.Lock()
				for what, n := range stats {
					total[what] += n
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	t.Log(total)
}

func runSeed(r *Rules, seed uint64) (Stats, error) {
	if *trace {
		return Run(r, seed, os.Stdout)
	}
	return Run(r, seed, nil)
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(4) {
		a, _ := Run(rules(t), seed, nil)
		b, _ := Run(rules(t), seed, nil)
		if !maps.Equal(a, b) {
			t.Errorf("seed %d: %v, and then %v", seed, a, b)
		}
	}
}
