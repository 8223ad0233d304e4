package cli

import (
	"context"
	"fmt"
	"io"
	"path/filepath"

	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/node"
)

// founding is what init and restore share: where a new cluster goes, and who is in it.
type founding struct {
	Dir      string   `required:"" placeholder:"DIR" help:"An empty or absent folder to make the cluster in."`
	Replicas []string `name:"replica" required:"" placeholder:"NAME@SITE=HOST:CLIENTPORT:PEERPORT" help:"A voter. Give one for each."`
}

// found makes a cluster with a new id and authority, whose disks writeDisks writes.
func (c *founding) found(ctx context.Context, out *output, writeDisks func(dir string, f cluster.File) error) error {
	replicas := make([]cluster.Replica, len(c.Replicas))
	for i, text := range c.Replicas {
		var err error
		if replicas[i], err = cluster.ParseReplica(text); err != nil {
			return err
		}
	}
	file, err := cluster.New(replicas)
	if err != nil {
		return err
	}
	err = makeFolder(ctx, c.Dir, func(draft string) error {
		if err := cluster.Init(draft, file); err != nil {
			return err
		}
		return writeDisks(draft, file)
	})
	if err != nil {
		return err
	}
	return out.result(file, func(w io.Writer) { showFounded(w, c.Dir, file) })
}

func showFounded(w io.Writer, dir string, file cluster.File) {
	fmt.Fprintf(w, "Made cluster %s in %s.\n\nMove each replica's folder to its machine, and start it there:\n", file.ID, dir)
	for _, r := range file.Replicas {
		fmt.Fprintf(w, "  rulebook serve --dir %s\t# %s, site %s\n", filepath.Join(dir, r.Name), r.Client, r.Site)
	}
	fmt.Fprintf(w, "\nThe other folders:\n")
	fmt.Fprintf(w, "  %s\tmay call methods (pass it as --credentials)\n", filepath.Join(dir, string(cluster.Caller)))
	fmt.Fprintf(w, "  %s\tmay also change the rules\n", filepath.Join(dir, string(cluster.Operator)))
	fmt.Fprintf(w, "  %s\tcan admit anyone: keep it offline\n", filepath.Join(dir, cluster.AuthorityFolder))
}

type initCommand struct {
	founding
	Rules string `required:"" placeholder:"RULES" help:"Version 1: a Go package folder or a .wasm file."`
}

func (*initCommand) Help() string {
	return `Run it once, anywhere. It makes a folder for each replica, with that replica's credentials and first disk.

	rulebook init --dir prod --rules ./rules \
	  --replica a1@A=10.0.1.1:7100:7200 \
	  --replica b1@B=10.0.2.1:7100:7200 \
	  --replica c1@C=10.0.3.1:7100:7200`
}

func (c *initCommand) Run(ctx context.Context, out *output) error {
	return c.found(ctx, out, func(dir string, f cluster.File) error { return createDisks(ctx, dir, f, c.Rules) })
}

func createDisks(ctx context.Context, dir string, f cluster.File, rules string) error {
	module, err := build.Module(ctx, rules)
	if err != nil {
		return err
	}
	return node.CreateDisks(dir, f, module)
}
