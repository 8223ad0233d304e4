package cli

import (
	"os"
	"path/filepath"
	"testing"
)

func TestDevShowsTheWholeTraceOfAReplicaThatCrashed(t *testing.T) {
	const trace = "panic: runtime error\n\ngoroutine 9 [running]:\ncreated by node.(*programs).Load"
	for log, want := range map[string]string{
		"time=1 msg=started\n" + trace + "\n":                   trace,
		trace + "\ntime=2 msg=started\nrulebook: port in use\n": "rulebook: port in use",
	} {
		path := filepath.Join(t.TempDir(), logName)
		if err := os.WriteFile(path, []byte(log), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := lastWords(path); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
