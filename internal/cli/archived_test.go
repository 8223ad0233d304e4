package cli

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/server/servertest"
)

func TestAnInterruptedReaderOfAnArchiveIsGivenNoMore(t *testing.T) {
	config, err := client.Load(filepath.Join(servertest.Start(t, true, "a").Dir, "operator"))
	if err != nil {
		t.Fatal(err)
	}
	a := &archivedFeed{place: t.TempDir(), out: new(output)}
	defer a.close()
	vault, err := store.Open(a.place)
	if err != nil {
		t.Fatal(err)
	}
	archiving, stop := context.WithCancel(t.Context())
	defer stop()
	if err := archive.Run(archiving, archive.Config{
		Cluster: config, Store: vault, SnapshotEvery: time.Hour, Keep: time.Hour, AlarmAfter: time.Hour,
		Log: slog.New(slog.DiscardHandler), Ready: func(uint64) { stop() },
	}); err != nil {
		t.Fatal(err)
	}

	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	for _, err := range a.parts(ctx, client.FeedQuery{FromNow: true}) { // which panics if it yields again
		if err != nil {
			t.Fatal(err)
		}
		interrupt()
		break
	}
}
