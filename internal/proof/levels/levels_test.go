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
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/rogpeppe/go-internal/testscript"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/node/storage"
	"example.com/rulebook/internal/proof/story"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/consensus"
)

var record = flag.Int("record", 0, "record the fixtures of this level, which must have none")

// released is the highest level that a release has, and so the highest with fixtures.
const released = 6

func TestMain(m *testing.M) { story.Main(m) }

func TestReleasedLevelsAreUnchanged(t *testing.T) {
	if *record != 0 {
		stored(*record).record(t)
	}
	for level := release.LowestRead; level <= released; level++ {
		t.Run(fmt.Sprint(level), stored(level).verify)
	}
}

// Digests show that the bytes are read as they were written. These show that they still mean the same to a user.
func TestTheCommandsReadLevel4(t *testing.T) { stored(4).runScript(t, "reading") }
func TestTheCommandsReadLevel5(t *testing.T) { stored(5).runScript(t, "reading") }
func TestTheCommandsReadLevel6(t *testing.T) { stored(6).runScript(t, "reading") }

func TestRepairsOfLevel4ReplayAsTheyRan(t *testing.T) { stored(4).runScript(t, "reading-repairs") }

// fixtures are the files of one level.
type fixtures struct {
	level int
	dir   string
}

func stored(level int) fixtures {
	return fixtures{level, filepath.Join("testdata", fmt.Sprint("level-", level))}
}

func (f fixtures) path(name string) string { return filepath.Join(f.dir, name) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (f fixtures) record(t *testing.T) {
	f.recordLog(t, "level")
	check(t, os.WriteFile(f.path("packets.txt"), []byte(packets(t, f.level)), 0o644))
	if f.level >= firstBegun {
		f.begun().recordLog(t, "begun")
	}
}

// firstBegun is the first level whose fixtures include a cluster that began there.
const firstBegun = 6

func (f fixtures) begun() fixtures { return fixtures{f.level, f.path("begun")} }

// recordLog runs a script on a real cluster, which leaves its files in $FIXTURES.
func (f fixtures) recordLog(t *testing.T, script string) {
	check(t, os.Mkdir(f.dir, 0o755)) // which fails for what has been recorded
	if !t.Run("record", func(t *testing.T) { f.runScript(t, script) }) {
		t.FailNow()
	}
	check(t, os.WriteFile(f.path("digests.txt"), []byte(f.replay(t)), 0o644))
}

func (f fixtures) verify(t *testing.T) {
	f.compare(t, "digests.txt", f.replay(t))
	f.compare(t, "packets.txt", packets(t, f.level))
	if f.level >= firstBegun {
		f.begun().compare(t, "digests.txt", f.begun().replay(t))
	}
	if f.level >= firstBegun && !testing.Short() { // each backup compiles its modules again
		f.resumeBackups(t)
	}
}

// runScript runs testdata/NAME-LEVEL.txtar.
func (f fixtures) runScript(t *testing.T, name string) {
	dir, err := filepath.Abs(f.dir)
	check(t, err)
	story.Run(t, testscript.Params{Files: []string{fmt.Sprintf("testdata/%s-%d.txtar", name, f.level)}, Setup: func(env *testscript.Env) error {
		env.Setenv("FIXTURES", dir)
		return nil
	}})
}

func (f fixtures) compare(t *testing.T, name, got string) {
	t.Helper()
	recorded, err := os.ReadFile(f.path(name))
	check(t, err)
	lines := strings.Split(got+"the end", "\n")
	for i, want := range strings.Split(string(recorded)+"the end", "\n") {
		if lines[i] != want {
			t.Fatalf("format level %d has been altered, so binaries of two releases would disagree. See doc.go.\n%s:%d has\n%s\nand this binary gives\n%s",
				f.level, f.path(name), i+1, want, lines[i])
		}
	}
}

// replay opens a copy of a level's disk, runs its log on its snapshot, and describes each step.
func (f fixtures) replay(t *testing.T) string {
	disk := openCopy(t, f.path("disk"))
	saved := disk.Saved()
	snapshot, file, err := disk.OpenSnapshotFile()
	check(t, err)
	defer file.Close()
	state, err := node.OpenReplay(file)
	check(t, err)
	defer state.Close()
	backups, err := filepath.Glob(f.path("*.backup"))
	check(t, err)

	var text strings.Builder
	fmt.Fprintf(&text, "disk: level %d, term %d, vote %d, commit %d, batches %d to %d, rolls %x\n",
		disk.Level(), saved.Term, saved.Vote, saved.Commit, saved.Base.Index+1, saved.Last, saved.Rolls)
	fmt.Fprintf(&text, "snapshot: batch %d, index %d, digest %v\n", snapshot.Meta.Index, state.Index(), state.Machine().Digest())
	unmet := map[protocol.Digest]string{}
	for _, path := range backups {
		backup := openBackup(t, path)
		fmt.Fprintf(&text, "backup: level %d, index %d, digest %v\n", backup.Catalog().Level, backup.Index(), backup.Machine().Digest())
		unmet[backup.Machine().Digest()] = path
	}
	entries, err := disk.Entries(snapshot.Meta.Index+1, saved.Last+1, math.MaxUint64)
	check(t, err)
	for _, e := range entries {
		batch, before := batchOf(e), state.Index()
		if consensus.IsRoll(batch.Data) {
			describeRoll(t, &text, consensus.PackedRoll(batch.Data))
		}
		var kinds []string
		_, err := state.Run([]consensus.Batch{batch}, node.End, func(encoded []byte, r *machine.Receipt) {
			kinds = append(kinds, strings.TrimSuffix(fmt.Sprintf("%v:%s", command.KindOf(encoded), r.Reason), ":"))
			if c := new(command.Command); c.Parse(encoded) != nil || !bytes.HasSuffix(encoded, c.Append(nil)) { // stamps come first
				t.Errorf("the command %x is now written as %x", encoded, c.Append(nil))
			}
		})
		check(t, err)
		if m := state.Machine(); state.Index() > before {
			fmt.Fprintf(&text, "index %d: level %d, version %d, chain %x, digest %v, header %.8x, after %.60s\n",
				m.Index(), m.Catalog().Level, m.Catalog().Active().Number, m.Chain(), m.Digest(), headerOf(t, m), strings.Join(kinds, " "))
			if c := m.Catalog().Ceiling; slices.Contains(kinds, "ceiling") { // it refuses no call here, so no hash shows which part is which
				fmt.Fprintf(&text, "ceiling: new records %d, records %d, receipts %d, long ones %d\n", c.NewRecords, c.Records, c.Receipts, c.LongReceipts)
			}
			if slices.ContainsFunc(kinds, steers) {
				readBack(t, m)
			}
			delete(unmet, m.Digest())
		}
	}
	for _, path := range unmet {
		t.Errorf("the log never leads to the state in %s", path)
	}
	return text.String()
}

func batchOf(e *raftpb.Entry) consensus.Batch {
	return consensus.Batch{Position: consensus.Position{Term: e.GetTerm(), Index: e.GetIndex()}, Data: e.GetData()}
}

func describeRoll(t *testing.T, text io.Writer, packed consensus.PackedRoll) {
	roll := packed.Unpack(0)
	if roll.Pack() != packed {
		t.Errorf("the roll %x is now written as %x", packed, roll.Pack())
	}
	for _, seat := range roll.Seats {
		if seat.Overdue {
			fmt.Fprintf(text, "batch %d: voter %d is overdue\n", roll.Index, seat.Voter)
		}
	}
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

// steers leaves out the most frequent kinds of command, after which readBack would only cost time.
func steers(kind string) bool {
	return !strings.HasPrefix(kind, "call") && !slices.Contains([]string{"ping", "stage", "ready", "sweep"}, kind)
}

func snapshotOf(t *testing.T, m *machine.Machine) io.Reader {
	var written bytes.Buffer
	snapshot := m.Snapshot()
	defer snapshot.Close()
	_, err := snapshot.WriteTo(&written)
	check(t, err)
	return &written
}

// readBack holds the reader of snapshots to a state that no fixture stores. The recorded hashes hold the writer.
func readBack(t *testing.T, m *machine.Machine) {
	listing, err := machine.OpenListing(snapshotOf(t, m))
	if err == nil {
		defer listing.Close()
		err = listing.Read(func([]table.Record) error { return nil })
	}
	if err != nil {
		t.Fatalf("the state at index %d is not read as it was written: %v", m.Index(), err)
	}
}

// headerOf hashes the first line and the header of the snapshot that a machine would write. The modules
// before the header may be compressed in any way, and the records after it may come in any order.
func headerOf(t *testing.T, m *machine.Machine) [sha256.Size]byte {
	r := bufio.NewReader(snapshotOf(t, m))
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
