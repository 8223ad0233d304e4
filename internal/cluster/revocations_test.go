package cluster

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestRevokingClosesOnlyThatNamesOpenConnections(t *testing.T) {
	var r Revocations
	closed := make(chan string, 3)
	r.Track("shop", func() { closed <- "open" })
	r.Track("web", func() { closed <- "another's" })
	forget, _ := r.Track("shop", func() { closed <- "forgotten" })
	forget()
	if counts := r.Connections(); counts["shop"] != 1 || !r.Add("shop") || r.Add("shop") || <-closed != "open" {
		t.Errorf("the wrong connection of %v was closed", counts)
	}
	if _, ok := r.Track("shop", func() {}); ok || r.Has("web") || len(closed) > 0 {
		t.Error("the name came back, or another was revoked")
	}
}

func TestADamagedFileRevokesNobody(t *testing.T) {
	path, r := filepath.Join(t.TempDir(), "revoked"), new(Revocations)
	r.Add("gy1")
	if err := r.Save(path); err != nil {
		t.Fatal(err)
	}
	if r = new(Revocations); r.Load(path) != nil || !r.Has("gy1") {
		t.Fatal("the name was not loaded")
	}
	saved, _ := os.ReadFile(path)
	for bit := range 8 * len(saved) {
		changed := slices.Clone(saved)
		changed[bit/8] ^= 1 << (bit % 8)
		os.WriteFile(path, changed, 0o600)
		if r = new(Revocations); r.Load(path) == nil || len(r.revoked) > 0 {
			t.Fatalf("%q was loaded", changed)
		}
	}
}
