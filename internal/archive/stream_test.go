package archive

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestSnapshotsMoveAtTheRateThatTheirStateAsksFor(t *testing.T) {
	told, untold := Config{SnapshotRate: 1e6}, Config{SnapshotRate: 1e6, SnapshotWithin: 2 * time.Second}
	for _, c := range []struct {
		Config
		size int
		want time.Duration
	}{{told, 8e6, 8 * time.Second}, {untold, 1e6, time.Second}, {untold, 8e6, 2 * time.Second}, {Config{}, 8e6, 0}} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			n, err := io.Copy(io.Discard, Paced(t.Context(), bytes.NewReader(make([]byte, c.size)), c.rateFor(uint64(c.size))))
			want := max(c.want-100*time.Millisecond, 0) // which it may make up for
			if took := time.Since(began).Round(time.Millisecond); err != nil || int(n) != c.size || took != want {
				t.Errorf("%d of %d bytes took %v, want %v: %v", n, c.size, took, want, err)
			}
		})
	}
}
