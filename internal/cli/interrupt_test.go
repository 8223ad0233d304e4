package cli

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// Loading a large backup takes minutes, so it must read no further once it is interrupted.
func TestAnInterruptEndsTheLoadOfABackup(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "monday.backup"))
	if err == nil {
		defer file.Close()
		_, err = file.Write(make([]byte, 1<<20))
	}
	if err != nil {
		t.Fatal(err)
	}
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	if err := new(backupReport).verify(ctx, file); !errors.Is(err, context.Canceled) {
		t.Errorf("verifying it ended with: %v", err)
	}
	if _, err := new(cutoff).load(ctx, new(output), archiveChecker{}, file.Name()); !errors.Is(err, context.Canceled) {
		t.Errorf("loading it for a restore ended with: %v", err)
	}
}
