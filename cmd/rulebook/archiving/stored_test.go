package archiving

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

// The archives in testdata/stored are as earlier releases left them, less some snapshots, and must never change.
// Each is of one replica that filled 20,040 jars under testdata/jars/v1, and went on to testdata/jars/mended.
func TestArchivesOfEarlierReleasesOpenWhole(t *testing.T) {
	stored, err := filepath.Abs("../testdata/stored")
	if err != nil {
		t.Fatal(err)
	}
	story.Run(t, testscript.Params{
		Dir:   "../testdata/scripts/stored",
		Cmds:  map[string]func(*testscript.TestScript, bool, []string){"lines-hash-to": linesHashTo},
		Setup: func(env *testscript.Env) error { env.Setenv("STORED", stored); return nil },
	})
}

var laterMarks = regexp.MustCompile(`(?m)(,"provisional":true)?,"layouts":\{"record":\d+\}\}$`)

// lines-hash-to FILE SUM checks the SHA-256 of a file's lines, once they are sorted. It leaves out the mark of an unstored conversion, and the layouts, which earlier releases lacked.
func linesHashTo(ts *testscript.TestScript, _ bool, args []string) {
	lines := slices.Sorted(strings.Lines(laterMarks.ReplaceAllString(ts.ReadFile(args[0]), "}")))
	if sum := fmt.Sprintf("%x", sha256.Sum256([]byte(strings.Join(lines, "")))); sum != args[1] {
		ts.Fatalf("the %d lines of %s hash to %s", len(lines), args[0], sum)
	}
}
