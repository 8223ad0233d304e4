package rig

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"time"
)

const victimVariable = "DRILL_TEST_VICTIM"

func TestMain(m *testing.M) {
	RunSidecar()
	if parent := os.Getenv(victimVariable); parent != "" {
		beVictim(parent)
	}
	os.Exit(m.Run())
}

// beVictim opens a workshop with a stopped process in it, and waits to be killed.
func beVictim(parent string) {
	w, err := Open(parent)
	if err != nil {
		panic(err)
	}
	sleeper := w.command(context.Background(), "sleep", "600")
	sleeper.Stdout = os.Stdout
	if err := sleeper.Start(); err != nil {
		panic(err)
	}
	sleeper.Process.Signal(syscall.SIGSTOP)
	fmt.Println("ready")
	time.Sleep(time.Hour)
}

func TestNothingOutlivesADrillThatIsKilled(t *testing.T) {
	parent := t.TempDir()
	output, input, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	victim := exec.Command(os.Args[0])
	victim.Env = append(os.Environ(), victimVariable+"="+parent)
	victim.Stdout, victim.Stderr = input, input
	if err := victim.Start(); err != nil {
		t.Fatal(err)
	}
	input.Close()
	lines := bufio.NewReader(output)
	if line, err := lines.ReadString('\n'); line != "ready\n" {
		t.Errorf("the victim said %q: %v", line, err)
	}
	victim.Process.Kill()
	victim.Wait()
	// The pipe ends only when the sleeper and both sidecars, which all hold it, have ended.
	if rest, _ := io.ReadAll(lines); len(rest) > 0 {
		t.Errorf("a sidecar said %q", rest)
	}
	if left, _ := os.ReadDir(parent); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}

func TestAnotherReleaseRunsOurRulesOnItsOwnSDK(t *testing.T) {
	w, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	other, theirs := t.TempDir(), &fstest.MapFile{Data: []byte("theirs")}
	if err := os.CopyFS(other, fstest.MapFS{"go.mod": theirs, "sdk/sdk.go": theirs, lanterna + "/RULES.md": theirs}); err != nil {
		t.Fatal(err)
	}
	if err := w.UseSource(other); err != nil {
		t.Fatal(err)
	}
	for path, want := range map[string]string{"RULES.md": "# Lanterna", "../../go.mod": "theirs", "../../sdk/sdk.go": "theirs"} {
		if got, err := os.ReadFile(filepath.Join(w.rules, path)); err != nil || !strings.HasPrefix(string(got), want) {
			t.Errorf("%s begins %.20q: %v", path, got, err)
		}
	}
}
