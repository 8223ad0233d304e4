package cli

import (
	"context"
	"fmt"
	"io"

	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/clients"
	"example.com/rulebook/internal/schema"
	"example.com/rulebook/internal/words"
)

type clientCommand struct {
	Rules   string `arg:"" optional:"" help:"A Go package folder, or a .wasm file. The default is the cluster's active rules."`
	Lang    string `required:"" enum:"python,typescript,java" placeholder:"LANGUAGE" help:"python, typescript or java."`
	Output  string `required:"" short:"o" placeholder:"DIR" help:"Where to write the package. Only the files of an earlier run are replaced."`
	Package string `placeholder:"NAME" help:"What programs import (default NAME_client, NAME-client or rulebook.NAME, from the rules' name)."`
	target
}

func (*clientCommand) Help() string {
	return `The client has a typed method for each of the rules', and reads the feed. It owns the connections, keys, resends and failover, and needs only its language's own library. Install it with pip, npm or Maven.

	rulebook client --lang python -o cafe-client
	rulebook client ./rules --lang java --package com.acme.ledger -o ledger-client`
}

var installers = map[string]string{"python": "pip install .", "typescript": "npm install", "java": "mvn install"}

func (c *clientCommand) Run(ctx context.Context, out *output) error {
	rules, err := c.describe(ctx)
	if err != nil {
		return err
	}
	p, err := clients.Generate(rules, c.Lang, c.Package)
	if err != nil {
		return err
	}
	if err := p.Write(c.Output); err != nil {
		return err
	}
	report := map[string]string{"dir": c.Output, "lang": c.Lang, "package": p.Name, "class": p.Class, "name": rules.Name, "label": rules.Label}
	return out.result(report, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote a client for %s to %s.\nIn that folder, run `%s`. The class is %s, in the package %s.\n",
			words.Title(rules.Name, rules.Label), c.Output, installers[c.Lang], p.Class, p.Name)
	})
}

func (c *clientCommand) describe(ctx context.Context) (*schema.Description, error) {
	if c.Rules != "" {
		module, err := build.Module(ctx, c.Rules)
		if err != nil {
			return nil, err
		}
		return describeModule(module)
	}
	cluster, err := c.connectToCall(ctx)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	rules, _, err := cluster.Describe(ctx, 0)
	return rules, err
}
