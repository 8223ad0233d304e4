// Package recovering holds the test of the stories about damage, and recovering from it.
package recovering

import (
	"context"
	"fmt"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/story"
)

func TestMain(m *testing.M) { story.Main(m) }

func TestScripts(t *testing.T) {
	story.Run(t, testscript.Params{Dir: "../testdata/scripts/recovering", Cmds: map[string]func(*testscript.TestScript, bool, []string){"vouch-directly": vouchDirectly}})
}

// vouch-directly CREDENTIALS NAME asks one replica, without the checks of the command, and accepts no loss.
func vouchDirectly(ts *testscript.TestScript, refused bool, args []string) {
	config, err := client.Load(ts.MkAbs(args[0]))
	ts.Check(err)
	c, err := client.New(config)
	ts.Check(err)
	defer c.Close()
	err = c.Vouch(context.Background(), args[1])
	if fmt.Fprintln(ts.Stderr(), err); refused != (err != nil) {
		ts.Fatalf("the error is %v", err)
	}
}
