package sdktest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/sandbox"
)

// Modules by path and programs by hash last as long as the test binary.
var modules, programs sync.Map

// once returns the results of the first f that was given for key.
func once[T any](cache *sync.Map, key any, f func() (T, error)) (T, error) {
	first, _ := cache.LoadOrStore(key, sync.OnceValues(f))
	return first.(func() (T, error))()
}

func buildOnce(rules string) ([]byte, error) {
	path, err := filepath.Abs(rules)
	if err != nil {
		return nil, err
	}
	return once(&modules, path, func() ([]byte, error) {
		watchSources(path)
		return build.Module(context.Background(), path)
	})
}

// watchSources lists each folder that the rules are built from. The go command notices that, and so
// does not answer from its cache of test results once one of them has changed.
func watchSources(folder string) {
	list := exec.Command("go", "list", "-deps", "-f", "{{if not .Standard}}{{.Dir}}{{end}}")
	list.Dir = folder
	folders, _ := list.Output() // the build explains any trouble
	for line := range strings.Lines(string(folders)) {
		os.ReadDir(strings.TrimSpace(line))
	}
}

type loader struct{}

func (loader) Load(h protocol.Hash, wasm []byte) (*sandbox.Program, error) {
	return once(&programs, h, func() (*sandbox.Program, error) { return sandbox.Load(wasm, sandbox.Options{}) })
}
