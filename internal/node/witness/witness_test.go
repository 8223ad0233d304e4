package witness

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/rulebook/internal/replica/consensus"
)

var sample = consensus.Witness{Term: 1, Vote: 2, Last: consensus.Position{Term: 3, Index: 4}, Commit: consensus.Position{Term: 5, Index: 6}}

// visit opens a witness, leaves the sample in it, and returns what it found.
func visit(t *testing.T, path, boot string) consensus.Witness {
	t.Helper()
	f, found, err := open(path, []byte(boot))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if err := f.Write(sample); err != nil {
		t.Fatal(err)
	}
	return found
}

func TestAWitnessOutlivesTheProcessButNotTheBoot(t *testing.T) {
	path := filepath.Join(t.TempDir(), "memory", "r1")
	for i, step := range []struct {
		boot string
		want consensus.Witness
	}{{"one", consensus.Witness{}}, {"one", sample}, {"two", consensus.Witness{}}, {"two", sample}} {
		if found := visit(t, path, step.boot); found != step.want {
			t.Errorf("start %d found %+v", i+1, found)
		}
	}
}

func TestAWitnessThatIsDeletedWhileOpenIsMadeAgain(t *testing.T) {
	folder := filepath.Join(t.TempDir(), "memory")
	path := filepath.Join(folder, "r1")
	f, _, err := open(path, []byte("one"))
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(os.RemoveAll(folder), f.Write(sample), os.WriteFile(folder, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if f.Keep() == nil {
		t.Error("it claims a witness, though a file is in its folder's place")
	}
	if err := errors.Join(os.Remove(folder), f.Keep(), f.Close()); err != nil {
		t.Fatal(err)
	}
	if found := visit(t, path, "one"); found != sample {
		t.Errorf("the next start found %+v", found)
	}
}

func TestADamagedWitnessIsVoid(t *testing.T) {
	path := filepath.Join(t.TempDir(), "memory", "r1")
	visit(t, path, "one")
	sound, _ := os.ReadFile(path)
	for at := range sound {
		flipped := append([]byte(nil), sound...)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, sound[:at]} {
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			if found := visit(t, path, "one"); found != (consensus.Witness{}) {
				t.Fatalf("damage at byte %d left %+v", at, found)
			}
		}
	}
}

func TestAWitnessIsRefusedWhereOthersCouldWriteIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "memory", "r1")
	f, _, err := open(path, nil)
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := open(path, nil); err == nil {
		t.Error("two replicas share a witness")
	}
	f.Close()
	if err := os.Chmod(filepath.Dir(path), 0o777); err != nil {
		t.Fatal(err)
	}
	if _, _, err := open(path, nil); err == nil {
		t.Error("it took a witness from a folder that is open to all")
	}
}

func BenchmarkWrite(b *testing.B) {
	f, _, err := Open(Path("benchmark", "r1"))
	if err != nil {
		b.Skip(err)
	}
	defer os.Remove(Path("benchmark", "r1"))
	defer f.Close()
	for b.Loop() {
		f.Write(sample)
	}
}
