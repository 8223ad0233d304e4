package clock

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// machineClock is the one that the runtime reads.
const machineClock = unix.CLOCK_MONOTONIC

// Sleeper waits on a timerfd, which wakes the runtime's poller on time. It serves one goroutine.
type Sleeper struct {
	timer  *os.File
	poller syscall.RawConn
}

// NewSleeper returns a Sleeper, which must be closed.
func NewSleeper() (*Sleeper, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	timer := os.NewFile(uintptr(fd), "timerfd")
	poller, err := timer.SyscallConn()
	return &Sleeper{timer, poller}, err
}

// Sleep pauses the goroutine for at least d. It never reads the timer, since setting it clears it too.
func (s *Sleeper) Sleep(d time.Duration) {
	if d <= 0 {
		return
	}
	end := time.Now().Add(d)
	s.poller.Read(func(timer uintptr) (done bool) {
		left := time.Until(end)
		return left <= 0 || !set(timer, left)
	})
	time.Sleep(time.Until(end)) // in case the timer failed
}

// set starts a timer. An ordinary system call would wake the runtime's monitor thread, which costs more.
func set(timer uintptr, d time.Duration) (ok bool) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, timer, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	return errno == 0
}

// Close releases the timer.
func (s *Sleeper) Close() { s.timer.Close() }
