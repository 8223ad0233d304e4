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

// archivedWrite returns the feed of an archive that holds one write.
func archivedWrite(t *testing.T) *archivedFeed {
	config, err := client.Load(filepath.Join(servertest.Start(t, true, "a").Dir, "operator"))
	if err != nil {
		t.Fatal(err)
	}
	a := &archivedFeed{place: t.TempDir(), out: new(output)}
	t.Cleanup(a.close)
	caller, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	vault, err := store.Open(a.place)
	if err != nil {
		t.Fatal(err)
	}
	archiving, stop := context.WithCancel(t.Context())
	defer stop()
	if err := archive.Run(archiving, archive.Config{
		Cluster: config, Store: vault, SnapshotEvery: time.Hour, Keep: time.Hour, AlarmAfter: time.Hour,
		Log: slog.New(slog.DiscardHandler), Ready: func(uint64) {
			defer stop()
			if _, err := caller.Call(t.Context(), "add", servertest.Change{Account: "ann", Amount: 1}, nil); err != nil {
				t.Error(err)
			}
		},
	}); err != nil {
		t.Fatal(err)
	}
	return a
}

// The exporter asks for a stretch again when Kafka has lost it.
func TestAnArchiveGivesAStretchAgain(t *testing.T) {
	a := archivedWrite(t)
	for reading := range 2 {
		var writes int
		for part, err := range a.parts(t.Context(), client.FeedQuery{}) {
			if writes += len(part.Writes); err != nil {
				t.Fatal(err)
			}
		}
		if writes != 1 {
			t.Errorf("reading %d gave %d writes", reading, writes)
		}
	}
}

func TestAnInterruptedReaderOfAnArchiveIsGivenNoMore(t *testing.T) {
	a := archivedWrite(t)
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
