package mesh

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/rulebook/internal/proof/rig"
)

// backstage is the host on which a seated replica really listens.
const backstage = "127.0.0.2"

// A Seat is a replica of a cluster whose voters change. A newcomer's address is in the replicated state, so it cannot differ
// by who dials it. Instead a gate listens there, asks the kernel which process has dialled, and passes it to their link.
type Seat struct {
	*rig.Process
	Place, Address string // as the commands take it, and for clients
}

// Binary is the symbolic link to the program that the seat runs at its next start.
func Binary(p *rig.Process) string { return p.Dir + ".binary" }

type gates struct {
	mu       sync.Mutex
	pidFiles []string
	links    map[[2]int]string
}

// Seat makes the next place in the network, for a replica with that folder. A mesh that has seats must not be used with Make.
func (m *Mesh) Seat(dir string) (Seat, error) {
	ports, err := m.Ports(2)
	if err != nil {
		return Seat{}, err
	}
	name, pidFile := filepath.Base(dir), dir+".pid"
	s := Seat{Address: fmt.Sprint("127.0.0.1:", ports[0])}
	s.Place = fmt.Sprintf("%s@%s=%s:%d", name, strings.ToUpper(name[:1]), s.Address, ports[1])
	s.Process = m.Program(dir, "sh", "-c", `echo $$ >"$0.pid"; exec "$0.binary" serve --dir "$0" --listen `+backstage, dir)
	m.gates.mu.Lock()
	to := len(m.gates.pidFiles)
	m.gates.pidFiles = append(m.gates.pidFiles, pidFile)
	m.gates.mu.Unlock()
	if err := gate(ports[0], func(net.Conn) string { return fmt.Sprint(backstage, ":", ports[0]) }); err != nil {
		return s, err
	}
	return s, gate(ports[1], func(c net.Conn) string {
		if _, err := os.Stat(procOf(pidFile)); err != nil {
			return ""
		}
		return m.linkFor(c, to, fmt.Sprint(backstage, ":", ports[1]))
	})
}

func procOf(pidFile string) string {
	pid, _ := os.ReadFile(pidFile) // one that has never run has no folder under /proc either
	return "/proc/" + strings.TrimSpace(string(pid)) + "/fd"
}

// linkFor returns the link from whoever dialled a connection. It is empty if that process has gone.
func (m *Mesh) linkFor(c net.Conn, to int, target string) string {
	arrived := time.Now()
	m.gates.mu.Lock() // one search at a time, and none for a dialler that has given up, or redials would swamp a busy machine
	defer m.gates.mu.Unlock()
	if time.Since(arrived) > time.Second {
		return ""
	}
	socket := farSocket(c)
	if socket == "" {
		return ""
	}
	from := slices.IndexFunc(m.gates.pidFiles, func(pidFile string) bool {
		folder := procOf(pidFile)
		files, _ := os.ReadDir(folder)
		return slices.ContainsFunc(files, func(file os.DirEntry) bool {
			target, _ := os.Readlink(folder + "/" + file.Name())
			return target == socket
		})
	})
	if from < 0 {
		return ""
	}
	ends := [2]int{from, to}
	if m.gates.links == nil {
		m.gates.links = map[[2]int]string{}
	}
	if m.gates.links[ends] == "" {
		m.gates.links[ends], _ = m.Net.link(from, to, target) // the replica will dial again
	}
	return m.gates.links[ends]
}

// farSocket names the other end of a loopback connection, as it appears among a process's files. It is empty if that end is closed.
func farSocket(c net.Conn) string {
	table, _ := os.ReadFile("/proc/net/tcp")
	ends := fmt.Sprintf("0100007F:%04X 0100007F:%04X ", c.RemoteAddr().(*net.TCPAddr).Port, c.LocalAddr().(*net.TCPAddr).Port)
	_, rest, _ := strings.Cut(string(table), ends)
	row, _, _ := strings.Cut(rest, "\n")
	if fields := strings.Fields(row); len(fields) > 6 && fields[6] != "0" {
		return "socket:[" + fields[6] + "]"
	}
	return ""
}

// gate passes each connection at a port to the address that choose gives for it, or closes it if there is none.
func gate(port int, choose func(net.Conn) string) error {
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return err
	}
	pass := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", choose(near))
		if err != nil {
			return
		}
		go func() { io.Copy(far, near); far.Close() }()
		io.Copy(near, far)
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go pass(near)
		}
	}()
	return nil
}
