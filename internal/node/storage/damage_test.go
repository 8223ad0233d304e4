package storage

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// usedDisk is a disk that lost power with tables, a live write-ahead file and a
// snapshot on it.
type usedDisk struct {
	fs      *vfs.MemFS
	history []model
	state   []byte
}

func newUsedDisk(t *testing.T, closed bool) usedDisk {
	fs := vfs.NewCrashableMem()
	d := openTiny(t, fs)
	defer d.Close()
	_, data := writeState(t, d, 1, 20<<10)
	history := appendTo(t, d, model{}, 400, 2000)
	check(t, d.log.db.Flush())
	history = append(history, appendTo(t, d, history[len(history)-1], 22, 2000)...)
	if closed {
		check(t, d.Close())
	}
	return usedDisk{fs.CrashClone(vfs.CrashCloneCfg{}), history, data}
}

func (u usedDisk) copy() *vfs.MemFS { return u.fs.CrashClone(vfs.CrashCloneCfg{}) }
func (u usedDisk) whole() model     { return u.history[len(u.history)-1] }

// judge opens a harmed copy, fails the test if it lies, and says what became of it.
func (u usedDisk) judge(t *testing.T, fs vfs.FS) string {
	t.Helper()
	d := openTiny(t, fs)
	defer d.Close()
	_, data, snapshotErr := readLatest(d)
	if !bytes.HasPrefix(u.state, data) || snapshotErr == nil && len(data) != len(u.state) {
		t.Fatal("the snapshot returned a state that was not written")
	}
	m, ok := oneOf(d, append([]model{{blank: true}}, u.history...)...)
	if !ok {
		t.Fatalf("opened in a state that never was: %+v", d.Saved())
	}
	switch err := errors.Join(m.readBack(t, d), snapshotErr); {
	case m.blank:
		return "blank"
	case m.last() < u.whole().last() && err == nil && d.Doubt() != nil && d.Doubt().Damaged && d.Doubt().After <= m.last():
		return "older, and damaged"
	case m.last() < u.whole().last():
		return "older"
	case errors.Is(err, ErrDamaged), errors.Is(err, ErrNoSnapshot):
		return "reported"
	default:
		check(t, err)
		return "whole"
	}
}

func TestDamageNeverYieldsWrongData(t *testing.T) {
	t.Parallel()
	harms := map[string]func(data []byte, at int) []byte{
		"flipped bit":   func(data []byte, at int) []byte { data[at] ^= 1 << (at % 8); return data },
		"zeroed sector": func(data []byte, at int) []byte { clear(data[at&^511 : min(at|511+1, len(data))]); return data },
		"cut short":     func(data []byte, at int) []byte { return data[:at] },
	}
	for _, closed := range []bool{false, true} {
		u, r := newUsedDisk(t, closed), rand.New(rand.NewPCG(1, 1))
		sizes, outcomes := files(t, u.fs, testDir), map[string]int{}
		for _, path := range slices.Sorted(maps.Keys(sizes)) {
			if strings.HasSuffix(path, walSuffix) {
				sizes[path] = withoutPaving(t, u.fs, path)
			}
			for _, harm := range slices.Sorted(maps.Keys(harms)) {
				for range min(sizes[path], int64(scaled(12))) {
					fs, at := u.copy(), int(r.Int64N(sizes[path]))
					edit(t, fs, path, func(data []byte) []byte { return harms[harm](data, at) })
					outcome := u.judge(t, fs)
					outcomes[outcome]++
					// Only the end of a file being written can pass for a torn write.
					if outcome == "older" && closed || strings.HasPrefix(outcome, "older") && !strings.HasSuffix(path, ".log") {
						t.Errorf("%s at byte %d of %s lost saves in silence", harm, at, path)
					}
				}
			}
		}
		t.Logf("closed cleanly: %v; outcomes: %v", closed, outcomes)
	}
}

func TestTornTailLosesOnlyTheTornSave(t *testing.T) {
	u := newUsedDisk(t, false)
	var newest string
	for path := range files(t, u.fs, testDir) {
		if strings.HasSuffix(path, ".log") {
			newest = max(newest, path)
		}
	}
	last := u.whole().entries[len(u.history)-1].Data
	for _, kept := range []int{0, 1, 1000, len(last) - 1} {
		fs := u.copy()
		edit(t, fs, newest, func(data []byte) []byte { return data[:bytes.Index(data, last[:32])+kept] })
		d := openTiny(t, fs)
		m := mustHold(t, d, u.history[len(u.history)-2])
		check(t, appendTo(t, d, m, 1, 10)[0].readBack(t, d))
		check(t, d.Close())
	}
}

func TestMissingLogFilesMeanBlank(t *testing.T) {
	u := newUsedDisk(t, false)
	paths := append(slices.Collect(maps.Keys(files(t, u.fs, testDir+"/log"))), testDir+"/log", testDir+"/identity")
	for _, path := range paths {
		fs := u.copy()
		check(t, fs.RemoveAll(path))
		outcome := u.judge(t, fs)
		needless := strings.HasSuffix(path, ".log") || strings.Contains(path, "OPTIONS") || strings.Contains(path, "LOCK") || strings.Contains(path, "MANIFEST")
		if outcome != "blank" && !(needless && outcome == "whole") {
			t.Errorf("without %s the disk is %s", path, outcome)
		}
		if again := u.judge(t, fs); again != outcome {
			t.Errorf("without %s the disk is %s, and then %s", path, outcome, again)
		}
	}
}

// Pebble would open without the older of two write-ahead files, and say nothing.
func TestMissingMiddleOfTheLogMeansBlank(t *testing.T) {
	mem, release := vfs.NewCrashableMem(), make(chan struct{})
	d := openTiny(t, holdTables{mem, release})
	u := usedDisk{history: appendTo(t, d, model{}, 80, 2000), fs: mem.CrashClone(vfs.CrashCloneCfg{})}
	close(release)
	check(t, d.Close())
	blank := 0
	for path, size := range files(t, u.fs, testDir) {
		if strings.HasSuffix(path, ".log") && size > 2000 {
			fs := u.copy()
			check(t, fs.Remove(path))
			if outcome := u.judge(t, fs); outcome != "blank" {
				t.Errorf("without %s the disk is %s", path, outcome)
			}
			blank++
		}
	}
	if blank < 3 {
		t.Fatalf("only %d write-ahead files were live", blank)
	}
}

// holdTables keeps Pebble from writing a table of any size until it is released.
type holdTables struct {
	vfs.FS
	release chan struct{}
}

func (h holdTables) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	// The first table holds the blank head, and Open waits for it.
	if names, _ := h.List(h.PathDir(name)); strings.HasSuffix(name, ".sst") && strings.Contains(strings.Join(names, " "), ".sst") {
		<-h.release
	}
	return h.FS.Create(name, c)
}

func TestWhatIsSetAsideIsBounded(t *testing.T) {
	fs := vfs.NewMem()
	for round := range uint64(4) {
		d := openTiny(t, fs)
		appendTo(t, d, model{}, 1, 100)
		s, _ := writeState(t, d, round+1, 100)
		check(t, errors.Join(d.DiscardSnapshot(s), d.SetAside(ErrDamaged), d.Close()))
	}
	kinds, err := fs.List(testDir + "/aside")
	if snapshots := files(t, fs, testDir+"/aside/snapshots"); err != nil || len(kinds) != 2 || len(snapshots) != 1 {
		t.Fatalf("set aside: %v, with %v; %v", kinds, snapshots, err)
	}
}
