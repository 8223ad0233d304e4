package cli

import (
	"context"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestAReplicaThatWaitsForItsPortStopsWhenItIsTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		began, next := time.Now(), errRestart
		err := keepServing(ctx, slog.New(slog.DiscardHandler), func() (err error) {
			err, next = next, syscall.EADDRINUSE
			return err
		})
		if took := time.Since(began); err != nil || took < time.Second || took > time.Second+pollEvery {
			t.Errorf("told to stop after 1s, it did so after %v, with %v", took, err)
		}
	})
}
