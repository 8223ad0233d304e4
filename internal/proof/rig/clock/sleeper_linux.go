package clock

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Sleeper waits on a timerfd, which wakes the runtime's poller on time. It serves one goroutine.
type Sleeper struct {
	fd          int
	timer       *os.File
	expirations [8]byte
}

// NewSleeper returns a Sleeper, which must be closed.
func NewSleeper() (*Sleeper, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &Sleeper{fd: fd, timer: os.NewFile(uintptr(fd), "timerfd")}, nil
}

// Sleep pauses the goroutine for at least d.
func (s *Sleeper) Sleep(d time.Duration) {
	if d <= 0 {
		return
	}
	err := unix.TimerfdSettime(s.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil)
	if err == nil {
		_, err = s.timer.Read(s.expirations[:])
	}
	if err != nil {
		time.Sleep(d)
	}
}

// Close releases the timer.
func (s *Sleeper) Close() { s.timer.Close() }
