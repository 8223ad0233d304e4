package story

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/crash"
)

// reportCrashes fails a script if one of its programs crashes or meets a data race, even one that is killed or is meant to fail.
func reportCrashes(env *testscript.Env) {
	// Scripts list and copy their own folder, so these files lie apart.
	traces := filepath.Join(bin, "crashes-"+filepath.Base(filepath.Dir(env.WorkDir))+"-"+filepath.Base(env.WorkDir))
	env.Setenv(crash.Variable, traces)
	env.Setenv("GORACE", "atexit_sleep_ms=0 log_path="+traces)
	env.Defer(func() {
		logs, _ := filepath.Glob(traces + ".*")
		filepath.WalkDir(env.WorkDir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.IsDir() && entry.Name() == "data" { // whose logs are Raft's
				return filepath.SkipDir
			} else if err == nil && entry.Type().IsRegular() && (entry.Name() == "log" || strings.HasSuffix(path, ".log")) {
				logs = append(logs, path)
			}
			return nil
		})
		for _, log := range append(logs, traces) {
			if err := crashIn(log); err != nil {
				env.T().Fatal(err)
			}
		}
	})
}

func crashIn(log string) error {
	output, _ := os.ReadFile(log) // A program that never ran has not crashed.
	return crash.In(filepath.Base(log), output)
}
