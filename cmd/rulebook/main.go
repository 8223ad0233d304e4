// Rulebook makes, runs, upgrades and inspects a cluster. Run it with --help.
package main

import (
	"os"

	"example.com/rulebook/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:])) }
