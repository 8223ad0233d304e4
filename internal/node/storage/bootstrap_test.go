package storage

import (
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/rulebook/internal/replica/consensus"
)

const testNonce = 7

func openNamed(t *testing.T, fs vfs.FS) *Disk {
	d := openTiny(t, fs)
	check(t, d.NameVolume())
	return d
}

func bootstrap(t *testing.T, d *Disk, volume string) {
	check(t, d.Bootstrap(volume, testNonce, consensus.SnapshotMeta{}, strings.NewReader("state")))
}

// reopen closes a disk, and returns what its next start finds.
func reopen(t *testing.T, d *Disk, fs vfs.FS) (saved consensus.Saved, volume string) {
	check(t, d.Close())
	d = openNamed(t, fs)
	defer d.Close()
	return d.Saved(), d.Volume()
}

func TestABootstrapThatIsCutShortCanBeRepeated(t *testing.T) {
	mem := vfs.NewCrashableMem()
	d := openNamed(t, mem)
	volume := d.Volume()
	check(t, d.Close())
	var mu sync.Mutex
	var crashes []vfs.FS
	d = openNamed(t, beforeChanges(mem, func() error {
		mu.Lock()
		defer mu.Unlock()
		crashes = append(crashes, mem.CrashClone(vfs.CrashCloneCfg{}))
		return nil
	}))
	bootstrap(t, d, volume)
	check(t, d.Close())

	want, _ := consensus.SnapshotMeta{}.Bootstrapped(testNonce)
	for i, fs := range crashes {
		d := openNamed(t, fs)
		bootstrap(t, d, volume)
		snapshot, _ := d.LatestSnapshot()
		if saved, name := reopen(t, d, fs); saved.Blank || saved.Base != want.Position || snapshot.Meta != want || name != "" {
			t.Fatalf("after a crash before change %d, the disk is named %q, and has %+v and %+v", i, name, saved, snapshot.Meta)
		}
	}
}

func TestABootstrapKeepsTheVoteOfAVoterThatWaited(t *testing.T) {
	fs := vfs.NewMem()
	first, _ := consensus.SnapshotMeta{}.Bootstrapped(testNonce)
	d := openNamed(t, fs)
	check(t, d.Save([]consensus.Write{{Hard: &consensus.HardState{Term: first.Term + 1, Vote: 2}}}))
	bootstrap(t, d, d.Volume())
	if saved, _ := reopen(t, d, fs); saved.Blank || saved.HardState != (consensus.HardState{Term: first.Term + 1, Vote: 2, Commit: 1}) {
		t.Errorf("it has %+v", saved)
	}
}

func TestADiskIsNotBootstrappedOnceItsLogWasUsedOrLost(t *testing.T) {
	fs := vfs.NewMem()
	d := openNamed(t, fs)
	volume := d.Volume()
	check(t, d.Save([]consensus.Write{{Reset: &consensus.Position{Term: 3, Index: 9}}}))
	bootstrap(t, d, volume)
	if saved, name := reopen(t, d, fs); !saved.Blank || saved.Last != 9 || name != "" {
		t.Errorf("a disk that was catching up is named %q, and has %+v", name, saved)
	}

	check(t, fs.RemoveAll(testDir+"/"+logName))
	d = openNamed(t, fs)
	bootstrap(t, d, volume)
	if saved, name := reopen(t, d, fs); !saved.Blank || name == volume {
		t.Errorf("a disk that lost its log is named %q, and has %+v", name, saved)
	}
}
