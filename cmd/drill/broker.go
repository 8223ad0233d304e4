package main

import (
	"context"
	"fmt"
	"net"

	"github.com/twmb/franz-go/pkg/kfake"
)

type brokerCommand struct {
	Listen     string `required:"" placeholder:"HOST:PORT" help:"Where to listen. Clients are told this address, so it must be one that they can reach."`
	Partitions int    `default:"12" help:"How many partitions a new topic gets."`
	Dir        string `placeholder:"DIR" help:"Keep the records in this folder, and not in memory."`
}

func (c *brokerCommand) Run(ctx context.Context) error {
	options := []kfake.Opt{
		kfake.NumBrokers(1), kfake.DefaultNumPartitions(c.Partitions),
		kfake.ListenFn(func(network, _ string) (net.Listener, error) { return net.Listen(network, c.Listen) }),
	}
	if c.Dir != "" {
		options = append(options, kfake.DataDir(c.Dir))
	}
	broker, err := kfake.NewCluster(options...)
	if err != nil {
		return err
	}
	defer broker.Close()
	fmt.Println("ready at", broker.ListenAddrs()[0])
	<-ctx.Done()
	return nil
}
