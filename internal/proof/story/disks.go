package story

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/node/storage"
)

// flip-log DATA N [TEXT] changes one bit of the newest write-ahead file in a replica's data folder: N bytes before its end, or before the first TEXT, since a resent call is logged again.
// The zeros that are written ahead of the records do not count.
func flipLog(ts *testscript.TestScript, _ bool, args []string) {
	paths, err := filepath.Glob(filepath.Join(ts.MkAbs(args[0]), "log", "*.log"))
	ts.Check(err)
	newest := slices.Max(paths)
	data := []byte(ts.ReadFile(newest))
	end := len(bytes.TrimRight(data, "\x00"))
	if len(args) > 2 {
		if end = bytes.Index(data, []byte(args[2])); end < 0 {
			ts.Fatalf("%s lacks %q", newest, args[2])
		}
	}
	data[end-number(ts, args[1])] ^= 1
	ts.Check(os.WriteFile(newest, data, 0o600))
}

// reformat DATA rewrites a stopped replica's snapshot as a sound file whose state
// names a format that this binary does not know. A second call undoes that.
func reformat(ts *testscript.TestScript, _ bool, args []string) {
	var id storage.Identity
	ts.Check(json.NewDecoder(strings.NewReader(ts.ReadFile(args[0] + "/identity"))).Decode(&id))
	disk, err := storage.Open(vfs.Default, ts.MkAbs(args[0]), id, nil)
	ts.Check(err)
	defer disk.Close()
	snapshot, _ := disk.LatestSnapshot()
	file, err := disk.ReadSnapshot(snapshot)
	ts.Check(err)
	state, err := io.ReadAll(file)
	ts.Check(err)
	ts.Check(file.Close())
	state[0] ^= 'a' - 'A'
	_, err = disk.WriteSnapshot(context.Background(), snapshot.Meta, bytes.NewReader(state))
	ts.Check(err)
}

// occupy FILE MIB makes a file that takes no real room, but fills the fault build's small disk.
func occupy(ts *testscript.TestScript, _ bool, args []string) {
	file, err := os.OpenFile(ts.MkAbs(args[0]), os.O_WRONLY|os.O_CREATE, 0o600)
	ts.Check(err)
	defer file.Close()
	ts.Check(file.Truncate(int64(number(ts, args[1])) << 20))
}
