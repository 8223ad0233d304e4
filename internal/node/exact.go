package node

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

type exact struct {
	fd   int
	file *os.File
}

func newExact() *exact {
	fd, _ := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	return &exact{fd, os.NewFile(uintptr(fd), "timerfd")}
}

func (e *exact) set(d time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(e.fd), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

func (e *exact) each(f func()) {
	raw, _ := e.file.SyscallConn()
	raw.Read(func(uintptr) bool { f(); return false })
}
