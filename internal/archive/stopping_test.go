package archive

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

// The replicas' last replies may be from just before they began to serve again.
func TestAStoppedArchiverHearsTheReplicasAgainBeforeItGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &archiver{Config: Config{Store: folder(t, t.TempDir()), Log: slog.New(slog.DiscardHandler)}}
		a.sources = &sources{byName: map[string]*source{"a1": {}}} // which does not serve
		stopping, stop := context.WithCancel(t.Context())
		stop()
		began := time.Now()
		must(t, (&shipper{archiver: a, tail: &segment{}}).run(t.Context(), stopping))
		if took := time.Since(began); took < 4*reportEvery || took >= stopWithin {
			t.Errorf("it gave up after %v", took)
		}
	})
}
