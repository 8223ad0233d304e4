package storage

import (
	"math"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble can show a save's deletions before the rest of it. This test does that by hand.
func TestASaveThatIsHalfVisibleIsNoDamage(t *testing.T) {
	d := openTiny(t, vfs.NewMem())
	defer d.Close()
	appendTo(t, d, model{}, 3, 10)
	l := d.log
	var reader sync.WaitGroup
	defer reader.Wait()
	l.saving.Lock()
	defer l.saving.Unlock()
	check(t, l.db.Delete(l.head.key(), nil))
	reader.Go(func() {
		if got, err := d.Entries(1, 3, math.MaxUint64); err != nil || len(got) != 2 {
			t.Errorf("read %d of 2 batches: %v", len(got), err)
		}
	})
	time.Sleep(50 * time.Millisecond) // A slower reader passes too.
	check(t, l.db.Set(l.head.key(), l.head.value(), nil))
}
