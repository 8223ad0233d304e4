package story

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/rogpeppe/go-internal/testscript"
)

// lines FILE N TEXT... writes each text as a line, N times over. Each # becomes the number of the round.
func lines(ts *testscript.TestScript, _ bool, args []string) {
	n, err := strconv.Atoi(args[1])
	ts.Check(err)
	var text strings.Builder
	for round := range n {
		text.WriteString(strings.ReplaceAll(strings.Join(args[2:], "\n")+"\n", "#", strconv.Itoa(round+1)))
	}
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), []byte(text.String()), 0o644))
}

// kill-after N PROGRAM ARGUMENTS... kills a program once it has printed N lines. It cannot get much further, since nobody reads more.
func killAfter(ts *testscript.TestScript, _ bool, args []string) {
	n, err := strconv.Atoi(args[0])
	ts.Check(err)
	cmd := exec.Command(filepath.Join(bin, args[1]), args[2:]...)
	cmd.Dir, cmd.Env = ts.MkAbs("."), append(cmd.Environ(), "RULEBOOK_ADDR="+ts.Getenv("RULEBOOK_ADDR"), "RULEBOOK_CREDENTIALS=")
	output, err := cmd.StdoutPipe()
	ts.Check(err)
	ts.Check(cmd.Start())
	for printed := bufio.NewScanner(output); n > 0 && printed.Scan(); {
		n--
	}
	cmd.Process.Kill()
	if cmd.Wait(); n > 0 {
		ts.Fatalf("%s ended by itself: %v", args[1], cmd.ProcessState)
	}
}
