package rig

import (
	"strconv"

	"example.com/rulebook/internal/proof/rig/wan"
	"example.com/rulebook/internal/size"
)

// The links of one process keep within this many open files, less a few for everything else.
const mostFiles, otherFiles = 20_000, 200

// peerConnections is a generous count of those between two replicas.
const peerConnections = 4

// crowds is the pool of the links that may each carry thousands of connections, and so need several threads.
// Any other pool has one thread, which costs half as much, since it never has to wake another.
const crowds = "crowds"

// A network is a process that runs the links of one pool. Thousands of clients need several.
type network struct {
	*sidecar
	*wan.Network
	pool  string
	files int // that its links may come to hold
}

func (w *Workshop) addNetwork(pool string) (*network, error) {
	threads := 1
	if pool == crowds {
		threads = share(1, usualVoters)
	}
	s, err := startSidecar("network", strconv.Itoa(threads))
	if err != nil {
		return nil, err
	}
	n := &network{sidecar: s, Network: wan.Connect(s.in, s.out), pool: pool}
	w.networks = append(w.networks, n)
	return n, nil
}

// networkWithRoom returns a process of a pool that can open so many more files.
func (w *Workshop) networkWithRoom(pool string, files int) (*network, error) {
	for _, n := range w.networks {
		if n.pool == pool && n.files+files <= min(size.Files(), mostFiles)-otherFiles {
			return n, nil
		}
	}
	return w.addNetwork(pool)
}

// group is the workshop's process group, which the first network leads.
func (w *Workshop) group() int { return w.networks[0].cmd.Process.Pid }

// A line is an open link: the address to dial, and the process that runs it.
type line struct {
	addr string
	on   *network
}

// open opens a link in a process that has room for so many connections.
func (w *Workshop) open(pool string, route wan.Route, connections int) (line, error) {
	files := connections * wan.FilesPerConnection
	n, err := w.networkWithRoom(pool, files)
	if err != nil {
		return line{}, err
	}
	n.files += files
	addr, err := n.Open(route)
	return line{addr, n}, err
}
