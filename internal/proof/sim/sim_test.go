package sim

import (
	"flag"
	"io"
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
	most  = flag.Uint64("failures", 10, "stop after this many seeds have failed")
	logs  = flag.Bool("logs", false, "print the replicas' logs and the faults; use with -seeds 1")
)

var buildRules = sync.OnceValues(func() (*Rules, error) { return BuildRules("testdata") })

func rules(t testing.TB) *Rules {
	t.Helper()
	r, err := buildRules()
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestSeeds(t *testing.T) { search(t, Run) }

func search(t *testing.T, run func(*Rules, uint64, io.Writer) (Stats, error)) {
	searchAtMost(t, *seeds, run)
}

func searchAtMost(t *testing.T, count uint64, run func(*Rules, uint64, io.Writer) (Stats, error)) {
	r := rules(t)
	if testing.Short() {
		count = min(count, 16)
	}
	var next, failures atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	total := Stats{}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < count && failures.Load() < *most; i = next.Add(1) - 1 {
				stats, err := run(r, *first+i, tracer())
				if err != nil {
					failures.Add(1)
					t.Errorf("seed %d: %v\nreplay: go test -tags long ./internal/proof/sim -run %s -seeds 1 -logs -first %d", *first+i, err, t.Name(), *first+i)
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

func tracer() io.Writer {
	if *logs {
		return os.Stdout
	}
	return nil
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		a, _ := Run(rules(t), seed, nil)
		b, _ := Run(rules(t), seed, nil)
		if !maps.Equal(a, b) {
			t.Errorf("seed %d: %v, and then %v", seed, a, b)
		}
	}
}
