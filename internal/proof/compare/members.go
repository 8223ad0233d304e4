package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"example.com/rulebook/internal/proof/rig"
	"example.com/rulebook/internal/proof/rig/clock"
)

// members are the seven processes of another system. The first leads.
type members struct {
	shop     *rig.Workshop
	seats    []rig.Seat
	accounts int
	leader   map[string]string // its address for clients, from each site
	running  []*exec.Cmd
}

func newMembers(c *comparison) (*members, error) {
	shop, err := rig.Open(c.Dir)
	if err != nil {
		return nil, err
	}
	seats, err := shop.Seats()
	if err != nil {
		return nil, errors.Join(err, shop.Close())
	}
	m := &members{shop: shop, seats: seats, accounts: c.Accounts, leader: map[string]string{}}
	for _, site := range sites {
		if m.leader[site], err = shop.Delay(seats[0].Client, rig.RoundTrip(home, site)); err != nil {
			m.close()
			return nil, err
		}
	}
	return m, nil
}

func (m *members) dir(seat rig.Seat) string { return filepath.Join(m.shop.Dir, seat.Name) }

func (m *members) launch(cmd *exec.Cmd) error {
	if err := cmd.Start(); err != nil {
		return err
	}
	m.running = append(m.running, cmd)
	return nil
}

// stop signals every member, and waits for them to end.
func (m *members) stop(signal syscall.Signal) {
	for _, cmd := range m.running {
		cmd.Process.Signal(signal)
	}
	for _, cmd := range m.running {
		cmd.Wait()
	}
	m.running = nil
}

// close leaves nothing for the next system to compete with, not even unwritten pages.
func (m *members) close() {
	m.stop(syscall.SIGQUIT) // at which PostgreSQL ends its own children at once
	m.shop.Close()
	syscall.Sync()
}

// await tries something until it works.
func await(ctx context.Context, what string, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	for {
		err := try(ctx)
		if err == nil {
			return nil
		}
		if clock.Wait(ctx, 100*time.Millisecond) != nil {
			return fmt.Errorf("waiting for %s: %w", what, err)
		}
	}
}
