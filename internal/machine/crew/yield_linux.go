package crew

import "syscall"

// yield offers the core to any other thread that is waiting for it.
func yield() { syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) }
