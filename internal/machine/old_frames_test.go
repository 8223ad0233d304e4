package machine

import (
	"testing"

	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/sandbox"
)

// A version with huge frames, which an earlier release let in, meets the meter's limit on the stack before an engine's.
func TestAVersionWithWideFramesFailsOneCommand(t *testing.T) {
	m, err := New(Genesis{Voters: 1, Module: wideCalls(1000)}, Options{Loader: oneEngine{Screened: true}})
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	if r := receiptOf(t, m, command.Command{Body: command.Call{Method: "recurse"}}); r.Reason != sandbox.StackOverflow {
		t.Errorf("got %+v", r)
	}
}
