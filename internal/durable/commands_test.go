package durable_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/cli"
	"example.com/rulebook/internal/durable"
	"example.com/rulebook/internal/server/servertest"
)

// platter is the real file system, and knows what would be left of it after a power cut that drops all that was not synced.
type platter struct {
	durable.FS[*os.File]
	mu      sync.Mutex
	files   map[uint64][]byte            // by inode
	folders map[uint64]map[string]uint64 // the inode of each name
}

var synced = &platter{FS: durable.OS.FS, files: map[uint64][]byte{}, folders: map[uint64]map[string]uint64{}}

func init() { durable.OS.FS = synced }

func inode(path string) uint64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return info.Sys().(*syscall.Stat_t).Ino
}

func (p *platter) Sync(file *os.File) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	path, inodes := file.Name(), map[string]uint64{}
	names, _ := p.List(path)
	for _, name := range names {
		inodes[name] = inode(filepath.Join(path, name))
	}
	p.folders[inode(path)] = inodes
	p.files[inode(path)], _ = os.ReadFile(path)
	return nil
}

// wantKept fails if a cut would change any file at or below some paths, which are relative.
func (p *platter) wantKept(t *testing.T, paths ...string) {
	t.Helper()
	p.mu.Lock()
	defer p.mu.Unlock()
	check := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		kept := len(data) == 0 || bytes.Equal(data, p.files[inode(path)])
		for at := path; at != "."; at = filepath.Dir(at) {
			kept = kept && p.folders[inode(filepath.Dir(at))][filepath.Base(at)] == inode(at)
		}
		if !kept {
			t.Errorf("a power cut would take %s", path)
		}
		return err
	}
	for _, path := range paths {
		if err := filepath.WalkDir(path, check); err != nil {
			t.Error(err)
		}
	}
}

func rulebook(t *testing.T, args ...string) {
	t.Helper()
	if code := cli.Main(args); code != 0 {
		t.Fatalf("rulebook %v ended with %d", args, code)
	}
}

func TestAPowerCutAfterACommandTakesNoneOfItsFiles(t *testing.T) {
	cluster := servertest.Start(t, true, "a")
	operator := filepath.Join(cluster.Dir, "operator")
	t.Chdir(t.TempDir())
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer taken.Close()
	alsoTaken, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer alsoTaken.Close()
	replica := fmt.Sprintf("--replica=a1@A=%s:%d", taken.Addr(), alsoTaken.Addr().(*net.TCPAddr).Port)
	as := "--credentials=" + operator
	must(t, os.WriteFile("calls.jsonl", []byte(`{"account":"ada","amount":5}`), 0o600))

	for _, c := range []struct {
		writes string
		args   []string
	}{
		{"projects", []string{"new", "projects/cafe"}},
		{"answers.jsonl", []string{"call", "add", "--batch=calls.jsonl", "--answers=answers.jsonl", as}},
		{"today.backup", []string{"backup", "today.backup", as}},
		{"today.jsonl", []string{"export", "today.jsonl", as}},
		{"rules.wasm", []string{"download", "1", "-o", "rules.wasm", as}},
		{"clusters/prod", []string{"init", "--dir=clusters/prod", "--rules=rules.wasm", replica}},
		{"clusters/prod", []string{"credentials", "billing", "--read=feed", "--dir=clusters/prod"}},
		{"clusters/prod", []string{"rotate", "trust", "--dir=clusters/prod"}},
		{"restored", []string{"restore", "today.backup", "--dir=restored", replica}},
		{"volumes", []string{"restore", "today.backup", "--dir=volumes", "--empty-volumes", replica}},
	} {
		rulebook(t, c.args...)
		synced.wantKept(t, c.writes)
	}

	t.Run("salvage", func(t *testing.T) {
		rulebook(t, "salvage", "rescued.backup", "--from=a1", as)
		synced.wantKept(t, "rescued.backup", "rescued.backup.feed")
	})

	t.Run("revoke and voters add", func(t *testing.T) {
		for _, name := range []string{"operator", "caller", "authority"} {
			must(t, os.CopyFS(filepath.Join("own", name), os.DirFS(filepath.Join(cluster.Dir, name))))
		}
		file, err := os.ReadFile(filepath.Join(cluster.Dir, "cluster.json"))
		must(t, errors.Join(err, os.WriteFile("own/cluster.json", file, 0o600), durable.OS.Adopt("own")))
		before, _ := os.ReadDir("own/operator")
		rulebook(t, "revoke", "shop", "--force", "--credentials=own/operator")
		if after, _ := os.ReadDir("own/operator"); len(after) == len(before) {
			t.Error("the revocation was not noted")
		}
		synced.wantKept(t, "own")

		// The newcomer never starts, so the command waits until that is removed.
		var adding sync.WaitGroup
		adding.Go(func() {
			cli.Main([]string{"voters", "add", fmt.Sprintf("a2@a=%s:%d", taken.Addr(), alsoTaken.Addr().(*net.TCPAddr).Port), "--dir=own", "--yes", "--credentials=own/operator"})
		})
		servertest.Eventually(t, "the newcomer has a folder", func() bool { return inode("own/a2/key.pem") != 0 })
		rulebook(t, "voters", "remove", "a2", "--yes", as)
		adding.Wait()
		synced.wantKept(t, "own")
	})

	t.Run("serve on a copy", func(t *testing.T) {
		must(t, os.CopyFS("srv/a1", os.DirFS("restored/a1")))
		must(t, os.CopyFS("srv/a1/data/aside", os.DirFS("restored/a1/data")))
		cli.Main([]string{"serve", "--dir=srv/a1"}) // which gets as far as its ports
		synced.wantKept(t, "srv/a1/cluster.json", "srv/a1/key.pem", "srv/a1/data/snapshots", "srv/a1/data/aside")
	})

	t.Run("an archiver on a copy", func(t *testing.T) {
		archiveUntilReady(t, operator, "archive", func() {})
		synced.wantKept(t, "archive")
		must(t, os.CopyFS("moved", os.DirFS("archive")))
		copied, err := filepath.Glob("moved/snapshots/*")
		if must(t, err); len(copied) == 0 {
			t.Fatal("the archive has no snapshot")
		}
		archiveUntilReady(t, operator, "moved", func() { synced.wantKept(t, append(copied, "moved/archive.json")...) })
		synced.wantKept(t, "moved")
	})
}

func archiveUntilReady(t *testing.T, credentials, place string, ready func()) {
	config, err := client.Load(credentials)
	must(t, err)
	s, err := store.Open(place)
	must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	must(t, archive.Run(ctx, archive.Config{
		Cluster: config, Store: s, SnapshotEvery: time.Hour, Keep: time.Hour, AlarmAfter: time.Hour,
		Log: slog.New(slog.NewTextHandler(t.Output(), nil)), Ready: func(uint64) { ready(); stop() },
	}))
}
