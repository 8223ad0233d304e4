package node

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// A replica that hung instead would keep its connections open, and nothing would restart it.
func TestAPanicInTheLoopEndsTheProcess(t *testing.T) {
	const child, planted = "RULEBOOK_TEST_PANICS", "a planted panic"
	if os.Getenv(child) != "" {
		n := &Node{turns: newTurns(), stopped: make(chan struct{}), world: &world{}}
		n.events = newQueue[func()](n.turns.wake)
		n.events.put(func() { panic(planted) })
		n.keepTurning()
	}
	process := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
	process.Env = append(os.Environ(), child+"=1")
	output, err := process.CombinedOutput()
	if err == nil || !strings.Contains(string(output), "panic: "+planted) {
		t.Fatalf("the process ended with %v, and printed:\n%.1000s", err, output)
	}
}
