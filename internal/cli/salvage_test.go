package cli

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/server/servertest"
)

// A large archive takes minutes to load, and a survivor goes on writing snapshots.
func TestSalvageBeginsAgainIfTheSurvivorWritesAnotherSnapshot(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	operator := filepath.Join(servertest.Start(t, true, "a").Dir, "operator")
	config, err := client.Load(operator)
	check(err)
	caller, err := client.New(config)
	check(err)
	defer caller.Close()
	place := t.TempDir()
	vault, err := store.Open(place)
	check(err)
	archiving, stop := context.WithCancel(t.Context())
	defer stop()
	check(archive.Run(archiving, archive.Config{
		Cluster: config, Store: vault, SnapshotEvery: time.Hour, AlarmAfter: time.Hour,
		Log: slog.New(slog.DiscardHandler), Ready: func(uint64) { stop() },
	}))

	// A pipe in place of the manifest holds salvage up, once it has looked at the survivor's snapshot.
	manifest := filepath.Join(place, "archive.json")
	content, err := os.ReadFile(manifest)
	check(errors.Join(err, os.Rename(manifest, manifest+".real"), syscall.Mkfifo(manifest, 0o600)))
	var written uint64
	var history string
	meanwhile := make(chan error, 1)
	go func() {
		pipe, openErr := os.OpenFile(manifest, os.O_WRONLY, 0)
		answer, callErr := caller.Call(t.Context(), "add", servertest.Change{Account: "ann", Amount: 1}, nil)
		written, history = answer.Index, answer.History
		snapshotErr := caller.Backup(t.Context(), "a1", io.Discard)
		_, writeErr := pipe.Write(content)
		meanwhile <- errors.Join(openErr, callErr, snapshotErr, writeErr, os.Rename(manifest+".real", manifest), pipe.Close())
	}()

	file := filepath.Join(t.TempDir(), "rescued")
	salvage := salvageCommand{File: file, From: "a1", Archive: place, target: target{Credentials: operator, Timeout: time.Minute}}
	check(salvage.Run(t.Context(), new(output)))
	check(<-meanwhile)
	var fed []uint64
	check(readSalvaged(t.Context(), file+".feed", client.FeedQuery{After: written - 1, Until: written, History: history}, func(part client.FeedPart) {
		for _, w := range part.Writes {
			fed = append(fed, w.Index)
		}
	}))
	if len(fed) != 1 || fed[0] != written {
		t.Errorf("the feed has the writes %v, want %d", fed, written)
	}
}
