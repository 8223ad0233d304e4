package cli

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/replica/wire"
	"example.com/rulebook/internal/server/servertest"
)

// Whoever is told that the archive is another cluster's will reset the exporter, and so skip writes that it holds.
func TestAFailureOfTheStoreIsNotTakenForAnotherCluster(t *testing.T) {
	place, index := archiveAWrite(t)
	before, _ := filepath.Glob(filepath.Join(place, "log", "*", "[0-9][0-9][0-9]"))
	for range len(before) + 4 {
		goOnInto(t, place, func(*wire.Seal) {})
	}
	// Only the search for where they part reads these.
	all, _ := filepath.Glob(filepath.Join(place, "log", "*", "[0-9][0-9][0-9]"))
	for _, name := range all[len(before) : len(all)-1] {
		if err := errors.Join(os.Remove(name), os.Mkdir(name, 0o700)); err != nil {
			t.Fatal(err)
		}
	}
	config, err := client.Load(filepath.Join(servertest.Start(t, true, "a").Dir, "operator"))
	if err != nil {
		t.Fatal(err)
	}
	live, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer live.Close()
	a := &archivedFeed{place: place, out: new(output)}
	defer a.close()
	servertest.Eventually(t, "a replica has answered", func() bool {
		for _, err = range a.keptBy(t.Context(), live, client.FeedQuery{After: index - 1, History: "third"}) {
		}
		refusal, refused := errors.AsType[*client.Error](err)
		return !refused || !refusal.Retryable
	})
	if !errors.Is(err, syscall.EISDIR) || errors.Is(err, errOtherSide) {
		t.Errorf("it ended with: %v", err)
	}
}
