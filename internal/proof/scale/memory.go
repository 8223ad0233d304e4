package main

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"example.com/rulebook/internal/machine/crew"
)

func init() { modes["memory"] = memory }

// memory measures the host: random writes, a cache line's trip between cores, and how late a crew's workers come.
func memory() {
	b := must(unix.Mmap(-1, 0, 2<<30, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	unix.Madvise(b, unix.MADV_HUGEPAGE)
	for i, n := range []int{16, 1, 4, 8, 16} {
		var all sync.WaitGroup
		began := time.Now()
		for w := range n {
			all.Go(func() {
				x := uint64(w + 1)
				for range 5_000_000 {
					x = x*6364136223846793005 + 1442695040888963407
					b[x>>33]++
				}
			})
		}
		if all.Wait(); i > 0 {
			fmt.Printf("%d cores: %.0f million random lines written a second\n", n, 5*float64(n)/time.Since(began).Seconds())
		}
	}
	for _, n := range []int{8, 16} {
		c, late := crew.New(n), make([]time.Duration, n)
		var middle, last []time.Duration
		for range 100 {
			for t := elapsed(); elapsed()-t < time.Millisecond; {
			}
			var came atomic.Int32
			began := elapsed()
			c.Start(n, func(w int) bool {
				late[w] = elapsed() - began
				for came.Add(1); int(came.Load()) < n-1; {
				}
				return false
			})
			for int(came.Load()) < n-1 {
			}
			c.Stop()
			slices.Sort(late)
			middle, last = append(middle, late[n/2]), append(last, late[n-1])
		}
		fmt.Printf("waking %d: the middle one %s; the last %s\n", n, quantiles(middle), quantiles(last))
	}
	fmt.Print("ns for a line to pass from core 0 to core 1, 2, ...:")
	for other := 1; other < 20; other++ {
		var ball atomic.Int32
		var all sync.WaitGroup
		began := time.Now()
		for side, core := range []int{0, other} {
			all.Go(func() {
				runtime.LockOSThread()
				var set unix.CPUSet
				set.Set(core)
				check(unix.SchedSetaffinity(0, &set))
				for i := int32(side); i < 200_000; i += 2 {
					for ball.Load() != i {
					}
					ball.Store(i + 1)
				}
			})
		}
		all.Wait()
		fmt.Print(" ", int(time.Since(began))/200_000)
	}
	fmt.Println()
}
