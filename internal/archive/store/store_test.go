package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/iotest"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func list(t *testing.T, s Store, folder, after string) (names []string) {
	for name, err := range s.List(t.Context(), folder, after) {
		must(t, err)
		names = append(names, name)
	}
	return names
}

// conforms holds an empty store to what the interface promises.
func conforms(t *testing.T, s Store) {
	ctx := t.Context()
	if _, err := Read(ctx, s, "log/0/1"); !errors.Is(err, fs.ErrNotExist) || list(t, s, "log", "") != nil {
		t.Fatalf("an empty store gave %v", err)
	}

	must(t, s.Create(ctx, "logbook", nil))
	names := []string{"log/0/1", "log/0/2", "log/1/0", "log/1/1", "log/2/0"}
	for _, name := range names {
		results := make([]error, 7)
		var all sync.WaitGroup
		for i := range results {
			all.Go(func() { results[i] = s.Create(ctx, name, fmt.Append(nil, i)) })
		}
		all.Wait()
		winner := slices.Index(results, nil)
		losers := slices.DeleteFunc(slices.Clone(results), func(err error) bool { return !errors.Is(err, fs.ErrExist) })
		if data, err := Read(ctx, s, name); err != nil || string(data) != fmt.Sprint(winner) || len(losers) != len(results)-1 {
			t.Errorf("a race ended with %v, and left %q, %v", results, data, err)
		}
	}
	for i, after := range append([]string{""}, names...) {
		if got := list(t, s, "log", after); !slices.Equal(got, names[i:]) {
			t.Errorf("after %q come %q", after, got)
		}
	}

	large := make([]byte, 2*partBytes+5)
	rand.NewChaCha8([32]byte{}).Read(large)
	broken := io.ErrUnexpectedEOF // which must not pass for the end
	if err := s.Upload(ctx, "large/a", io.MultiReader(bytes.NewReader(large), iotest.ErrReader(broken))); !errors.Is(err, broken) || list(t, s, "large", "") != nil {
		t.Errorf("an upload that broke off gave %v, and left %q", err, list(t, s, "large", ""))
	}
	must(t, s.Upload(ctx, "large/a", bytes.NewReader(large)))
	if data, err := Read(ctx, s, "large/a"); err != nil || !bytes.Equal(data, large) {
		t.Errorf("got %d bytes back, and %v", len(data), err)
	}
	must(t, s.Upload(ctx, "moved/a", bytes.NewReader([]byte("earlier"))))
	must(t, s.Move(ctx, "large/a", "moved/a"))
	if data, err := Read(ctx, s, "moved/a"); err != nil || !bytes.Equal(data, large) || list(t, s, "large", "") != nil {
		t.Errorf("a move gave %d bytes and %v, and left %q", len(data), err, list(t, s, "large", ""))
	}

	must(t, s.Remove(ctx, "log/0/1", "log/0/2", "log/0/3"))
	for name, want := range map[string]bool{"log/0/2": false, "log/1/0": true} {
		if got, err := s.Has(ctx, name); got != want || err != nil {
			t.Errorf("has %s: %v, %v", name, got, err)
		}
		if at, err := s.Written(ctx, name); want && time.Since(at).Abs() > time.Hour || errors.Is(err, fs.ErrNotExist) == want {
			t.Errorf("%s was written at %v, %v", name, at, err)
		}
	}
}

// The folder goes at any moment of a write or a move, and can be put back only if nothing has taken its place.
func TestAFolderThatGoesDuringAWriteIsNotMadeAgain(t *testing.T) {
	dir, away := filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "away")
	s, err := Open(dir)
	must(t, err)
	must(t, s.Create(t.Context(), "top", nil))
	for i := range 200 {
		var writer sync.WaitGroup
		writer.Go(func() { // either may fail
			s.Upload(t.Context(), fmt.Sprint("new/", i), bytes.NewReader(nil))
			s.Move(t.Context(), fmt.Sprint("new/", i), fmt.Sprint("moved/", i, "/a/b"))
		})
		os.RemoveAll(filepath.Join(dir, drafts))
		time.Sleep(time.Duration(i%50) * 10 * time.Microsecond)
		must(t, os.Rename(dir, away))
		writer.Wait()
		must(t, os.Rename(away, dir))
	}
}

func TestFolder(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new", "archive")
	s, err := Open(dir)
	must(t, err)
	conforms(t, s)

	// What a killed writer left goes with the next upload.
	left := filepath.Join(dir, drafts, "left")
	must(t, errors.Join(os.WriteFile(left, nil, 0o600), os.Chtimes(left, time.Time{}, time.Now().Add(-2*abandonedAfter))))
	must(t, s.Upload(t.Context(), "large/b", bytes.NewReader(nil)))
	if entries, err := os.ReadDir(filepath.Dir(left)); err != nil || len(entries) > 0 {
		t.Errorf("the drafts are %v, %v", entries, err)
	}
}
