package archive

import (
	"log/slog"
	"testing"
	"time"

	"example.com/rulebook/internal/archive/store"
)

type namedStore struct{ store.Store }

func (namedStore) String() string { return "vault" }

func TestAClusterThatDoesNotServeYetIsNoTroubleOfTheArchive(t *testing.T) {
	a := &archiver{Config: Config{Store: namedStore{}, AlarmAfter: time.Hour, Log: slog.New(slog.DiscardHandler)}}
	starting := &sources{byName: map[string]*source{"a1": {}}}
	_, _, err := starting.serving()
	a.troubled(shipping, err)
	now := time.Now()
	for saved, want := range map[int64]string{0: "", now.UnixNano(): "", now.Add(-2 * time.Hour).UnixNano(): "no replica serves"} {
		if a.saved.time = saved; a.report().Trouble != want {
			t.Errorf("with the log saved until %v, the trouble is %q, and not %q", time.Unix(0, saved), a.report().Trouble, want)
		}
	}
}

func TestSnapshotsThatTrailAreAnAlarm(t *testing.T) {
	a := &archiver{Config: Config{Store: namedStore{}, SnapshotEvery: time.Hour}}
	for behind, want := range map[time.Duration]bool{2 * time.Hour: false, 4 * time.Hour: true} {
		if a.setOut = time.Now().Add(-behind); (a.report().Trouble != "") != want {
			t.Errorf("%v behind, the trouble is %q", behind, a.report().Trouble)
		}
	}
}
