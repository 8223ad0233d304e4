package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/internal/proof/rig"
)

// Validate keeps --postgres to the gateway, whose connections all start at one site, as this one process's must.
func (c *comparison) Validate() error {
	if len(c.Postgres) == 0 {
		return nil
	}
	if len(c.Postgres) != 7 || !slices.Equal(c.Systems, []string{"postgres"}) || !slices.Equal(c.Styles, []string{"gateway"}) {
		return errors.New("--postgres takes seven addresses, and goes with --systems postgres --styles gateway")
	}
	return nil
}

// postgresElsewhere is seven members that someone else starts and stops.
type postgresElsewhere struct{ *postgres }

func (postgresElsewhere) close() {}

// joinPostgres makes a new table. Every member then takes a checkpoint, so that no trial pays for writing it.
func joinPostgres(ctx context.Context, c *comparison) (cluster, error) {
	p := &postgres{members: &members{accounts: c.Accounts, leader: map[string]string{home: c.Postgres[0]}}, layout: 1}
	for _, address := range c.Postgres {
		p.seats = append(p.seats, rig.Seat{Client: address})
	}
	checkpoint := func(ctx context.Context) error { return p.exec(ctx, "CHECKPOINT") }
	for _, step := range []func(context.Context) error{p.awaitStandbys, p.openAccounts, p.awaitStandbys, checkpoint, p.awaitStandbys} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	var standbys errgroup.Group // a standby can take one only where the primary has
	for _, address := range c.Postgres[1:] {
		standbys.Go(func() error { return execAt(ctx, address, "CHECKPOINT") })
	}
	return postgresElsewhere{p}, standbys.Wait()
}

type workloadCommand struct {
	Rates       []float64     `required:"" help:"Offer these rates, one after another."`
	Trial       time.Duration `default:"10s" help:"Offer each for this long."`
	Accounts    int           `default:"1000000" help:"Open this many accounts."`
	Connections int           `default:"1000" help:"Send by this many connections in all."`
	Rewrite     bool          `help:"Rewrite every record meanwhile."`
}

func (w *workloadCommand) Run() error {
	file := traffic(w.Accounts, w.Trial, w.Rates...)
	file.Clients = w.Connections
	if w.Rewrite {
		file.Events = rewriteEvents
	}
	if err := file.Validate(); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(file)
}
