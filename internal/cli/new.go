package cli

import (
	"context"
	"fmt"
	"io"
	"path/filepath"

	"example.com/rulebook/internal/cli/project"
)

type newCommand struct {
	Dir string `arg:"" help:"A folder that is empty or absent. It gives the rules their name."`
}

func (*newCommand) Help() string {
	return `The project is a Go module with working rules, a test, and its own copy of the SDK, the test kit and the Go client. It needs only Go. The first "go test" downloads the few libraries that the sandbox uses; building the rules downloads nothing.

	rulebook new cafe`
}

func (c *newCommand) Run(ctx context.Context, out *output) error {
	dir, err := filepath.Abs(c.Dir)
	if err != nil {
		return err
	}
	name := project.Name(dir)
	if err := makeFolder(ctx, c.Dir, func(draft string) error { return project.Write(draft, name) }); err != nil {
		return err
	}
	return out.result(map[string]string{"dir": dir, "name": name}, func(w io.Writer) {
		fmt.Fprintf(w, "The rules are in %s. In that folder, try `go test`, and then `rulebook dev --rules .`\n", filepath.Join(c.Dir, "main.go"))
	})
}
