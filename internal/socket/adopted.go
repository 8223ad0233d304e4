package socket

import (
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// adopted is a socket that a Poller watches, and Go's runtime does not.
type adopted struct {
	poller *Poller

	mu sync.RWMutex // held for reading during each system call, so that none meets a number that has been reused
	fd int          // or -1, once it is closed

	reader  *Task
	drained bool        // the last read emptied the socket, so the poller will tell of any more
	hungUp  atomic.Bool // The poller has told of its end, and will not again.

	room      chan struct{}
	wantsRoom atomic.Bool

	readBy, writeBy deadline
}

// A reader that is a guest leaves once it has read guestBytes. A read counts for readCost beside its bytes.
const guestBytes, readCost = 8 << 10, 512

// read calls a transfer's step until that has finished.
func (a *adopted) read(t *transfer) error {
	for {
		if !a.drained {
			if a.reader.spent > guestBytes {
				a.reader.Leave()
			}
			finished, err := a.try(t.step, &a.readBy)
			a.drained = err == nil && (!finished || t.done < min(len(t.data), mostAtOnce) && !a.hungUp.Load())
			if a.reader.spent += readCost + t.done; finished || err != nil {
				return err
			}
		}
		// A wake that came before the last read has been used up, so what it told of is looked at here.
		if _, err := a.try(nil, &a.readBy); err != nil {
			return err
		}
		a.reader.Wait()
		a.drained = false
	}
}

func (a *adopted) write(t *transfer) error {
	if t.patient {
		a.wantsRoom.Store(true)
		defer a.wantsRoom.Store(false)
	}
	for {
		if finished, err := a.try(t.step, &a.writeBy); finished || err != nil {
			return err
		}
		<-a.room
	}
}

// try makes one attempt, unless the socket is closed or the deadline has passed.
func (a *adopted) try(step func(uintptr) bool, by *deadline) (finished bool, _ error) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	switch {
	case a.fd < 0:
		return false, net.ErrClosed
	case by.passed.Load():
		return false, os.ErrDeadlineExceeded
	}
	return step != nil && step(uintptr(a.fd)), nil
}

func (a *adopted) control(f func(fd int) error) error {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if a.fd < 0 {
		return net.ErrClosed
	}
	return f(a.fd)
}

func (a *adopted) close() error {
	a.mu.Lock()
	fd := a.fd
	a.fd = -1
	a.mu.Unlock()
	if fd < 0 {
		return net.ErrClosed
	}
	a.poller.forget(fd)
	a.readBy.set(time.Time{}, nil)
	a.writeBy.set(time.Time{}, nil)
	err := syscall.Close(fd)
	a.wakeWriter()
	a.reader.Wake()
	return err
}

func (a *adopted) wakeWriter() { signal(a.room) }

// deadline is the time at which reads, or writes, begin to fail.
type deadline struct {
	passed atomic.Bool
	mu     sync.Mutex
	timer  *time.Timer
}

func (d *deadline) set(at time.Time, wake func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.timer != nil {
		d.timer.Stop()
	}
	d.timer = nil
	if d.passed.Store(!at.IsZero() && time.Until(at) <= 0); at.IsZero() {
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(time.Until(at), func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.timer == timer {
			d.passed.Store(true)
			wake()
		}
	})
	d.timer = timer
}
