package cli

import (
	"fmt"
	"net"
	"os"
	"slices"

	"github.com/alecthomas/kong"

	"example.com/rulebook/internal/cluster"
)

// AfterApply notes whether it is unclear which cluster is meant. A flag settles that, so only the variables can be in conflict.
// The parser calls it. A command that then talks to no cluster is not refused.
func (t *target) AfterApply(command *kong.Context) error {
	flagged := slices.ContainsFunc(command.Path, func(given *kong.Path) bool {
		return given.Flag != nil && (given.Flag.Name == "addr" || given.Flag.Name == "credentials")
	})
	dev, err := loadDevCluster(devFolder)
	if flagged || err != nil {
		return nil
	}
	if variable := variableAgainst(dev, t.Credentials, t.Addr); variable != "" {
		t.conflict = fmt.Errorf("nothing was done, since this folder has a dev cluster, in %s, and $%s names another: %s\n"+
			"For the dev cluster, run `unset %[2]s`. For the other, name it with --credentials or --addr, or leave this folder",
			devFolder, variable, os.Getenv(variable))
	}
	return nil
}

// variableAgainst returns the variable, if any, whose value leads away from the dev cluster of the current folder.
// An address alone can lead only to another dev cluster, so it counts only while this one runs.
func variableAgainst(dev cluster.File, credentials string, addresses []string) string {
	foreign := func(address string) bool {
		host, port, _ := net.SplitHostPort(address)
		if host == "localhost" {
			address = net.JoinHostPort(loopback, port)
		}
		return !slices.ContainsFunc(dev.Replicas, func(r cluster.Replica) bool { return r.Client == address })
	}
	switch {
	case credentials != "":
		return credentialsVariable
	case slices.ContainsFunc(addresses, foreign) && isInUse(devFolder):
		return addrVariable
	}
	return ""
}
