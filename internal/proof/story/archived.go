package story

import (
	"context"
	"fmt"
	"strings"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/archive/store"
)

// archived FOLDER CLUSTER waits until an archive holds all that a cluster has answered. That is named by an address, or by credentials.
func archived(ts *testscript.TestScript, _ bool, args []string) {
	ctx, config, err := context.Background(), client.Addresses(args[1]), error(nil)
	if !strings.Contains(args[1], ":") {
		config, err = client.Load(ts.MkAbs(args[1]))
		ts.Check(err)
	}
	config.Timeout = Patience
	c, err := client.New(config)
	ts.Check(err)
	defer c.Close()
	answered, err := c.FreshStatus(ctx)
	ts.Check(err)
	ts.Check(c.Ping(ctx)) // whose batch attests the others
	folder, err := store.Open(ts.MkAbs(args[0]))
	ts.Check(err)
	a, err := archive.Open(ctx, folder)
	ts.Check(err)
	Eventually(ts, "^true", func() string {
		head, _, err := a.Survey(ctx)
		return fmt.Sprint(head.Index > answered.Index, head, err)
	})
}
