package cli

import (
	"context"
	"fmt"
	"io"
	"path/filepath"

	"example.com/rulebook/internal/cluster"
)

type credentialsCommand struct {
	Name   string `arg:"" help:"Who they are for. An operator's name is recorded with each upgrade."`
	Dir    string `required:"" placeholder:"DIR" help:"The folder made by init, with cluster.json and authority/."`
	Role   string `default:"caller" enum:"caller,operator" placeholder:"ROLE" help:"caller, the default, may call methods; operator may also change the rules."`
	Output string `short:"o" placeholder:"DIR" help:"An empty or absent folder to write them to (default DIR/NAME)."`
}

func (*credentialsCommand) Help() string {
	return `The replicas need not be told. Credentials cannot be revoked.

	rulebook credentials maria --role operator --dir prod`
}

func (c *credentialsCommand) Run(ctx context.Context, out *console) error {
	file, err := cluster.Load(filepath.Join(c.Dir, cluster.FileName))
	if err != nil {
		return err
	}
	authority, err := cluster.LoadAuthority(filepath.Join(c.Dir, cluster.AuthorityFolder))
	if err != nil {
		return fmt.Errorf("%w\n--dir must hold the authority that `rulebook init` made", err)
	}
	credentials, err := authority.Issue(file, c.Name, cluster.Role(c.Role))
	if err != nil {
		return err
	}
	if c.Output == "" {
		c.Output = filepath.Join(c.Dir, c.Name)
	}
	if err := makeFolder(ctx, c.Output, credentials.Save); err != nil {
		return err
	}
	return out.result(map[string]string{"name": c.Name, "role": c.Role, "folder": c.Output}, func(w io.Writer) {
		fmt.Fprintf(w, "Admitted %s as %s. Pass --credentials %s.\n", c.Name, c.Role, c.Output)
	})
}
