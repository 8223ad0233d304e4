package socket

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// epoll has a set of sockets, and a timer. An outer set holds both, and is the only descriptor
// that Go's runtime knows. So the poller waits as any goroutine does, and none of these calls can block.
type epoll struct {
	file   *os.File
	outer  int
	timer  int
	set    int
	events []unix.EpollEvent
}

func openKernel() kernel {
	var opened []int
	failed := false
	keep := func(fd int, err error) int {
		if failed = failed || err != nil; err == nil {
			opened = append(opened, fd)
		}
		return fd
	}
	k := &epoll{events: make([]unix.EpollEvent, 64)}
	k.outer = keep(unix.EpollCreate1(unix.EPOLL_CLOEXEC))
	k.timer = keep(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK))
	failed = failed || unix.EpollCtl(k.outer, unix.EPOLL_CTL_ADD, k.timer, &unix.EpollEvent{Events: unix.EPOLLIN}) != nil
	k.set = keep(unix.EpollCreate1(unix.EPOLL_CLOEXEC))
	failed = failed || unix.EpollCtl(k.outer, unix.EPOLL_CTL_ADD, k.set, &unix.EpollEvent{}) != nil
	if failed || unix.SetNonblock(k.outer, true) != nil {
		for _, fd := range opened {
			unix.Close(fd)
		}
		return newTimerOnly()
	}
	if k.file = os.NewFile(uintptr(k.outer), "poller"); k.file.SetReadDeadline(time.Time{}) != nil { // the runtime cannot watch it
		k.close()
		return newTimerOnly()
	}
	return k
}

func (k *epoll) close() {
	k.file.Close()
	unix.Close(k.timer)
	unix.Close(k.set)
}

func (k *epoll) each(f func() (done bool)) {
	raw, _ := k.file.SyscallConn() // it fails only for a nil file
	if err := raw.Read(func(uintptr) bool { return f() }); err != nil {
		panic(err) // The file is open, and has no deadline.
	}
}

func (k *epoll) ready() bool { return look(k.outer, k.events) > 0 }

func (k *epoll) poll(events []event) []event {
	n := look(k.set, k.events)
	for n == len(k.events) {
		k.events = append(k.events, make([]unix.EpollEvent, n)...)
		n += look(k.set, k.events[n:])
	}
	for _, e := range k.events[:n] {
		const ends = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
		events = append(events, event{int(e.Fd), e.Events&unix.EPOLLIN != 0, e.Events&unix.EPOLLOUT != 0, e.Events&ends != 0})
	}
	return events
}

func look(set int, events []unix.EpollEvent) int {
	for {
		n, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
		if errno == 0 {
			return int(n)
		} else if errno != unix.EINTR {
			panic(errno) // Nothing else can happen to a set that is open.
		}
	}
}

func (k *epoll) watch(socket uintptr) (int, error) {
	fd, err := unix.FcntlInt(socket, unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	const changes = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	if err = unix.EpollCtl(k.set, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: changes, Fd: int32(fd)}); err != nil {
		unix.Close(fd)
	}
	return fd, err
}

// The next three fail only for descriptors that are not open.

func (k *epoll) forget(fd int) { unix.EpollCtl(k.set, unix.EPOLL_CTL_DEL, fd, nil) }

func (k *epoll) listen(on bool) {
	var e unix.EpollEvent
	if on {
		e.Events = unix.EPOLLIN
	}
	unix.EpollCtl(k.outer, unix.EPOLL_CTL_MOD, k.set, &e)
}

func (k *epoll) setTimer(after time.Duration) {
	unix.TimerfdSettime(k.timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(after))}, nil)
}
