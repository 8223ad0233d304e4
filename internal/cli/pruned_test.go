package cli

import (
	"context"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/server/servertest"
)

// overtaken is a store at which something happens before a reader looks for the log's end.
type overtaken struct {
	store.Store
	first func()
}

func (o overtaken) List(ctx context.Context, folder, after string) iter.Seq2[string, error] {
	if folder == "ends" {
		o.first()
	}
	return o.Store.List(ctx, folder, after)
}

// A large snapshot takes minutes to load, in which an archiver with a short --keep may remove the log after it.
func TestARestoreBeginsAgainIfItsLogIsPruned(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	config, err := client.Load(filepath.Join(servertest.Start(t, true, "a").Dir, "operator"))
	check(err)
	caller, err := client.New(config)
	check(err)
	defer caller.Close()
	place := t.TempDir()
	vault, err := store.Open(place)
	check(err)
	var written uint64
	archiveAWrite := func(snapshotEvery time.Duration) {
		answer, err := caller.Call(t.Context(), "add", servertest.Change{Account: "ann", Amount: 1}, nil)
		check(err)
		written = answer.Index
		archiving, stop := context.WithCancel(t.Context())
		defer stop()
		check(archive.Run(archiving, archive.Config{
			Cluster: config, Store: vault, SnapshotEvery: snapshotEvery, AlarmAfter: time.Hour,
			Log: slog.New(slog.DiscardHandler), Ready: func(uint64) { stop() },
		}))
	}
	archiveAWrite(1000000 * time.Hour)
	segments, err := filepath.Glob(filepath.Join(place, "log", "*", "*"))
	check(err)
	prune := sync.OnceFunc(func() {
		servertest.Eventually(t, "that log has been pruned", func() bool {
			archiveAWrite(time.Nanosecond)
			_, err := os.Stat(segments[len(segments)-1])
			return err != nil
		})
	})

	a, err := archive.Open(t.Context(), overtaken{vault, prune})
	check(err)
	state, err := replayArchive(t.Context(), new(output), a, node.End)
	check(err)
	defer state.Close()
	if state.Index() < written {
		t.Errorf("it gave index %d, and the archive holds %d", state.Index(), written)
	}
}
