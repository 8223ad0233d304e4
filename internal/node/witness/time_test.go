package witness

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestTheNotedTimeRunsOnUntilTheMachineRestarts(t *testing.T) {
	const noted, pause = int64(1000 * time.Hour), 20 * time.Millisecond
	path := filepath.Join(t.TempDir(), "memory", "r1")
	with := func(boot string, use func(*File)) {
		f, _, err := open(path, []byte(boot))
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		use(f)
	}
	read := func(boot string) (got int64) {
		with(boot, func(f *File) { got = f.NotedTime() })
		return got
	}
	visit(t, path, "one")
	if got := read("one"); got != 0 {
		t.Errorf("a witness with no note gave %d", got)
	}

	began := time.Now()
	with("one", func(f *File) { f.NoteTime(noted) })
	time.Sleep(pause)
	if found := visit(t, path, "one"); found != sample {
		t.Errorf("the note changed the witness to %+v", found)
	}
	if passed := time.Duration(read("one") - noted); passed < pause/2 || passed > time.Since(began) {
		t.Errorf("by the note, %v passed in %v", passed, time.Since(began))
	}
	if got := read("two"); got != 0 {
		t.Errorf("another boot's note gave %d", got)
	}

	sound, _ := os.ReadFile(path)
	for at := timeAt; at < len(sound); at++ {
		flipped := append([]byte(nil), sound...)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, sound[:at]} {
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			if got := read("one"); got != 0 {
				t.Fatalf("damage at byte %d left %d", at, got)
			}
		}
	}
}
