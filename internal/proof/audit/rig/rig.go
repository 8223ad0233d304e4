// Package rig runs seven real voters and five observers behind proxies, and does harm to them.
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

// Size is the number of voters. Members counts the observers too, which come after them.
const Size, Members = 7, 12

// Guest is the end of a link at which clients are.
const Guest = Members

// Names start with the replica's site. Site D has no voter, so its observers must feed one another.
var Names = [Members]string{"a1", "a2", "a3", "b1", "b2", "c1", "c2", "ao", "co", "do1", "do2", "do3"}

// Rig is the machines and the network. Clusters are made on it.
type Rig struct {
	Binary string
	Net    Network
	port   int
	claim  net.PacketConn // on the first port, so that no other rig takes them while the replicas are down
	routes [Members][Size]string
	doors  [Members]string
}

// New finds free ports, below those that the system gives to outgoing connections.
func New(binary string) (r *Rig, err error) {
	r = &Rig{Binary: binary}
	for r.port == 0 || !r.claimPorts() {
		r.port = 12000 + 2*Members*rand.IntN(300)
	}
	for from := range Members {
		for to := range Size {
			if r.routes[from][to], err = r.Net.proxy(from, to, r.Peer(to)); err != nil {
				return nil, err
			}
		}
	}
	for to := range Members {
		if r.doors[to], err = r.Net.proxy(Guest, to, r.Address(to)); err != nil {
			return nil, err
		}
	}
	for i := range Size {
		r.routes[i][i] = r.Peer(i)
	}
	return r, nil
}

func (r *Rig) claimPorts() bool {
	for i := range 2 * Members {
		listener, err := net.Listen("tcp", r.Address(i))
		if err != nil {
			return false
		}
		listener.Close()
	}
	var err error
	r.claim, err = net.ListenPacket("udp", r.Address(0))
	return err == nil
}

// Address is where replica i serves clients.
func (r *Rig) Address(i int) string { return fmt.Sprintf("127.0.0.1:%d", r.port+i) }

// Door is where the Guest reaches replica i.
func (r *Rig) Door(i int) string { return r.doors[i] }

// Peer is where replica i listens for the others.
func (r *Rig) Peer(i int) string { return r.Address(Members + i) }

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

func (r *Rig) place(i int) string {
	return fmt.Sprintf("%s@%s=%s:%d", Names[i], strings.ToUpper(Names[i][:1]), r.Address(i), r.port+Members+i)
}

// Make runs init or restore, admits the members beyond the voters as front doors, and points every replica at its proxies.
func (r *Rig) Make(dir string, members int, args ...string) (replicas []*Replica, err error) {
	args = append(args, "--dir", dir)
	for i := range Size {
		args = append(args, "--replica", r.place(i))
	}
	if _, err := r.Run(args...); err != nil {
		return replicas, err
	}
	for i, name := range Names[:members] {
		if i >= Size {
			if _, err := r.Run("credentials", r.place(i), "--role", "observer", "--front-door", "--dir", dir); err != nil {
				return replicas, err
			}
		}
		replicas = append(replicas, &Replica{Name: name, Dir: filepath.Join(dir, name), binary: r.Binary})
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
