package archive

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// markedLog gives a replica's first era a mark.
type markedLog struct {
	server.Recovery
	nonce atomic.Uint64
}

func (m *markedLog) ReadReleased(after consensus.Position) (replica.ReleasedLog, error) {
	log, err := m.Recovery.ReadReleased(after)
	log.Marks = []consensus.Mark{{Nonce: m.nonce.Load()}}
	return log, err
}

// A twin of the archive's history has a batch with the term and the index of the archive's last.
func TestAnArchiveDoesNotGoOnInATwinHistory(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	r := l.Replicas[0]
	r.Server.Stop()
	log := &markedLog{Recovery: r.Node}
	log.nonce.Store(1)
	r.Server = server.New(server.Config{
		Backend: r.Node, Recovery: log, Credentials: l.Credentials(t, r.Name), Revocations: r.Node.Revocations(), Log: slog.New(slog.DiscardHandler),
	})
	go r.Server.Serve(r.ListenAgain(t))

	stop := l.archive(t, folder(t, l.dir), time.Hour, time.Hour)
	l.addAndAwait(t)
	stop()

	log.nonce.Store(2)
	index := l.add(t, 1)[0].Index
	ended := make(chan error, 1)
	go func() {
		ended <- Run(t.Context(), Config{
			Cluster: l.config, Store: folder(t, l.dir), SnapshotEvery: time.Hour, Keep: time.Hour, AlarmAfter: time.Hour,
			Log: slog.New(slog.DiscardHandler), Ready: func(uint64) {},
		})
	}()
	servertest.Eventually(t, "the archiver has met the twin", func() bool { return len(ended) > 0 || r.Node.Status().Archives[0].Index >= index })
	if len(ended) == 0 {
		t.Fatal("the archive went on in the twin")
	}
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "lacks commands that the archive holds") {
		t.Errorf("the archiver ended with %v", err)
	}
}
