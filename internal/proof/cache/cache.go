// Package cache lets tests share what is slow to make: programs, modules, and the modules' machine code.
//
// Importing it turns it on for the whole process. Each entry is named by a hash of its sources.
// It holds machine code that nothing checks, so the product never imports it. Nor do the drills, which time
// real compilations, or the tests of the build and the compiler. journal/a-faster-ci.md has what it saves.
//
// The entries are kept in $RULEBOOK_TEST_CACHE, or else in the user's cache folder, where they last for a week.
// Remove that folder after changing wazero's version, or how package build edits Go's runtime. CI starts with an empty one.
package cache

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/rogpeppe/go-internal/lockedfile"
	"github.com/tetratelabs/wazero"

	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/sandbox"
)

const (
	variable = "RULEBOOK_TEST_CACHE"
	lifetime = 7 * 24 * time.Hour
)

var folder = os.Getenv(variable)

func init() {
	if folder == "" {
		folder = usualFolder()
		os.Setenv(variable, folder) // for the programs that a test starts, perhaps with another home
	}
	code, err := wazero.NewCompilationCacheWithDir(folder)
	if err != nil {
		panic(fmt.Sprintf("the tests need a folder for their cache, so set %s: %v", variable, err))
	}
	sandbox.KeepCode(code)
	build.KeepModules(module)
}

// usualFolder returns this week's folder, and removes those that nobody has added to for a whole lifetime.
func usualFolder() string {
	user, err := os.UserCacheDir()
	if err != nil {
		panic(fmt.Sprintf("the tests need a folder for their cache, so set %s: %v", variable, err))
	}
	year, week := time.Now().ISOWeek()
	current := filepath.Join(user, "rulebook-tests", fmt.Sprint(year, "-", week))
	all, _ := filepath.Glob(filepath.Join(filepath.Dir(current), "*"))
	for _, other := range all {
		if info, err := os.Stat(other); err == nil && other != current && time.Since(info.ModTime()) > lifetime {
			os.RemoveAll(other)
		}
	}
	return current
}

// entry returns the path for a key, and holds it against other processes until unlock is called.
func entry(kind string, key ...any) (path string, unlock func(), err error) {
	path = filepath.Join(folder, fmt.Sprintf("%s-%x", kind, sha256.Sum256(fmt.Appendf(nil, "%q", key))))
	unlock, err = lockedfile.MutexAt(path + ".lock").Lock()
	return path, unlock, err
}

// module returns the module that was made from a recipe, and calls compile if there is none.
func module(recipe []byte, compile func() ([]byte, error)) ([]byte, error) {
	path, unlock, err := entry("module", recipe)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if wasm, err := os.ReadFile(path); err == nil {
		return wasm, nil
	}
	wasm, err := compile()
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(path+".part", wasm, 0o600); err != nil {
		return nil, err
	}
	return wasm, os.Rename(path+".part", path)
}
