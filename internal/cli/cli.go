// Package cli is the rulebook command.
//
// It knows no particular rules, and reaches a running cluster only through the
// public client. Results go to standard output, as a table or as one JSON
// object; progress, questions and errors go to standard error. A file or folder
// gets its name only once it is whole.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

type commands struct {
	JSON bool `help:"Print the result, or the error, as one JSON object."`

	Init  initCommand  `cmd:"" group:"Run a cluster" help:"Make a cluster's file, credentials and first disks."`
	Serve serveCommand `cmd:"" group:"Run a cluster" help:"Run one replica."`
}

// Main runs a command line, and returns its exit code: 1 for a failure, and 2
// for a mistake in the command line itself.
func Main(args []string) int {
	var all commands
	parser := kong.Must(&all,
		kong.Name("rulebook"),
		kong.Description("Rulebook is a replicated ledger whose rules are replaced while it runs."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, FlagsLast: true}),
	)
	if len(args) == 0 {
		args = []string{"--help"}
	}
	command, err := parser.Parse(args)
	if err != nil {
		fmt.Fprintf(os.Stderr, "rulebook: %v\n", err)
		return 2
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	command.BindTo(ctx, (*context.Context)(nil))
	out := &console{json: all.JSON}
	if err := command.Run(out); err != nil {
		out.fail(err)
		return 1
	}
	return 0
}
