package witness

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"example.com/rulebook/internal/replica/consensus"
)

// FuzzWitness requires that a file is void unless it is what this boot would have written.
func FuzzWitness(f *testing.F) {
	path, boot := filepath.Join(f.TempDir(), "private", "witness"), []byte("boot")
	rewrite := func(t testing.TB, change func(*consensus.Witness)) (found consensus.Witness, data []byte) {
		file, found, err := open(path, boot)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		change(&found)
		file.Write(found)
		data, _ = os.ReadFile(path)
		return found, data
	}
	_, seed := rewrite(f, func(w *consensus.Witness) { w.Term = 3 })
	f.Add(seed)
	f.Fuzz(func(t *testing.T, input []byte) {
		os.WriteFile(path, input, 0o600)
		if found, data := rewrite(t, func(*consensus.Witness) {}); found != (consensus.Witness{}) && !bytes.Equal(data, input) {
			t.Fatalf("%x passes for %+v", input, found)
		}
	})
}
