package node

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica"
)

// complaints is a log that keeps the messages of errors.
type complaints struct {
	slog.Handler
	mu   sync.Mutex
	text string
}

func (c *complaints) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelError
}

func (c *complaints) Handle(_ context.Context, r slog.Record) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.text += r.Message
	return nil
}

func (c *complaints) has(words string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return strings.Contains(c.text, words)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Errorf("never: %s", what)
			return
		}
	}
}

// startAlone returns the only voter of a new cluster, once it serves.
func startAlone(t *testing.T) (n *Node, file cluster.File, data string, log *complaints) {
	peers, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	dir := filepath.Join(t.TempDir(), "cluster")
	file, err = cluster.New([]cluster.Replica{{Name: "a1", Site: "a", Client: "127.0.0.1:1", Peer: peers.Addr().String()}})
	must(t, err)
	must(t, cluster.Init(dir, file))
	module, err := build.Module(t.Context(), "../server/servertest/testdata/v1")
	must(t, err)
	must(t, CreateDisks(dir, file, module, settings.Limits{}, release.Highest))
	data, log = cluster.DataDir(dir, "a1"), &complaints{Handler: slog.DiscardHandler}
	n, err = Start(Config{File: file, Self: 1, Data: data, Peers: peers, Log: slog.New(log), FeedBytes: 1 << 20})
	must(t, err)
	t.Cleanup(func() { n.Close() })
	eventually(t, "it has settled", func() (settled bool) {
		must(t, n.ask(func() { settled = n.replica.Settled() }))
		return settled && n.Status().State == status.Serving
	})
	return n, file, data, log
}

// No further change comes to prompt it.
func TestASaveThatFailedIsTriedAgain(t *testing.T) {
	n, file, data, log := startAlone(t)
	obstacles := []string{filepath.Join(data, votersName), n.revoked.path} // no file can replace a folder
	for _, path := range obstacles {
		must(t, os.Mkdir(path, 0o700))
	}
	list, err := file.FirstVoters().Apply(voters.Change{Step: voters.Admit, Member: voters.Member{Name: "a2", Site: "a", Client: "127.0.0.1:2", Peer: "127.0.0.1:3"}})
	must(t, err)
	for _, c := range []command.Command{{Body: command.SetVoters{Voters: list}}, {By: "operator", Body: command.Revoke{Name: "shop"}}} {
		n.Submit(c.Append(nil), func(machine.Receipt, error) {})
	}
	eventually(t, "both saves have failed", func() bool {
		return log.has("cannot save the latest voters") && log.has("cannot save which credentials")
	})
	for _, path := range obstacles {
		must(t, os.Remove(path))
	}
	eventually(t, "the revocation is saved", func() bool { return slices.Equal(n.Status().Revoked, []string{"shop"}) })
	eventually(t, "the voters are saved", func() bool {
		saved, err := LatestFile(file, data)
		return err == nil && len(saved.Replicas) == 2
	})
}

func TestAFailedSaveOfTheArchivesIsTriedAgain(t *testing.T) {
	n, _, data, log := startAlone(t)
	wantSaved := func(want ...replica.ArchiveReport) {
		t.Helper()
		if saved := (&Node{log: n.log}).recallArchives(data); !slices.Equal(saved, want) {
			t.Fatalf("the next boot would recall %+v, not %+v", saved, want)
		}
	}

	// Another voter tells of an archive only once as new, so nothing prompts the second attempt.
	told := replica.ArchiveReport{Name: "told", By: "archiver", Time: 1, Lasting: true}
	must(t, os.Mkdir(n.archives.path, 0o700)) // no file can replace a folder
	must(t, n.ask(func() {
		n.replica.ReportArchive(told)
		n.replica.OnNewArchive()
	}))
	eventually(t, "the save has failed", func() bool { return log.has("cannot save which archives") })
	must(t, os.Remove(n.archives.path))
	n.archives.saving.Wait()
	wantSaved(told)

	// An archiver's next report prompts it, though that has no news.
	reported := replica.ArchiveReport{Name: "reported", By: "archiver", Time: 1, Lasting: true}
	must(t, os.Remove(n.archives.path))
	must(t, os.Mkdir(n.archives.path, 0o700))
	_, err := n.ReportArchive(reported)
	must(t, err)
	must(t, os.Remove(n.archives.path))
	_, err = n.ReportArchive(reported)
	must(t, err)
	wantSaved(told, reported)
}

// No further sighting comes to prompt it.
func TestAFailedSaveOfTheObserversIsTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, log := t.TempDir(), &complaints{Handler: slog.DiscardHandler}
		n := &Node{book: cluster.NewBook(cluster.File{}), log: slog.New(log)}
		ctx, stop := context.WithCancel(t.Context())
		defer synctest.Wait() // for its last save
		defer stop()
		go n.keepSightings(ctx, data)
		synctest.Wait()

		path, seen := filepath.Join(data, sightingsName), map[string]string{"o1": "127.0.0.1:1"}
		must(t, os.Mkdir(path, 0o700)) // no file can replace a folder
		n.book.Observers.Hear(seen)
		time.Sleep(saveSightingsEvery)
		synctest.Wait()
		if !log.has("cannot save where observers were seen") {
			t.Fatal("the first save did not fail")
		}

		must(t, os.Remove(path))
		time.Sleep(saveSightingsEvery)
		synctest.Wait()
		text, err := os.ReadFile(path)
		must(t, err)
		var saved map[string]string
		must(t, json.Unmarshal(text, &saved))
		if !maps.Equal(saved, seen) {
			t.Errorf("it saved %v, not %v", saved, seen)
		}
	})
}
