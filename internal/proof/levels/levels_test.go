package levels

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/node/storage"
	"example.com/rulebook/internal/proof/story"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/consensus"
)

var record = flag.Int("record", 0, "record the fixtures of this level, which must have none")

// unreleased is the level that is being written, or 0.
const unreleased = 4

func TestMain(m *testing.M) { story.Main(m) }

func TestReleasedLevelsAreUnchanged(t *testing.T) {
	if *record != 0 {
		recordDisk(t, *record)
	}
	for level := release.LowestRead; level <= release.Highest; level++ {
		t.Run(fmt.Sprint(level), func(t *testing.T) {
			if level == unreleased && level != *record {
				t.Skip("this level may still change, so it has no fixtures yet")
			}
			compare(t, level, "digests.txt", replay(t, level))
			compare(t, level, "packets.txt", packets(t, level))
		})
	}
}

func folder(level int, names ...string) string {
	return filepath.Join("testdata", fmt.Sprint("level-", level), filepath.Join(names...))
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// recordDisk runs a level's script on a real cluster, which leaves its files in $FIXTURES.
func recordDisk(t *testing.T, level int) {
	fixtures, err := filepath.Abs(folder(level))
	check(t, err)
	check(t, os.Mkdir(fixtures, 0o755)) // which fails for a level that has been recorded
	t.Run("record", func(t *testing.T) {
		story.Run(t, testscript.Params{Files: []string{folder(level) + ".txtar"}, Setup: func(env *testscript.Env) error {
			env.Setenv("FIXTURES", fixtures)
			return nil
		}})
	})
}

func compare(t *testing.T, level int, name, got string) {
	t.Helper()
	if level == *record {
		check(t, os.WriteFile(folder(level, name), []byte(got), 0o644))
	}
	recorded, err := os.ReadFile(folder(level, name))
	check(t, err)
	lines := strings.Split(got+"the end", "\n")
	for i, want := range strings.Split(string(recorded)+"the end", "\n") {
		if lines[i] != want {
			t.Fatalf("format level %d has been altered, so binaries of two releases would disagree. See doc.go.\n%s:%d has\n%s\nand this binary gives\n%s",
				level, folder(level, name), i+1, want, lines[i])
		}
	}
}

// replay opens a copy of a level's disk, runs its log on its snapshot, and describes each step.
func replay(t *testing.T, level int) string {
	disk := openCopy(t, folder(level, "disk"))
	saved := disk.Saved()
	snapshot, file, err := disk.OpenSnapshotFile()
	check(t, err)
	defer file.Close()
	state, err := node.OpenReplay(file)
	check(t, err)
	defer state.Close()
	backup := openBackup(t, folder(level, "last.backup"))

	var text strings.Builder
	fmt.Fprintf(&text, "disk: level %d, term %d, vote %d, commit %d, batches %d to %d, rolls %x\n",
		disk.Level(), saved.Term, saved.Vote, saved.Commit, saved.Base.Index+1, saved.Last, saved.Rolls)
	fmt.Fprintf(&text, "snapshot: batch %d, index %d, digest %v\n", snapshot.Meta.Index, state.Index(), state.Machine().Digest())
	fmt.Fprintf(&text, "backup: level %d, index %d, digest %v\n", backup.Catalog().Level, backup.Index(), backup.Machine().Digest())
	entries, err := disk.Entries(snapshot.Meta.Index+1, saved.Last+1, math.MaxUint64)
	check(t, err)
	metBackup := false
	for _, e := range entries {
		batch, before := consensus.Batch{Position: consensus.Position{Term: e.GetTerm(), Index: e.GetIndex()}, Data: e.GetData()}, state.Index()
		if roll := consensus.PackedRoll(batch.Data); consensus.IsRoll(batch.Data) && roll.Unpack(0).Pack() != roll {
			t.Errorf("the roll %x is now written as %x", roll, roll.Unpack(0).Pack())
		}
		var kinds []string
		_, err := state.Run([]consensus.Batch{batch}, node.End, func(encoded []byte, r *machine.Receipt) {
			kinds = append(kinds, strings.TrimSuffix(fmt.Sprintf("%v:%s", machine.KindOf(encoded), r.Reason), ":"))
			if c := new(machine.Command); c.Parse(encoded) != nil || !bytes.HasSuffix(encoded, c.Append(nil)) { // stamps come first
				t.Errorf("the command %x is now written as %x", encoded, c.Append(nil))
			}
		})
		check(t, err)
		if m := state.Machine(); state.Index() > before {
			fmt.Fprintf(&text, "index %d: level %d, version %d, chain %x, digest %v, header %.8x, after %.60s\n",
				m.Index(), m.Catalog().Level, m.Catalog().Active().Number, m.Chain(), m.Digest(), headerOf(t, m), strings.Join(kinds, " "))
			metBackup = metBackup || m.Digest() == backup.Machine().Digest()
		}
	}
	if !metBackup {
		t.Error("the log never leads to the state in the backup")
	}
	return text.String()
}

func openCopy(t *testing.T, original string) *storage.Disk {
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(original)))
	label, err := os.ReadFile(filepath.Join(dir, "identity"))
	check(t, err)
	var id storage.Identity
	check(t, json.NewDecoder(bytes.NewReader(label)).Decode(&id))
	disk, err := storage.Open(vfs.Default, dir, id, nil)
	check(t, err)
	t.Cleanup(func() { disk.Close() })
	if disk.Saved().Blank || disk.Doubt() != nil {
		t.Fatalf("the disk is taken for damaged: %+v", disk.Doubt())
	}
	return disk
}

func openBackup(t *testing.T, path string) *node.Replay {
	file, err := os.Open(path)
	check(t, err)
	defer file.Close()
	state, err := node.OpenReplay(file)
	check(t, err)
	t.Cleanup(state.Close)
	return state
}

// headerOf hashes the first line and the header of the snapshot that a machine would write. The modules
// before the header may be compressed in any way, and the records after it may come in any order.
func headerOf(t *testing.T, m *machine.Machine) [sha256.Size]byte {
	var written bytes.Buffer
	snapshot := m.Snapshot()
	defer snapshot.Close()
	_, err := snapshot.WriteTo(&written)
	check(t, err)
	r := bufio.NewReader(&written)
	line, err := r.ReadBytes('\n')
	check(t, err)
	next := func() []byte {
		size, err := binary.ReadUvarint(r)
		check(t, err)
		block, err := io.ReadAll(io.LimitReader(r, int64(size)))
		check(t, err)
		return block
	}
	for len(next()) > 0 {
	}
	return sha256.Sum256(append(line, next()...))
}
