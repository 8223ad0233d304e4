package crew

import (
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The variants of the trial.
const (
	Futex = 1 << iota // workers sleep in the kernel, and one system call wakes them all
	Early             // they are woken before the block is filled
	Stay              // they stay awake until the turn ends
	All               // all that draft also commit
	Pin               // each keeps to one core
)

var (
	mode  atomic.Int32
	began atomic.Int64
	phase atomic.Int32
	epoch = time.Now()
	sums  [32]struct {
		turns   int64
		marks   [10]int64
		workers [32]struct {
			came, at, took [3]atomic.Int64
			sleeps, beside atomic.Int64
			_              [64]byte
		}
	}
	laneCore atomic.Int32
	cores    []int
	allowed  unix.CPUSet
)

func init() {
	unix.SchedGetaffinity(0, &allowed)
	for i := range 256 {
		if allowed.IsSet(i) {
			cores = append(cores, i)
		}
	}
}

func now() int64        { return int64(time.Since(epoch)) }
func On(bit int32) bool { return mode.Load()&bit != 0 }
func core() (n int32) {
	syscall.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&n)), 0, 0)
	return n
}

var last *Crew

func SetMode(m int) {
	mode.Store(int32(m))
	last.rings.Add(1)
	last.wake(^uint32(0))
	for _, b := range last.bells {
		select {
		case b <- struct{}{}:
		default:
		}
	}
}
func Begin()      { began.Store(now()); sums[mode.Load()].turns++; laneCore.Store(core()) }
func Phase(p int) { phase.Store(int32(p)) }
func Mark(i int)  { sums[mode.Load()].marks[i] += now() - began.Load() }
func Reset()      { clear(sums[:]) }

func Report(m int, workers bool) string {
	s := &sums[m]
	var b strings.Builder
	for _, t := range s.marks[:8] {
		fmt.Fprintf(&b, " %d", t/max(s.turns, 1)/1000)
	}
	var sleeps, beside int64
	for w := range s.workers {
		sleeps += s.workers[w].sleeps.Load()
		beside += s.workers[w].beside.Load()
	}
	fmt.Fprintf(&b, " sl %.1f be %.2f", float64(sleeps)/float64(s.turns), float64(beside)/float64(s.turns))
	for p := 1; p < 3 && workers; p++ {
		b.WriteString("\n  ")
		for w := 1; w < last.Size(); w++ {
			x := &s.workers[w]
			if n := x.came[p].Load(); n > 0 {
				fmt.Fprintf(&b, " %d%%@%d+%d", 100*n/s.turns, x.at[p].Load()/n/1000, x.took[p].Load()/n/1000)
			}
		}
	}
	return b.String()
}

func joined(worker int) func() {
	x, p, t := &sums[mode.Load()].workers[worker], phase.Load(), now()
	x.came[p].Add(1)
	x.at[p].Add(t - began.Load())
	if p == 1 && core() == laneCore.Load() {
		x.beside.Add(1)
	}
	return func() { x.took[p].Add(now() - t) }
}

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:nosplit
//go:norace
func futexWait(word *atomic.Uint32, was, bit uint32) {
	entersyscallblock()
	syscall.RawSyscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(word)), 128|9, uintptr(was), 0, 0, uintptr(bit))
	exitsyscall()
}

func (c *Crew) wake(bits uint32) {
	if bits &= c.asleep.And(^bits); bits != 0 {
		syscall.RawSyscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&c.rings)), 128|10, 64, 0, 0, uintptr(bits))
	}
}

func (c *Crew) sleep(worker int, heard uint32, pinned *bool) bool {
	if pin := On(Pin); pin != *pinned {
		if *pinned = pin; pin {
			runtime.LockOSThread()
			var one unix.CPUSet
			one.Set(cores[worker%len(cores)])
			unix.SchedSetaffinity(0, &one)
		} else {
			unix.SchedSetaffinity(0, &allowed)
			runtime.UnlockOSThread()
		}
	}
	if len(c.bells[worker-1]) == 0 {
		sums[mode.Load()].workers[worker].sleeps.Add(1)
	}
	if !On(Futex) || len(c.bells[worker-1]) > 0 {
		_, open := <-c.bells[worker-1]
		return open
	}
	c.asleep.Or(1 << worker)
	futexWait(&c.rings, heard, 1<<worker)
	c.asleep.And(^uint32(1 << worker))
	return true
}

// Rouse wakes the workers that a job is about to need.
func (c *Crew) Rouse(workers int) {
	c.Expect(workers)
	c.ring(0, max(workers, 1)-1)
}
