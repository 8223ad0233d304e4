package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"example.com/rulebook/internal/cluster"
)

type credentialsCommand struct {
	Name      string `arg:"" help:"Who they are for. An operator's name is recorded with each upgrade. An observer is NAME@SITE=HOST:CLIENTPORT:PEERPORT."`
	Dir       string `required:"" placeholder:"DIR" help:"The folder made by init, with cluster.json and authority/."`
	Role      string `default:"caller" enum:"caller,operator,observer" placeholder:"ROLE" help:"caller, the default, may call methods; operator may also change the rules; observer is a replica without a vote."`
	FrontDoor bool   `help:"List the observer in DIR/caller and DIR/operator, so that clients with those files send it commands."`
	Output    string `short:"o" placeholder:"DIR" help:"An empty or absent folder to write them to (default DIR/NAME)."`
}

func (*credentialsCommand) Help() string {
	return `The replicas need not be told. Only ` + "`rulebook rotate`" + ` revokes credentials. A voter's name gives that voter's, for a new machine.

	rulebook credentials maria --role operator --dir prod
	rulebook credentials o1@A=10.0.1.9:7100:7200 --role observer --dir prod`
}

func (c *credentialsCommand) Run(ctx context.Context, out *output) error {
	file, err := cluster.Load(filepath.Join(c.Dir, cluster.FileName))
	if err != nil {
		return fmt.Errorf("%w\n--dir must be the folder that `rulebook init` made", err)
	}
	authority, err := cluster.LoadAuthority(filepath.Join(c.Dir, cluster.AuthorityFolder))
	if err != nil {
		return fmt.Errorf("%w\n--dir must hold the authority that `rulebook init` made", err)
	}
	var observer cluster.Replica
	advice := "Pass --credentials"
	if cluster.Role(c.Role) == cluster.Observer {
		if observer, err = parseReplica(c.Name); err != nil {
			return err
		}
		file, c.Name, advice = file.With(observer), observer.Name, "On its machine, run rulebook serve --dir"
	} else if c.FrontDoor || strings.Contains(c.Name, "=") {
		return errors.New("only an observer has an address here, or can be a front door: add --role observer")
	} else if _, voter := file.Number(c.Name); voter {
		c.Role, advice = string(cluster.Voter), "On its machine, run rulebook serve --dir"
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
	if c.FrontDoor {
		if err := cluster.ListFrontDoor(c.Dir, observer); err != nil {
			return err
		}
	}
	return out.result(map[string]string{"name": c.Name, "role": c.Role, "folder": c.Output}, func(w io.Writer) {
		fmt.Fprintf(w, "Admitted %s as %s. %s %s.\n", c.Name, c.Role, advice, c.Output)
	})
}
