package archive

import (
	"context"
	"testing"
	"time"

	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/replica/wire"
	"example.com/rulebook/internal/server/servertest"
)

func TestAQuietClustersArchiveReachesATimeAfterItsLastCall(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	l.archive(t, folder(t, l.dir), time.Hour, time.Hour)()
	ctx, stop := context.WithCancel(t.Context())
	config, ended := l.configFor(t, folder(t, l.dir), time.Hour, time.Hour), make(chan error)
	config.PingAfter = time.Second
	go func() { ended <- Run(ctx, config) }()
	defer func() { stop(); must(t, <-ended) }()
	l.addAndAwait(t)

	until := node.End
	until.Time = time.Now().Add(time.Second).UnixNano()
	servertest.Eventually(t, "the log has passed that time", func() bool {
		return lastLogged(t, l) > until.Time
	})
	state, err := open(t, l.dir).Load(ctx, until)
	must(t, err)
	defer state.Close()
	if reached, err := state.Advance(ctx, until, nil); !reached || err != nil || balance(t, state) != `{"balance":1}` {
		t.Errorf("it reached the time: %v, with %v, and the account is %s", reached, err, balance(t, state))
	}
}

// lastLogged returns the time of the archive's last batch.
func lastLogged(t *testing.T, l *ledger) int64 {
	a := open(t, l.dir)
	number, err := a.lastSegment(t.Context(), nil)
	must(t, err)
	last, err := a.segment(t.Context(), number)
	must(t, err)
	var b wire.Batch
	for _, batch := range last.batches {
		must(t, b.Parse(batch.Data))
	}
	return b.Time
}
