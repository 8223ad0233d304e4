package storage

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/rulebook/internal/replica/consensus"
)

// beforeChanges calls hook before every change to fs. Its error fails the change.
func beforeChanges(fs vfs.FS, hook func() error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
			return hook()
		}
		return nil
	}))
}

// expectation is what a disk may hold if it crashes now: the work that was
// acknowledged, with or without the work under way.
type expectation struct {
	logs      []model
	snapshots []uint64 // by index; 0 is none
}

// crasher takes a crash's worth of a disk before every change to it.
type crasher struct {
	mem     *vfs.MemFS
	mu      sync.Mutex
	random  *rand.Rand
	now     expectation
	crashes []crash
}

type crash struct {
	fs *vfs.MemFS
	expectation
}

func newCrasher(seed uint64) (*crasher, vfs.FS) { return crasherOf(vfs.NewCrashableMem(), seed) }

func crasherOf(mem *vfs.MemFS, seed uint64) (*crasher, vfs.FS) {
	c := &crasher{mem: mem, random: rand.New(rand.NewPCG(seed, 1))}
	c.now = expectation{[]model{{blank: true}}, []uint64{0}}
	return c, beforeChanges(unnested{c.mem, &c.mu}, func() error {
		c.mu.Lock()
		defer c.mu.Unlock()
		config := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * c.random.IntN(3), RNG: c.random}
		c.crashes = append(c.crashes, crash{c.mem.CrashClone(config), c.now})
		return nil
	})
}

// unnested keeps CrashClone out of the calls in which MemFS takes its read lock twice.
// A clone that began to wait between the two would block the second, for ever.
type unnested struct {
	*vfs.MemFS
	cloning *sync.Mutex
}

func (u unnested) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	u.cloning.Lock()
	defer u.cloning.Unlock()
	return u.MemFS.ReuseForWrite(oldname, newname, category)
}

func (u unnested) Lock(name string) (io.Closer, error) {
	u.cloning.Lock()
	defer u.cloning.Unlock()
	return u.MemFS.Lock(name)
}

func (c *crasher) expect(logs []model, snapshots ...uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.now = expectation{logs, snapshots}
}

// verify opens the crashes so far, and hands each to more, if it is given.
func (c *crasher) verify(t *testing.T, stateSize int, more func(*Disk)) int {
	t.Helper()
	c.mu.Lock()
	crashes := c.crashes
	c.crashes = nil
	c.mu.Unlock()
	for _, crash := range crashes {
		d := openTiny(t, crash.fs)
		mustHold(t, d, crash.logs...)
		s, data, err := readLatest(d)
		if _, want := state(s.Meta.Index, stateSize); err != ErrNoSnapshot && (err != nil || !bytes.Equal(data, want)) {
			t.Fatalf("a crash left a bad snapshot: %v", err)
		}
		if !slices.Contains(crash.snapshots, s.Meta.Index) {
			t.Fatalf("a crash left snapshot %d, want one of %v", s.Meta.Index, crash.snapshots)
		}
		if aside := files(t, crash.fs, testDir+"/aside"); len(aside) > 0 {
			t.Fatalf("a crash was taken for damage: %v", aside)
		}
		if more != nil {
			more(d)
		}
		check(t, d.Close())
	}
	return len(crashes)
}

func TestCrashAtEveryPoint(t *testing.T) {
	t.Parallel()
	const stateSize = 10 << 10
	crashes := 0
	for seed := range uint64(scaled(6)) {
		c, fs := newCrasher(seed)
		r := rand.New(rand.NewPCG(seed, 2))
		m, snapshot := model{blank: true}, uint64(0)
		d := openTiny(t, fs)
		for step := range 100 {
			switch {
			case step%30 == 29:
				check(t, d.Close())
				d = openTiny(t, fs)
				mustHold(t, d, m)
			case step%20 == 10:
				c.expect([]model{m}, snapshot, snapshot+1)
				snapshot++
				writeState(t, d, snapshot, stateSize)
			default:
				writes := m.randomSave(r)
				c.expect([]model{m, m.after(writes...)}, snapshot)
				check(t, d.Save(writes))
				m = m.after(writes...)
			}
			c.expect([]model{m}, snapshot)
			crashes += c.verify(t, stateSize, nil)
		}
		check(t, d.Close())
		crashes += c.verify(t, stateSize, nil)
	}
	t.Logf("%d crashes", crashes)
}

func TestCrashInCreateLeavesAWholeDiskOrABlankOne(t *testing.T) {
	meta, data := state(7, 1000)
	first := model{hard: consensus.HardState{Term: 1, Commit: 7}, base: meta.Position}
	for seed := range uint64(scaled(6)) {
		c, fs := newCrasher(seed)
		c.expect([]model{{blank: true}, first}, 0, 7)
		check(t, Create(fs, testDir, testID, meta, bytes.NewReader(data)))
		c.expect([]model{first}, 7)
		check(t, openTiny(t, fs).Close())
		c.verify(t, len(data), func(d *Disk) {
			if _, ok := d.LatestSnapshot(); !ok && !d.Saved().Blank {
				t.Fatal("a first disk counts, but has no snapshot")
			}
		})
	}
}

func TestCrashWhileSettingAsideStillEndsBlank(t *testing.T) {
	for seed := range uint64(scaled(6)) {
		c, fs := newCrasher(seed)
		d := openTiny(t, c.mem)
		appendTo(t, d, model{}, 50, 2000)
		check(t, d.SetAside(ErrDamaged))
		if err := d.Save([]consensus.Write{{Proven: true}}); !errors.Is(err, ErrDamaged) {
			t.Fatalf("a save after SetAside returned %v", err)
		}
		check(t, d.Close())
		check(t, openTiny(t, fs).Close())
		for _, crash := range c.crashes {
			d := openTiny(t, crash.fs)
			mustHold(t, d, model{blank: true})
			check(t, d.Close())
		}
		if len(files(t, c.mem, testDir+"/aside/log")) == 0 {
			t.Fatal("the log was not kept")
		}
	}
}

// Each change to the disk fails in turn, alone or with all that follow it.
func TestFailureAtEveryPoint(t *testing.T) {
	t.Parallel()
	stride := int64(6 / scaled(6))
	for failAt := int64(1); ; failAt += stride {
		var changes atomic.Int64
		mem := vfs.NewCrashableMem()
		fs := beforeChanges(mem, func() error {
			if n := changes.Add(1); n == failAt || n > failAt && failAt%2 == 0 {
				return syscall.ENOSPC
			}
			return nil
		})
		possible := runUntilFailure(t, fs)
		for _, after := range []vfs.FS{mem.CrashClone(vfs.CrashCloneCfg{}), mem} {
			d := openTiny(t, after)
			mustHold(t, d, possible...)
			check(t, d.Close())
		}
		if changes.Load() < failAt {
			t.Logf("%d points", failAt)
			return
		}
	}
}

// runUntilFailure returns the states that the disk may have been left in.
func runUntilFailure(t *testing.T, fs vfs.FS) []model {
	m, r := model{blank: true}, rand.New(rand.NewPCG(3, 3))
	for range 2 {
		d, err := open(fs, testDir, testID, nil, tinyTable)
		if err != nil {
			if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrDamaged) {
				t.Fatalf("Open hid the cause: %v", err)
			}
			return []model{m}
		}
		for range 30 {
			writes := m.randomSave(r)
			if err := d.Save(writes); err != nil {
				if again := d.Save(writes); !errors.Is(err, syscall.ENOSPC) || again != err {
					t.Fatalf("Save returned %v, and then %v", err, again)
				}
				check(t, d.Close())
				return []model{m, m.after(writes...)}
			}
			m = m.after(writes...)
		}
		meta, data := state(1, 100)
		if _, err := d.WriteSnapshot(t.Context(), meta, bytes.NewReader(data)); err != nil && !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("WriteSnapshot hid the cause: %v", err)
		}
		check(t, d.Close())
	}
	return []model{m}
}
