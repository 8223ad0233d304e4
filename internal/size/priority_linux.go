package size

import "golang.org/x/sys/unix"

func lowerPriority(niceness int) {
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), niceness) // if it fails, commands only wait longer
}
