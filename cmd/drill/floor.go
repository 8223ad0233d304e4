package main

import (
	"context"
	"runtime"

	"example.com/rulebook/internal/proof/drill/floor"
)

type floorCommand struct {
	Checker string `required:"" placeholder:"HOST:PORT" help:"The checker's --floor, at an address on the network that the voters share."`
	Voter   string `required:"" xor:"part" placeholder:"NAME" help:"This is that voter's machine."`
	Site    string `required:"" xor:"part" help:"This is the machine of a load process at that site."`
	Port    uint16 `help:"With --voter, listen for the other stations on this port, and not on any free one."`
}

func (c *floorCommand) Run(ctx context.Context) error {
	runtime.GOMAXPROCS(1) // more threads would only wake each other
	return floor.Station{Drill: c.Checker, Voter: c.Voter, Site: c.Site, Port: int(c.Port)}.Run(ctx)
}
