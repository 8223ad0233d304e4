// Package mesh is the audit's arrangement of the rig: seven or nine voters and five observers,
// with a link between each two that can be cut or slowed in either direction.
package mesh

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/rulebook/internal/proof/rig"
)

// Size is the number of voters. Members counts the observers too, which come after them.
var Size, Members = 7, 12

const mostVoters, mostMembers = 9, 14

// Guest is the end of a link at which clients are.
const Guest = mostMembers

// Names start with the replica's site. Site D has no voter, so its observers must feed one another.
var Names = []string{"a1", "a2", "a3", "b1", "b2", "c1", "c2", "ao", "co", "do1", "do2", "do3"}

// SeatNine gives each site three voters. It must come before any mesh is made.
func SeatNine() {
	Names = slices.Concat([]string{"a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3"}, Names[Size:])
	Size, Members = mostVoters, mostMembers
}

// Mesh is the machines and the network. Clusters are made on it.
type Mesh struct {
	*rig.Workshop
	Net    Network
	ports  []int // for clients, and then for peers
	routes [mostMembers][mostVoters]string
	doors  [mostMembers]string
	gates  gates
}

// New lays out a mesh in a workshop.
func New(shop *rig.Workshop) (m *Mesh, err error) {
	m = &Mesh{Workshop: shop}
	if m.ports, err = shop.Ports(2 * Members); err != nil {
		return nil, err
	}
	for from := range Members {
		for to := range Size {
			if m.routes[from][to], err = m.Net.link(from, to, m.Peer(to)); err != nil {
				return nil, err
			}
		}
	}
	for to := range Members {
		if m.doors[to], err = m.Net.link(Guest, to, m.Address(to)); err != nil {
			return nil, err
		}
	}
	for i := range Size {
		m.routes[i][i] = m.Peer(i)
	}
	return m, nil
}

// Address is where replica i serves clients.
func (m *Mesh) Address(i int) string { return fmt.Sprintf("127.0.0.1:%d", m.ports[i]) }

// Door is where the Guest reaches replica i.
func (m *Mesh) Door(i int) string { return m.doors[i] }

// Peer is where replica i listens for the others.
func (m *Mesh) Peer(i int) string { return m.Address(Members + i) }

// Run runs a rulebook command, and returns its standard output.
func (m *Mesh) Run(args ...string) ([]byte, error) {
	return m.Workshop.Run(context.Background(), args...)
}

func (m *Mesh) place(i int) string {
	return fmt.Sprintf("%s@%s=%s:%d", Names[i], strings.ToUpper(Names[i][:1]), m.Address(i), m.ports[Members+i])
}

// Make runs init or restore, admits the members beyond the voters as front doors, and points every replica at its links.
func (m *Mesh) Make(dir string, members int, args ...string) (replicas []*rig.Process, err error) {
	args = append(args, "--dir", dir)
	for i := range Size {
		args = append(args, "--replica", m.place(i))
	}
	if _, err := m.Run(args...); err != nil {
		return replicas, err
	}
	for i, name := range Names[:members] {
		if i >= Size {
			if _, err := m.Run("credentials", m.place(i), "--role", "observer", "--front-door", "--dir", dir); err != nil {
				return replicas, err
			}
		}
		replicas = append(replicas, m.Serve(filepath.Join(dir, name)))
		if err := m.reroute(i, filepath.Join(dir, name, "cluster.json")); err != nil {
			return replicas, err
		}
	}
	return replicas, nil
}

func (m *Mesh) reroute(from int, path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var file map[string]any
	if err := json.Unmarshal(text, &file); err != nil {
		return err
	}
	for to, replica := range file["replicas"].([]any) {
		replica.(map[string]any)["peer"] = m.routes[from][to]
	}
	if text, err = json.Marshal(file); err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}
