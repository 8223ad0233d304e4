// Package trial holds switches that a drill changes every second, in all of its processes at once. TRIAL lists the settings.
package trial

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var knobs = func() *[256]atomic.Int32 {
	if os.Getenv("TRIAL") == "" {
		return new([256]atomic.Int32)
	}
	f, _ := os.OpenFile("/dev/shm/trial", os.O_RDWR|os.O_CREATE, 0o600)
	f.Truncate(4096)
	b, _ := syscall.Mmap(int(f.Fd()), 0, 4096, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	return (*[256]atomic.Int32)(unsafe.Pointer(&b[0]))
}()

// Get returns a switch.
func Get(k byte) int { return int(knobs[k].Load()) }

// Micros returns a switch as a time, if it is set.
func Micros(k byte, usual time.Duration) time.Duration {
	if v := Get(k); v != 0 {
		return time.Duration(v) * time.Microsecond
	}
	return usual
}

func set(mode string) {
	var v [256]int32
	for _, word := range strings.Split(mode, "+") {
		n, _ := strconv.Atoi(word[1:])
		v[word[0]] = int32(n)
	}
	for k := range v {
		knobs[k].Store(v[k])
	}
}

// Drive changes the switches, and prints what each second took of the machine.
func Drive(start time.Time, seconds int) {
	modes := strings.Fields(os.Getenv("TRIAL"))
	if len(modes) == 0 {
		return
	}
	var busy, stolen int
	for s := 0; s <= seconds; s++ {
		time.Sleep(time.Until(start.Add(time.Duration(s)*time.Second - 30*time.Millisecond)))
		set(modes[s%len(modes)])
		text, _ := os.ReadFile("/proc/stat")
		var u, n, y, i, w, q, sq, st int
		fmt.Sscanf(string(text), "cpu %d %d %d %d %d %d %d %d", &u, &n, &y, &i, &w, &q, &sq, &st)
		if s > 0 {
			fmt.Fprintf(os.Stderr, "TRIAL %d %s %d %d\n", s-1, modes[(s-1)%len(modes)], u+n+y+q+sq-busy, st-stolen)
		}
		busy, stolen = u+n+y+q+sq, st
	}
	set("-0")
}

// FollowSlices asks the kernel for the time slice that switch s gives.
func FollowSlices() {
	for last := 0; ; time.Sleep(20 * time.Millisecond) {
		if now := Get('s'); now != last {
			last = now
			tasks, _ := os.ReadDir("/proc/self/task")
			for _, t := range tasks {
				id, _ := strconv.Atoi(t.Name())
				if err := unix.SchedSetAttr(id, &unix.SchedAttr{Runtime: uint64(now) * 1000}, 0); err != nil {
					fmt.Fprintln(os.Stderr, "slice:", err)
				}
			}
		}
	}
}
