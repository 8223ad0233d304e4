package transport

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"example.com/rulebook/internal/cluster"
)

// hangsUp says that it has no more to send, as soon as it has sent anything.
type hangsUp struct{ *net.TCPConn }

func (h hangsUp) Write(p []byte) (int, error) {
	defer h.CloseWrite()
	return h.TCPConn.Write(p)
}

func (hangsUp) Read([]byte) (int, error) { return 0, io.EOF }

// When a partition heals, a proxy delivers all the attempts that were given up meanwhile. None may cost a key exchange and a signature.
func TestAHandshakeThatWasGivenUpIsNotAnswered(t *testing.T) {
	w, port := newWorld(t, 2, true), listen(t)
	socket, err := net.Dial("tcp", port.Addr().String())
	check(t, err)
	defer socket.Close()
	tls.Client(hangsUp{socket.(*net.TCPConn)}, w.credentials("r1", cluster.Voter).ClientTLS("r2")).Handshake()

	defer Start(Config{Book: cluster.NewBook(w.file), Self: 2, Listener: port, Credentials: w.credentials("r2", cluster.Voter)}).Close()
	const handshakeRecord = 22
	if answer, _ := io.ReadAll(socket); len(answer) > 0 && answer[0] == handshakeRecord {
		t.Errorf("it was answered with %d bytes of a handshake", len(answer))
	}
}

// Whatever holds the attempts will deliver them all at once, so a voter makes few while it does.
func TestFewAttemptsAreLeftWithAProxyThatHoldsThem(t *testing.T) {
	t.Parallel()
	w, holder := newWorld(t, 2, true), listen(t).(*net.TCPListener)
	w.proxies[1].target.Store(holder.Addr().String())
	w.start(1)
	held := func(until time.Time) (attempts []net.Conn) {
		holder.SetDeadline(until)
		for c, err := holder.Accept(); err == nil; c, err = holder.Accept() {
			t.Cleanup(func() { c.Close() })
			attempts = append(attempts, c)
		}
		return attempts
	}
	first, err := holder.Accept()
	check(t, err)
	defer first.Close()
	io.Copy(io.Discard, first) // until it is given up
	held(time.Now().Add(time.Second))
	if n := len(held(time.Now().Add(3 * time.Second))); n > 5 {
		t.Errorf("there were %d attempts in 3 s", n)
	}
}
