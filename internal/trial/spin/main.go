// Command spin keeps every core awake at idle priority, while switch k is set.
package main

import (
	"runtime"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"

	"example.com/rulebook/internal/trial"
)

func main() {
	var all unix.CPUSet
	unix.SchedGetaffinity(0, &all)
	debug.SetGCPercent(-1)
	runtime.GOMAXPROCS(all.Count() + 2)
	for core := range 1024 {
		if all.IsSet(core) {
			go func() {
				runtime.LockOSThread()
				var one unix.CPUSet
				one.Set(core)
				unix.SchedSetaffinity(0, &one)
				unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
				for {
					for trial.Get('k') != 0 {
						unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
					}
					time.Sleep(10 * time.Millisecond)
				}
			}()
		}
	}
	time.Sleep(2 * time.Minute)
}
