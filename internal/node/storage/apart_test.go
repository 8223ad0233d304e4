package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/internal/replica/consensus"
)

func TestVotersWithOneLogBeginNewFilesAtDifferentSaves(t *testing.T) {
	t.Parallel()
	const size = 64 << 10
	began := map[uint64]int{}
	for _, voter := range []int{1, 2, 9} {
		d, err := OpenAs(voter, vfs.NewMem(), testDir, testID, nil)
		check(t, err)
		for index := range uint64(3 * defaultTableSize / size) {
			check(t, d.Save([]consensus.Write{{Entries: []*raftpb.Entry{entry(1, index+1, size)}, Proven: true}}))
		}
		save := d.log.floor
		check(t, d.Close())
		if other, found := began[save]; found {
			t.Errorf("voters %d and %d both began their newest file at save %d", other, voter, save)
		}
		began[save] = voter
	}
}
