package storage

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/rulebook/internal/replica/consensus"
)

const markPath = testDir + "/log/" + markName

// withMark returns a copy of the disk whose mark had reached so many saves when the power failed.
func (u usedDisk) withMark(t *testing.T, saves int) usedDisk {
	u.fs = u.copy()
	check(t, folder{u.fs, testDir + "/log"}.write(markName, mark{saves: uint64(saves)}.encode()))
	return u
}

// tailOf returns the path of the newest write-ahead file, and the file.
func tailOf(t *testing.T, fs vfs.FS, dir string) (path string, w walFile) {
	w, err := newestWAL(folder{fs, dir + "/log"})
	check(t, err)
	return dir + "/log/" + w.name, w
}

// recordStarts lists where each record begins, and then where the last one ends.
func (w walFile) recordStarts() []int {
	starts := []int{w.replayable()}
	for starts[0] > 0 {
		starts = slices.Insert(starts, 0, walFile{w.name, w.number, w.data[:starts[0]-fragmentHeader]}.replayable())
	}
	return starts
}

// verdict opens a harmed disk, and says what it admits to.
func (u usedDisk) verdict(t *testing.T, fs vfs.FS) string {
	t.Helper()
	d := openTiny(t, fs)
	defer d.Close()
	switch doubt := d.Doubt(); {
	case doubt != nil && doubt.After > d.Saved().Last:
		t.Fatalf("it claims to be whole up to batch %d, and ends at %d", doubt.After, d.Saved().Last)
	case doubt != nil && doubt.Damaged:
		return "damaged"
	case doubt != nil:
		return "in doubt"
	case d.Saved().Last < u.whole().last():
		return "silent loss"
	}
	return "whole"
}

func TestHarmToTheLogsEndIsNeverSilent(t *testing.T) {
	t.Parallel()
	u := newUsedDisk(t, false)
	path, wal := tailOf(t, u.fs, testDir)
	starts := wal.recordStarts()
	last, end := starts[len(starts)-2], starts[len(starts)-1]
	var places []int
	for r := rand.New(rand.NewPCG(1, 1)); len(places) < scaled(120); {
		places = append(places, r.IntN(end))
	}
	for i := range fragmentHeader {
		places = append(places, last+i, starts[len(starts)-3]+i)
	}
	stale, fresh := u.withMark(t, 0), u.withMark(t, len(u.history))
	for name, harm := range map[string]func(data []byte, at int) []byte{
		"flipped bit":   func(data []byte, at int) []byte { data[at] ^= 1 << (at % 8); return data },
		"zeroed sector": func(data []byte, at int) []byte { clear(data[at&^511 : min(at|511+1, len(data))]); return data },
		"zeroed end":    func(data []byte, at int) []byte { clear(data[at&^511:]); return data },
		"zeroed rest":   func(data []byte, at int) []byte { clear(data[at:]); return data },
		"cut short":     func(data []byte, at int) []byte { return data[:at] },
	} {
		verdicts := map[string]int{}
		for _, at := range places {
			harmed := func(u usedDisk) string {
				fs := u.copy()
				edit(t, fs, path, func(data []byte) []byte { return harm(data, at) })
				return u.verdict(t, fs)
			}
			if got := harmed(fresh); got != "damaged" {
				t.Errorf("%s at byte %d, known to have been synced: %s", name, at, got)
			}
			// With no help from the mark, only a save that vanishes whole leaves no trace.
			got := harmed(stale)
			verdicts[got]++
			left := harm(slices.Clone(wal.data), at)
			vanished := slices.ContainsFunc(starts, func(start int) bool {
				return bytes.Equal(bytes.TrimRight(left, "\x00"), bytes.TrimRight(wal.data[:start], "\x00"))
			})
			if got == "silent loss" && !vanished || name == "flipped bit" && at < last && got != "damaged" {
				t.Errorf("%s at byte %d, of which the mark knew nothing: %s", name, at, got)
			}
		}
		t.Logf("%s, with a stale mark: %v", name, verdicts)
	}
}

func TestHarmToAnyLogFileIsAdmitted(t *testing.T) {
	t.Parallel()
	u := newUsedDisk(t, false)
	u = u.withMark(t, len(u.history))
	sizes := files(t, u.fs, testDir)
	for path, size := range sizes {
		fs := u.copy()
		check(t, fs.Remove(path))
		if u.verdict(t, fs) == "silent loss" {
			t.Errorf("the removal of %s went unnoticed", path)
		}
		if strings.HasSuffix(path, walSuffix) {
			size = withoutPaving(t, u.fs, path)
		}
		for i := range min(size, 4) {
			fs := u.copy()
			edit(t, fs, path, func(data []byte) []byte { data[(size-1)*i/3] ^= 1; return data })
			if got := u.verdict(t, fs); got == "silent loss" || path == markPath && got == "whole" {
				t.Errorf("with a flipped bit in %s the disk is %s", path, got)
			}
		}
	}
}

func TestTheMarkReachesTheDiskByItself(t *testing.T) {
	fs := vfs.NewCrashableMem()
	d := openTiny(t, fs)
	defer d.Close()
	appendTo(t, d, model{}, 3, 10)
	for synced := (mark{}); synced.saves < 3; time.Sleep(markEvery / 4) {
		data, err := folder{fs.CrashClone(vfs.CrashCloneCfg{}), testDir + "/log"}.read(markName)
		check(t, err)
		synced, _ = parseMark(data)
	}
}

func TestAPowerCutIsNeverTakenForDamage(t *testing.T) {
	t.Parallel()
	crashes, doubts := 0, 0
	for seed := range uint64(scaled(3)) {
		c, fs := newCrasher(seed)
		m, r := model{blank: true}, rand.New(rand.NewPCG(seed, 4))
		d := openTiny(t, fs)
		for range 60 {
			writes := m.randomSave(r)
			c.expect([]model{m, m.after(writes...)}, 0)
			check(t, d.Save(writes))
			m = m.after(writes...)
		}
		check(t, d.Close())
		crashes += c.verify(t, 0, func(d *Disk) {
			if doubt := d.Doubt(); doubt != nil {
				if doubts++; doubt.Damaged {
					t.Fatalf("a power cut left %+v", doubt)
				}
			}
		})
	}
	t.Logf("%d of %d power cuts left a doubt", doubts, crashes)
}

// Whatever the files hold beyond their last record, a power cut between saves leaves no doubt.
func TestAPowerCutBetweenSavesLeavesNoDoubt(t *testing.T) {
	t.Parallel()
	fs := vfs.NewCrashableMem()
	d := openTiny(t, fs)
	defer d.Close()
	m, r := model{blank: true}, rand.New(rand.NewPCG(6, 6))
	for range scaled(300) {
		m = appendTo(t, d, m, 1, r.IntN(8000))[0]
		if got := (usedDisk{history: []model{m}}).verdict(t, fs.CrashClone(vfs.CrashCloneCfg{})); got != "whole" {
			t.Fatalf("after save %d the disk is %s", m.last(), got)
		}
	}
}

func TestAKillInMidWriteLeavesNoDoubt(t *testing.T) {
	if machineBoot(vfs.Default) == 0 {
		t.Skip("this system does not name its boot")
	}
	live := t.TempDir()
	d, err := Open(vfs.Default, live, testID, nil)
	check(t, err)
	defer d.Close()
	m := appendTo(t, d, model{}, 3, 1000)[2]
	before, err := os.ReadFile(live + "/log/" + markName)
	check(t, err)
	appendTo(t, d, m, 1, 1000)
	for _, c := range []struct {
		when    string
		mark    []byte
		doubted bool
	}{
		{"the process was killed", before, false},
		{"the machine restarted", mark{saves: 3, boot: 1}.encode(), true},
	} {
		dir, err := "", os.ErrNotExist
		for errors.Is(err, os.ErrNotExist) { // Pebble may still be removing the files that its opening replaced.
			dir = t.TempDir()
			err = os.CopyFS(dir, os.DirFS(live))
		}
		check(t, err)
		path, wal := tailOf(t, vfs.Default, dir)
		check(t, errors.Join(os.Truncate(path, int64(wal.replayable()-500)), os.WriteFile(dir+"/log/"+markName, c.mark, 0o600)))
		torn, err := Open(vfs.Default, dir, testID, nil)
		check(t, err)
		if mustHold(t, torn, m); (torn.Doubt() != nil) != c.doubted {
			t.Errorf("after %s, the doubt is %+v", c.when, torn.Doubt())
		}
		check(t, torn.Close())
	}
}

func TestDoubtOutlastsCrashesUntilTheDiskIsProven(t *testing.T) {
	u := newUsedDisk(t, false).withMark(t, 0)
	path, wal := tailOf(t, u.fs, testDir)
	edit(t, u.fs, path, func(data []byte) []byte { data[wal.replayable()-1] ^= 1; return data })
	check(t, folder{u.fs, testDir + "/log"}.sync())
	var mu sync.Mutex
	var crashes []vfs.FS
	fs := beforeChanges(u.fs, func() error {
		mu.Lock()
		defer mu.Unlock()
		crashes = append(crashes, u.copy())
		return nil
	})
	d := openTiny(t, fs)
	check(t, d.Save([]consensus.Write{{Hard: &consensus.HardState{Term: 2}}}))
	check(t, d.Close())
	for _, crash := range append(crashes, u.copy()) {
		if got := u.verdict(t, crash); got != "in doubt" {
			t.Fatalf("after another crash the disk is %s", got)
		}
	}
	d = openTiny(t, u.fs)
	appendTo(t, d, u.history[len(u.history)-2], 1, 2000)
	if got := u.verdict(t, u.copy()); got != "whole" {
		t.Fatalf("once proven the disk is %s", got)
	}
	check(t, d.Close())
}

func TestAnIOErrorDiscardsNothing(t *testing.T) {
	u := newUsedDisk(t, true)
	for _, suffix := range []string{imageSuffix, walSuffix, ".sst", markName} {
		var failing atomic.Bool
		mem := u.copy()
		fs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if reads := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt; reads && failing.Load() && strings.HasSuffix(op.Path, suffix) {
				return syscall.EIO
			}
			return nil
		}))
		failing.Store(true)
		_, err := open(fs, testDir, testID, nil, tinyTable)
		mustMention(t, err, "nothing was discarded")

		failing.Store(false)
		d := openTiny(t, fs)
		failing.Store(true)
		_, _, snapshotErr := readLatest(d)
		if err := errors.Join(snapshotErr, u.whole().readBack(t, d)); errors.Is(err, ErrDamaged) {
			t.Errorf("an I/O error in %s was taken for damage: %v", suffix, err)
		}
		check(t, d.Close())
		if outcome := u.judge(t, mem); outcome != "whole" {
			t.Errorf("after an I/O error in %s the disk is %s", suffix, outcome)
		}
	}
}

func TestASnapshotFileOfAnUnknownFormatIsKept(t *testing.T) {
	fs := newUsedDisk(t, true).copy()
	path := testDir + "/snapshots/" + imageName(1)
	edit(t, fs, path, func([]byte) []byte {
		return new(chain).seal(append(make([]byte, lengthSize), `{"format": "rulebook snapshot 99"}`...))
	})
	_, err := open(fs, testDir, testID, nil, tinyTable)
	mustMention(t, err, "was kept")
	_, err = fs.Stat(path)
	check(t, err)
}

func TestDamageNearTheEndKeepsTheSavesBeforeIt(t *testing.T) {
	u := newUsedDisk(t, false)
	path, wal := tailOf(t, u.fs, testDir)
	starts := wal.recordStarts()
	for lost := 2; lost < len(starts)-1; lost++ {
		fs := u.copy()
		edit(t, fs, path, func(data []byte) []byte { data[starts[len(starts)-1-lost]+100] ^= 1; return data })
		d := openTiny(t, fs)
		mustHold(t, d, u.history[len(u.history)-1-lost])
		if kept := files(t, fs, testDir+"/aside"); kept[testDir+"/aside/"+tailName] != int64(len(wal.data)) {
			t.Fatalf("the damaged file was not kept: %v", kept)
		}
		check(t, d.Close())
	}
}

func TestANewDiskIsNotInDoubt(t *testing.T) {
	created, blank := vfs.NewMem(), vfs.NewMem()
	check(t, Create(created, testDir, testID, consensus.SnapshotMeta{}, strings.NewReader("state")))
	for _, fs := range []vfs.FS{created, blank} {
		d := openTiny(t, fs)
		if doubt := d.Doubt(); doubt != nil {
			t.Errorf("it opened with %+v", doubt)
		}
		check(t, d.Close())
	}
}
