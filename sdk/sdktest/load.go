package sdktest

import (
	"context"
	"path/filepath"
	"sync"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/sandbox"
)

// Modules by path and programs by hash last as long as the test binary.
var modules, programs, profiled sync.Map

// once returns the results of the first f that was given for key.
func once[T any](cache *sync.Map, key any, f func() (T, error)) (T, error) {
	first, _ := cache.LoadOrStore(key, sync.OnceValues(f))
	return first.(func() (T, error))()
}

type built struct {
	module   []byte
	warnings []string
}

// build returns the module for rules, and logs any warnings about their source.
func (b *Book) build(rules string) []byte {
	b.t.Helper()
	path, err := filepath.Abs(rules)
	b.must(err)
	result, err := once(&modules, path, func() (built, error) {
		sources := build.Sources(context.Background(), path)
		module, err := build.Module(context.Background(), path)
		return built{module, build.Warnings(sources)}, err
	})
	b.must(err)
	b.warn(result.warnings)
	return result.module
}

func (b *Book) warn(warnings []string) {
	b.t.Helper()
	for _, warning := range warnings {
		b.t.Log("warning:", warning)
	}
}

type loader struct{}

func (loader) Load(h protocol.Hash, wasm []byte) (*sandbox.Program, error) {
	return once(&programs, h, func() (*sandbox.Program, error) { return sandbox.Load(wasm, sandbox.Options{}) })
}
