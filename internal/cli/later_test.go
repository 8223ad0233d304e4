package cli

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/replica/wire"
	"example.com/rulebook/internal/server/servertest"
)

// archiveAWrite returns an archive that holds one call's write, and a command after it.
func archiveAWrite(t *testing.T) (place string, index uint64) {
	config, err := client.Load(filepath.Join(servertest.Start(t, true, "a").Dir, "operator"))
	if err != nil {
		t.Fatal(err)
	}
	caller, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	place = t.TempDir()
	vault, err := store.Open(place)
	if err != nil {
		t.Fatal(err)
	}
	archiving, stop := context.WithCancel(t.Context())
	defer stop()
	ready, ended := make(chan uint64, 1), make(chan error, 1)
	go func() {
		ended <- archive.Run(archiving, archive.Config{
			Cluster: config, Store: vault, SnapshotEvery: time.Hour, Keep: time.Hour, AlarmAfter: time.Hour,
			Log: slog.New(slog.DiscardHandler), Ready: func(index uint64) { ready <- index },
		})
	}()
	servertest.Eventually(t, "the archiver is ready", func() bool { return len(ready)+len(ended) > 0 })
	answer, err := caller.Call(t.Context(), "add", servertest.Change{Account: "ann", Amount: 1}, nil)
	pinged := caller.Ping(t.Context())
	stop()
	if err := errors.Join(err, pinged, <-ended); err != nil {
		t.Fatal(err)
	}
	return place, answer.Index
}

// goOnInto adds a segment of the history "new", which has kept every batch. Its seal is the replay's, once changed.
func goOnInto(t *testing.T, place string, change func(*wire.Seal)) (undo func()) {
	opened, err := archiveChecker{}.open(t.Context(), place)
	if err != nil {
		t.Fatal(err)
	}
	state, err := opened.Load(t.Context(), node.End)
	if err != nil {
		t.Fatal(err)
	}
	defer state.Close()
	if _, err := state.Advance(t.Context(), node.End, nil); err != nil {
		t.Fatal(err)
	}
	seal := wire.Seal{Index: state.Position().Index, Hash: state.Machine().Chain()}
	change(&seal)
	names, _ := filepath.Glob(filepath.Join(place, "log", "*", "[0-9][0-9][0-9]"))
	last, err := os.ReadFile(names[len(names)-1])
	if err != nil {
		t.Fatal(err)
	}
	var manifest struct{ Cluster string }
	text, err := os.ReadFile(filepath.Join(place, "archive.json"))
	if err := errors.Join(err, json.Unmarshal(text, &manifest)); err != nil {
		t.Fatal(err)
	}
	data, _ := json.Marshal(map[string]any{
		"cluster": manifest.Cluster, "history": "new", "number": len(names) + 1, "previous": hex.EncodeToString(last[len(last)-sha256.Size:]),
		"after": state.Position(), "after_index": state.Index(), "index": state.Index(), "seal": seal,
	})
	data = append(data, '\n')
	sum := sha256.Sum256(data)
	name := filepath.Join(filepath.Dir(names[0]), fmt.Sprintf("%03d", len(names)+1))
	if err := os.WriteFile(name, append(data, sum[:]...), 0o600); err != nil {
		t.Fatal(err)
	}
	return func() { os.Remove(name) }
}

// Promise 79. A resolve keeps the batches, and may replace results that the old history had sealed.
func TestALaterHistoryNamesOnlyResultsThatItHasSealed(t *testing.T) {
	place, index := archiveAWrite(t)
	for _, c := range []struct {
		name   string
		change func(*wire.Seal)
		kept   bool
	}{
		{"the same results", func(*wire.Seal) {}, true},
		{"other results", func(s *wire.Seal) { s.Hash[0]++ }, false},
		{"no seal", func(s *wire.Seal) { *s = wire.Seal{} }, false},
	} {
		undo := goOnInto(t, place, c.change)
		for _, until := range []uint64{0, index} {
			a := &archivedFeed{place: place, out: new(output)}
			var given bool
			var failed error
			for part, err := range a.parts(t.Context(), client.FeedQuery{After: index - 1, Until: until, History: "new"}) {
				given, failed = given || len(part.Writes) > 0 && part.History == "new", err
			}
			a.close()
			if given && !c.kept {
				t.Errorf("%s, until %d: the write was given as new's", c.name, until)
			} else if given != c.kept || (failed == nil) != c.kept {
				t.Errorf("%s, until %d: given is %v, and the error %v", c.name, until, given, failed)
			}
		}
		undo()
	}
}

// Release 1.1.0 keeps the seal that it had while idle, and saves it before the new history's first batches.
func TestASealFromBeforeASegmentsEndConfirmsNoLaterHistory(t *testing.T) {
	place, index := archiveAWrite(t)
	goOnInto(t, place, func(s *wire.Seal) { s.Index = 1 })
	opened, err := archiveChecker{}.open(t.Context(), place)
	if err != nil {
		t.Fatal(err)
	}
	if confirmed, err := opened.ConfirmLater(t.Context(), index-1, "new"); confirmed {
		t.Errorf("the results were confirmed: %v", err)
	}
}
