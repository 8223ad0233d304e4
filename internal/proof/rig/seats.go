package rig

import (
	"context"
	"fmt"
	"os/exec"
	"time"

	"example.com/rulebook/internal/proof/rig/wan"
)

// A Seat is the place of one of the seven replicas, for a member of another system to take.
type Seat struct {
	Name, Site   string
	Client, Peer string // free loopback addresses
}

// Seats returns the seven places, those at the leader's site first.
func (w *Workshop) Seats() ([]Seat, error) {
	names := voterNames[usualVoters]
	ports, err := w.Ports(2 * len(names))
	if err != nil {
		return nil, err
	}
	address := func(i int) string { return fmt.Sprintf("127.0.0.1:%d", ports[i]) }
	var seats []Seat
	for i, name := range names {
		seats = append(seats, Seat{Name: name, Site: siteOf(name), Client: address(2 * i), Peer: address(2*i + 1)})
	}
	return seats, nil
}

// Delay returns an address that leads to another over a round trip.
func (w *Workshop) Delay(to string, roundTrip time.Duration) (string, error) {
	if roundTrip == 0 {
		return to, nil
	}
	l, err := w.open(crowds, wan.Route{To: to, RoundTrip: roundTrip}, peerConnections)
	return l.addr, err
}

// Guest prepares a program of another system, which runs in the workshop's folder and ends with it.
func (w *Workshop) Guest(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := w.command(ctx, program, args...)
	cmd.Dir = w.Dir
	return cmd
}
