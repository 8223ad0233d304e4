package rig

import (
	"example.com/rulebook/internal/proof/rig/wan"
	"example.com/rulebook/internal/size"
)

// The links of one process keep within this many open files, less a few for everything else.
const mostFiles, otherFiles = 20_000, 200

// peerConnections is a generous count of those between two replicas.
const peerConnections = 4

// A network is a process that runs links. Thousands of clients need several.
type network struct {
	*sidecar
	*wan.Network
	files int // that its links may come to hold
}

func (w *Workshop) addNetwork() error {
	s, err := startSidecar("network")
	if err == nil {
		w.networks = append(w.networks, &network{sidecar: s, Network: wan.Connect(s.in, s.out)})
	}
	return err
}

// group is the workshop's process group, which the first network leads.
func (w *Workshop) group() int { return w.networks[0].cmd.Process.Pid }

// A line is an open link: the address to dial, and the process that runs it.
type line struct {
	addr string
	on   *network
}

// open opens a link in a process that has room for so many connections.
func (w *Workshop) open(route wan.Route, connections int) (line, error) {
	files := connections * wan.FilesPerConnection
	if last := w.networks[len(w.networks)-1]; last.files+files > min(size.Files(), mostFiles)-otherFiles {
		if err := w.addNetwork(); err != nil {
			return line{}, err
		}
	}
	n := w.networks[len(w.networks)-1]
	n.files += files
	addr, err := n.Open(route)
	return line{addr, n}, err
}
