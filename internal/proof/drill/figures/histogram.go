package figures

import (
	"math"
	"math/bits"
	"time"
)

// Forever is the wait of a command that was never answered.
const Forever = time.Duration(math.MaxInt64)

// Each doubling of a wait, in microseconds, has 2^precision buckets.
const precision = 8

// Histogram counts waits. Its quantiles are never too low, and at most 0.4% too high.
type Histogram struct {
	buckets []uint32
	count   int // with those that wait forever, which have no bucket
	longest time.Duration
}

// Add counts one wait.
func (h *Histogram) Add(wait time.Duration) {
	h.count++
	h.longest = max(h.longest, wait)
	if wait == Forever {
		return
	}
	micros := uint64(max(wait, 0) / time.Microsecond)
	shift := max(bits.Len64(micros)-precision-1, 0)
	bucket := shift<<precision + int(micros>>shift)
	h.grow(bucket + 1)
	h.buckets[bucket]++
}

func (h *Histogram) grow(size int) {
	if size > len(h.buckets) {
		h.buckets = append(h.buckets, make([]uint32, size-len(h.buckets))...)
	}
}

// Merge adds other's waits to h's.
func (h *Histogram) Merge(other *Histogram) {
	h.count += other.count
	h.longest = max(h.longest, other.longest)
	h.grow(len(other.buckets))
	for bucket, n := range other.buckets {
		h.buckets[bucket] += n
	}
}

// Count returns the number of waits.
func (h *Histogram) Count() int { return h.count }

// Max returns the longest wait, exactly.
func (h *Histogram) Max() time.Duration { return h.longest }

// Percentile returns the wait that p percent of waits do not exceed, or 0 if there are none.
func (h *Histogram) Percentile(p int) time.Duration {
	rank := (h.count*p + 99) / 100
	for bucket, n := range h.buckets {
		if rank -= int(n); rank <= 0 {
			shift := max(bucket>>precision-1, 0)
			top := time.Duration(bucket-shift<<precision+1) << shift * time.Microsecond
			return min(top, h.longest)
		}
	}
	return h.longest
}
