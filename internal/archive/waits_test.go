package archive

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/rulebook/internal/archive/store"
)

// hung is a store on a disk that neither answers nor fails, until it is let go.
type hung struct {
	store.Store
	letGo chan struct{}
}

func (h hung) Has(context.Context, string) (bool, error) { <-h.letGo; return true, nil }

func wantTrouble(t *testing.T, a *archiver, log *strings.Builder, cause string) {
	t.Helper()
	time.Sleep(slowAfter - time.Second)
	if trouble := a.report().Trouble; trouble != "" {
		t.Errorf("a short wait is reported as %q", trouble)
	}
	time.Sleep(2 * time.Second)
	if trouble := a.report().Trouble; !strings.Contains(trouble, cause) || !strings.Contains(log.String(), cause) {
		t.Errorf("it reports %q, and has logged %q", trouble, log)
	}
}

func TestALongWaitForTheStoreIsNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		disk := hung{folder(t, "/mnt/archive"), make(chan struct{})}
		defer close(disk.letGo)
		a := &archiver{Config: Config{Store: disk, Log: slog.New(slog.NewTextHandler(&log, nil))}}
		go (&shipper{archiver: a, tail: &segment{sum: "any"}}).hasTail(t.Context())
		wantTrouble(t, a, &log, "it waits for /mnt/archive, which has not answered")
	})
}

func TestALongWaitForTheReplicasIsNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		a := &archiver{Config: Config{Store: folder(t, t.TempDir()), Log: slog.New(slog.NewTextHandler(&log, nil))}, sources: new(sources)}
		go (&shipper{archiver: a}).run(t.Context(), t.Context())
		wantTrouble(t, a, &log, "it waits for a first answer from each replica")
	})
}
