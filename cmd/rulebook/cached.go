//go:build cached

package main

import (
	"os"
	"runtime/debug"

	_ "example.com/rulebook/internal/proof/cache" // only the scripts' tests build with this tag
	"example.com/rulebook/internal/proof/crash"
)

// A script would otherwise take a crash for the failure that it expects.
func init() {
	if file, err := os.OpenFile(os.Getenv(crash.Variable), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil {
		debug.SetCrashOutput(file, debug.CrashOptions{})
		file.Close()
	}
}
