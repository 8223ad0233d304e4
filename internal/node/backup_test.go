package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestABackupWaitsForASlowSnapshotAndNotForAStuckOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var progress atomic.Int64
		go func() {
			for range 60 {
				time.Sleep(time.Minute)
				progress.Add(1)
			}
		}()
		began := time.Now()
		err := awaitSnapshot(t.Context(), nil, nil, &progress)
		if took := time.Since(began); err == nil || took < time.Hour || took > time.Hour+2*stuckSnapshot {
			t.Errorf("a snapshot that stuck after an hour was given up after %v, with %v", took, err)
		}
	})
}
