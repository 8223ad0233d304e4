// Package rig runs seven real replicas behind proxies, and does harm to them.
// It knows only the command line and the files that an operator sees.
package rig

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Size is the number of voters.
const Size = 7

// Names start with the replica's site.
var Names = [Size]string{"a1", "a2", "a3", "b1", "b2", "c1", "c2"}

// Rig is the machines and the network. Clusters are made on it.
type Rig struct {
	Binary string
	Net    Network
	port   int
	routes [Size][Size]string
}

// New finds free ports, below those that the system gives to outgoing connections.
func New(binary string) (r *Rig, err error) {
	r = &Rig{Binary: binary}
	for r.port == 0 || !r.portsFree() {
		r.port = 12000 + 20*rand.IntN(400)
	}
	for from := range Size {
		for to := range Size {
			if r.routes[from][to], err = r.Net.proxy(from, to, r.Peer(to)); err != nil {
				return nil, err
			}
		}
		r.routes[from][from] = r.Peer(from)
	}
	return r, nil
}

func (r *Rig) portsFree() bool {
	for i := range 2 * Size {
		listener, err := net.Listen("tcp", r.Address(i))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}

// Address is where replica i serves clients.
func (r *Rig) Address(i int) string { return fmt.Sprintf("127.0.0.1:%d", r.port+i) }

// Peer is where replica i listens for the others.
func (r *Rig) Peer(i int) string { return r.Address(Size + i) }

// Run runs a rulebook command, and returns its standard output.
func (r *Rig) Run(args ...string) ([]byte, error) {
	var complaints strings.Builder
	command := exec.Command(r.Binary, args...)
	command.Stderr = &complaints
	out, err := command.Output()
	if err != nil {
		err = fmt.Errorf("rulebook %s: %w: %s%s", args[0], err, out, &complaints)
	}
	return out, err
}

// Make runs init or restore, and points every replica at its proxies.
func (r *Rig) Make(dir string, args ...string) (replicas [Size]*Replica, err error) {
	args = append(args, "--dir", dir)
	for i, name := range Names {
		args = append(args, "--replica", fmt.Sprintf("%s@%s=%s:%d", name, strings.ToUpper(name[:1]), r.Address(i), r.port+Size+i))
	}
	if _, err := r.Run(args...); err != nil {
		return replicas, err
	}
	for i, name := range Names {
		replicas[i] = &Replica{Name: name, Dir: filepath.Join(dir, name), binary: r.Binary}
		if err := r.reroute(i, filepath.Join(dir, name, "cluster.json")); err != nil {
			return replicas, err
		}
	}
	return replicas, nil
}

func (r *Rig) reroute(from int, path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var file map[string]any
	if err := json.Unmarshal(text, &file); err != nil {
		return err
	}
	for to, replica := range file["replicas"].([]any) {
		replica.(map[string]any)["peer"] = r.routes[from][to]
	}
	if text, err = json.Marshal(file); err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}
