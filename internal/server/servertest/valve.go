package servertest

import (
	"io"
	"net"
	"sync"
)

// Valve silently holds back traffic while it is shut. The zero value is open.
type Valve struct {
	mu     sync.Mutex
	opened chan struct{} // nil while it is open
}

// Shut holds back all that arrives from now on.
func (v *Valve) Shut() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.opened == nil {
		v.opened = make(chan struct{})
	}
}

// Open lets it through.
func (v *Valve) Open() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.opened != nil {
		close(v.opened)
		v.opened = nil
	}
}

// Fit puts the valve on what a connection reads.
func (v *Valve) Fit(c net.Conn) net.Conn {
	return &fitted{Conn: c, valve: v, closed: make(chan struct{})}
}

type fitted struct {
	net.Conn
	valve  *Valve
	closed chan struct{}
	once   sync.Once
}

func (f *fitted) Read(b []byte) (int, error) {
	n, err := f.Conn.Read(b)
	f.valve.mu.Lock()
	opened := f.valve.opened
	f.valve.mu.Unlock()
	if opened != nil {
		select {
		case <-opened:
		case <-f.closed:
			return 0, net.ErrClosed
		}
	}
	return n, err
}

func (f *fitted) Close() error {
	f.once.Do(func() { close(f.closed) })
	return f.Conn.Close()
}

// relay passes connections on to an address, through two valves in each direction.
func relay(listener net.Listener, address string, a, b *Valve) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		far, err := net.Dial("tcp", address)
		if err != nil {
			near.Close()
			continue
		}
		near, far = a.Fit(b.Fit(near)), a.Fit(b.Fit(far))
		go pipe(near, far)
		go pipe(far, near)
	}
}

func pipe(to, from net.Conn) {
	io.Copy(to, from)
	to.Close()
	from.Close()
}
