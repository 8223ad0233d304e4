package levels

import (
	"bytes"
	"flag"
	"math"
	"os"
	"path/filepath"
	"testing"

	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/replica/consensus"
)

var recordProbations = flag.Bool("record-probations", false, "have release 1.4.0 record its probations, which must have no fixtures")

// Level 5 judged a probation with a shadow of the entries. That is part of its state, so its logs need it for ever.
func TestProbationsOfLevel5ReplayAsTheyRan(t *testing.T) {
	for _, name := range []string{"probations", "rewrite"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := fixtures{5, stored(5).path(name)}
			if *recordProbations {
				f.recordLog(t, name)
			}
			f.compare(t, "digests.txt", f.replay(t))
			f.resumeBackups(t)
		})
	}
}

// resumeBackups runs the rest of the log on each backup. The seals in that log are those of replicas that never stopped.
func (f fixtures) resumeBackups(t *testing.T) {
	disk := openCopy(t, f.path("disk"))
	backups, err := filepath.Glob(f.path("*.backup"))
	check(t, err)
	digests, err := os.ReadFile(f.path("digests.txt"))
	check(t, err)
	for _, path := range backups {
		state := openBackup(t, path)
		begun := state.Index()
		entries, err := disk.Entries(state.Position().Index+1, disk.Saved().Last+1, math.MaxUint64)
		check(t, err)
		var batches []consensus.Batch
		for _, e := range entries {
			batches = append(batches, batchOf(e))
		}
		if _, err := state.Run(batches, node.End, nil); err != nil {
			t.Fatalf("from %s: %v", path, err)
		}
		if state.Attested() <= begun || !bytes.Contains(digests, []byte(state.Machine().Digest().String())) {
			t.Errorf("from %s, the log is attested through index %d, and ends in the digest %v", path, state.Attested(), state.Machine().Digest())
		}
	}
}
