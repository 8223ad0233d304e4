package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"example.com/rulebook/api/protocol"
)

type downloadCommand struct {
	Version uint32 `arg:"" help:"Any version that the cluster has had."`
	Output  string `short:"o" placeholder:"FILE" help:"Where to write the module (default version-N.wasm)."`
	target
}

func (*downloadCommand) Help() string {
	return `The bytes are those that ran, checked against the hash in "rulebook versions". Compare them with a build of the sources, start a test from them, or upgrade to them.

	rulebook download 2 -o v2.wasm`
}

func (c *downloadCommand) Run(ctx context.Context, out *output) error {
	cluster, _, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	module, err := cluster.Download(ctx, c.Version)
	if err != nil {
		return err
	}
	path, hash := cmp.Or(c.Output, fmt.Sprintf("version-%d.wasm", c.Version)), protocol.HashOf(module)
	if err := writeModule(path, module); err != nil {
		return err
	}
	return out.result(map[string]any{"file": path, "version": c.Version, "module": hash, "size": len(module)}, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s: version %d, %s bytes.\nIts SHA-256 is %v.\n", path, c.Version, count(uint64(len(module))), hash)
	})
}
