package traffic

import (
	"slices"
	"time"
)

// Waits counts answered calls, in a bucket for each bound and one beyond the last.
type Waits [51 + 1]uint64

// LongestBound is the most that Percentile can return.
const LongestBound = 10 * time.Second

// bounds run from 0.1 ms to 10 s, ten to each power of ten.
var bounds = func() (list []time.Duration) {
	for unit := time.Microsecond; unit < 100*time.Millisecond; unit *= 10 {
		for _, n := range []time.Duration{100, 125, 150, 200, 250, 300, 400, 500, 600, 800} {
			list = append(list, n*unit)
		}
	}
	return append(list, LongestBound)
}()

func bucketOf(wait time.Duration) int {
	bucket, _ := slices.BinarySearch(bounds, wait)
	return bucket
}

// Add counts one.
func (w *Waits) Add(wait time.Duration) { w[bucketOf(wait)]++ }

// Calls returns how many are counted.
func (w *Waits) Calls() (sum uint64) {
	for _, n := range w {
		sum += n
	}
	return sum
}

// Percentile returns the wait that p percent of the calls did not exceed, as if
// each bucket's were evenly spread. It is 0 if there are none.
func (w *Waits) Percentile(p float64) time.Duration {
	rank, low := float64(w.Calls())*p/100, time.Duration(0)
	if rank == 0 {
		return 0
	}
	for i, high := range bounds {
		n := float64(w[i])
		if rank <= n {
			return low + time.Duration(float64(high-low)*rank/n)
		}
		rank, low = rank-n, high
	}
	return low
}
