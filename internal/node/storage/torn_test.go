package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A power cut may keep any sectors of the last save. What a caller put in them must not pass for a later save.
func TestATornSaveIsNoDamageWhateverItHolds(t *testing.T) {
	tears := map[string]func(data []byte, begins int) []byte{
		"its end is lost":   func(data []byte, begins int) []byte { return data[:begins+2000] },
		"its start is lost": func(data []byte, begins int) []byte { clear(data[begins : begins|511+1]); return data },
	}
	for name, tear := range tears {
		for earlier := range 2 {
			live := vfs.NewCrashableMem()
			d := openTiny(t, live)
			m := appendTo(t, d, model{}, 1, 100)[0]
			check(t, d.log.db.Flush())
			for range earlier {
				m = appendTo(t, d, m, 1, 100)[0]
			}
			path, wal := tailOf(t, live, testDir)
			var planted []byte
			for len(planted) < 4000 {
				planted = append(planted, lookalike(wal.number, make([]byte, 64))...)
			}
			saveData(t, d, m, planted)
			u := usedDisk{fs: live, history: []model{m}}.withMark(t, 0)
			check(t, d.Close())
			logs := folder{u.fs, testDir + "/log"}
			found, err := floors(logs)
			check(t, err)
			check(t, logs.rename(floorName(found[0]), floorName(0))) // it rises only after a save
			edit(t, u.fs, path, func(data []byte) []byte { return tear(data, wal.replayable()) })
			if got := u.verdict(t, u.fs); got != "in doubt" {
				t.Errorf("when %s, after %d other saves in the file, the disk is %s", name, earlier, got)
			}
		}
	}
}
