package node

import "golang.org/x/sys/unix"

// niceness leaves the thread about a tenth of a core that others want.
const niceness = 10

func lowerPriority() {
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), niceness) // if it fails, commands only wait longer
}

// yieldCore returns at once unless another thread is waiting for the core.
func yieldCore() { unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0) }
