//go:build tools

package clients_test

import (
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

// TestGuide runs the programs of docs/clients.md against `rulebook dev`, in a new project outside the repository.
func TestGuide(t *testing.T) {
	t.Parallel()
	guide, err := os.ReadFile("../../docs/clients.md")
	check(t, err)

	// guide LANGUAGE BLOCK FILE installs the client in LANGUAGE/client, and runs the guide's program from that kind of block.
	follow := func(ts *testscript.TestScript, _ bool, args []string) {
		c := toolchains[slices.IndexFunc(toolchains, func(c *toolchain) bool { return c.name == args[0] })]
		block := regexp.MustCompile("(?s)```" + args[1] + "\n(.*?)```").FindSubmatch(guide)
		ts.Check(c.install(ts.MkAbs(c.name)))
		line, err := c.add(ts.MkAbs(c.name), args[2], block[1])
		ts.Check(err)
		ts.Check(ts.Exec(line[0], line[1:]...))
	}
	story.Run(t, testscript.Params{Dir: "testdata/guide", Cmds: map[string]func(*testscript.TestScript, bool, []string){"guide": follow}})
}
