package node

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/rulebook/internal/node/storage"
	"example.com/rulebook/internal/replica/consensus"
)

type onWrite func()

func (f onWrite) Write(b []byte) (int, error) { f(); return len(b), nil }

// It lowers the limit of the whole process, so it must not run in parallel.
func TestAFirstProofOutlastsAShortageOfOpenFiles(t *testing.T) {
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	relent := func() { syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual) }
	defer relent()
	dir, log := t.TempDir(), slog.New(slog.NewTextHandler(onWrite(relent), &slog.HandlerOptions{Level: slog.LevelWarn}))
	stored, err := storage.Open(vfs.NewMem(), "data", storage.Identity{Cluster: "c", Replica: "a1"}, log)
	if err != nil {
		t.Fatal(err)
	}
	defer stored.Close()
	stored.WaitForFiles(t.Context())
	d := &disk{Disk: stored, dir: dir, here: "this machine"}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	if err := d.Save([]consensus.Write{{Proven: true}}); err != nil {
		t.Error(err)
	}
}
