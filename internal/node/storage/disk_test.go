package storage

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/internal/node/storage/faultfs"
	"example.com/rulebook/internal/replica/consensus"
)

func mustMention(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Fatalf("got %v, want an error that says %q", err, words)
	}
}

func TestOnlyItsOwnerOpensADisk(t *testing.T) {
	fs, dir := vfs.Default, t.TempDir()
	meta, data := state(3, 100)
	check(t, Create(fs, dir, testID, meta, bytes.NewReader(data)))
	mustMention(t, Create(fs, dir, testID, meta, bytes.NewReader(data)), "not empty")
	_, err := Open(fs, dir, Identity{"c2", "a1"}, nil)
	mustMention(t, err, "belongs to cluster c1")
	_, err = Open(fs, dir, Identity{"c1", "b1"}, nil)
	mustMention(t, err, "belongs to replica a1")

	d, err := Open(fs, dir, testID, nil)
	check(t, err)
	mustHold(t, d, model{hard: consensus.HardState{Term: 1, Commit: 3}, base: meta.Position})
	_, err = Open(fs, dir, testID, nil)
	mustMention(t, err, "another replica may be using it")

	check(t, errors.Join(d.Close(), d.Close()))
	_, readErr := d.Entries(4, 5, 0)
	_, writeErr := d.WriteSnapshot(t.Context(), meta, bytes.NewReader(data))
	for _, err := range []error{d.Save(nil), d.SetAside(ErrDamaged), readErr, writeErr} {
		if err != ErrClosed {
			t.Fatalf("a closed disk returned %v", err)
		}
	}
}

func TestTheHostsTroubleIsNotDamage(t *testing.T) {
	u := newUsedDisk(t, true)
	for _, suffix := range []string{".sst", ".snapshot", "identity"} {
		mem := u.copy()
		starved := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, suffix) {
				return syscall.EMFILE
			}
			return nil
		}))
		if _, err := open(starved, testDir, testID, nil, tinyTable); !errors.Is(err, syscall.EMFILE) {
			t.Fatalf("Open returned %v", err)
		}
		if outcome := u.judge(t, mem); outcome != "whole" {
			t.Fatalf("after a failure to open %s the disk is %s", suffix, outcome)
		}
	}
}

func TestEntriesKeepsToItsBounds(t *testing.T) {
	d := openTiny(t, vfs.NewMem())
	defer d.Close()
	appendTo(t, d, model{}, 10, 1000)
	check(t, d.Save([]consensus.Write{{Trim: &consensus.Position{Term: 1, Index: 2}}}))
	for _, c := range []struct {
		lo, hi, maxBytes uint64
		want             int
		err              error
	}{
		{3, 11, math.MaxUint64, 8, nil},
		{3, 11, 2500, 2, nil},
		{10, 11, 0, 1, nil},
		{2, 4, 0, 0, raft.ErrCompacted},
		{3, 12, 0, 0, raft.ErrUnavailable},
	} {
		if got, err := d.Entries(c.lo, c.hi, c.maxBytes); len(got) != c.want || err != c.err {
			t.Errorf("%+v: got %d batches, %v", c, len(got), err)
		}
	}
}

func TestASaveThatDoesNotFitChangesNothing(t *testing.T) {
	d := openTiny(t, vfs.NewMem())
	defer d.Close()
	m := appendTo(t, d, model{}, 3, 10)[2]
	overwrite := consensus.Write{Entries: []*raftpb.Entry{entry(2, 2, 10)}}
	mustMention(t, d.Save([]consensus.Write{overwrite, {Entries: []*raftpb.Entry{entry(2, 4, 10)}}}), "does not fit")
	mustMention(t, d.Save([]consensus.Write{overwrite, {Trim: &consensus.Position{Term: 1, Index: 3}}}), "cannot trim")
	check(t, appendTo(t, d, m, 1, 10)[0].readBack(t, d))
}

func TestReadingBesideSavesNeverSeesDamage(t *testing.T) {
	d := openTiny(t, vfs.NewMem())
	defer d.Close()
	var latest atomic.Uint64
	var readers sync.WaitGroup
	defer readers.Wait()
	done := make(chan struct{})
	defer close(done)
	readers.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
			}
			last := latest.Load()
			if _, err := d.Entries(last-min(last, 5), last+1, math.MaxUint64); err != nil && err != raft.ErrCompacted && err != raft.ErrUnavailable {
				t.Error(err)
				return
			}
		}
	})
	m, r := model{blank: true}, rand.New(rand.NewPCG(5, 5))
	for range scaled(6000) {
		writes := m.randomSave(r)
		check(t, d.Save(writes))
		m = m.after(writes...)
		latest.Store(m.last())
	}
	check(t, m.readBack(t, d))
}

func TestTrimsFreeSpaceWithoutCompaction(t *testing.T) {
	fs := vfs.NewMem()
	d := openTiny(t, fs)
	defer d.Close()
	var m model
	for range 10 {
		m = appendTo(t, d, m, 500, 2000)[499]
		trim := consensus.Write{Trim: &consensus.Position{Term: 1, Index: m.last() - 100}}
		check(t, d.Save([]consensus.Write{trim}))
		m = m.after(trim)
	}
	// 200 KB are live, of 10 MB written. Space is freed in the background.
	for size := int64(math.MaxInt64); size > 1<<20; time.Sleep(time.Millisecond) {
		size = 0
		for _, n := range files(t, fs, testDir) {
			size += n
		}
	}
	check(t, m.readBack(t, d))
	if metrics := d.log.db.Metrics(); metrics.Compact.Count > 0 || metrics.ReadAmp() > 1 {
		t.Fatalf("%d compactions, and %d layers of tables", metrics.Compact.Count, metrics.ReadAmp())
	}
}

func TestARealDiskThatFailsGivesErrors(t *testing.T) {
	for cause, fault := range map[error]func(*faultfs.FS, bool){
		syscall.EIO:    (*faultfs.FS).FailSyncs,
		syscall.ENOSPC: (*faultfs.FS).Full,
	} {
		fs, dir := faultfs.New(vfs.Default), t.TempDir()
		d, err := open(fs, dir, testID, nil, tinyTable)
		check(t, err)
		m := appendTo(t, d, model{}, 50, 4000)[49]
		s, data := writeState(t, d, 1, 100)

		fault(fs, true)
		next := []consensus.Write{{Entries: []*raftpb.Entry{entry(1, 51, 10)}}}
		_, writeErr := d.WriteSnapshot(t.Context(), s.Meta, bytes.NewReader(nil))
		saveErr := d.Save(next)
		fault(fs, false)
		for _, err := range []error{writeErr, saveErr, d.Save(next)} {
			if !errors.Is(err, cause) {
				t.Fatalf("got %v, want %v", err, cause)
			}
		}
		check(t, d.Close())

		d, err = open(faultfs.New(vfs.Default), dir, testID, nil, tinyTable)
		check(t, err)
		mustHold(t, d, m)
		mustBeLatest(t, d, s, data)
		check(t, d.Close())
	}
}
