package kafka

import (
	"context"
	"iter"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/rulebook/client"
)

func TestAnExporterSaysThatItsSourceStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cause atomic.Value
		e := &Exporter{Log: slog.New(slog.DiscardHandler), Query: client.FeedQuery{FromNow: true}, OnWait: func(why string) { cause.Store(why) }}
		ctx, stop := context.WithCancel(t.Context())
		e.Source = func(context.Context, client.FeedQuery) iter.Seq2[client.FeedPart, error] {
			return func(func(client.FeedPart, error) bool) { time.Sleep(time.Hour); stop() }
		}
		e.Run(ctx)
		if why, _ := cause.Load().(string); !strings.Contains(why, "its folder may hang") {
			t.Errorf("after an hour, it has said %q", why)
		}
	})
}
