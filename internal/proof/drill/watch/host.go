package watch

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/internal/proof/rig/clock"
)

const (
	probeEvery = 100 * time.Millisecond
	// Both are a little under what makes a replica raise an alarm.
	slowSync, clockStep = 50 * time.Millisecond, 100 * time.Millisecond
	// A replica takes up to this long to be sure that its disk is slow, or its clock wrong.
	suspicion = 2 * time.Second
)

// Host is what the drill itself has suffered on the machine that it shares with the
// replicas. A replica that complains of the same at the same time is telling the truth.
// The zero value has suffered nothing.
type Host struct {
	slowSyncs  []period
	clockSteps []period
}

// Probe times a small sync in a folder ten times a second, and watches the wall clock, until ctx ends.
func (h *Host) Probe(ctx context.Context, dir string) error {
	file, err := os.CreateTemp(dir, "probe")
	if err != nil {
		return err
	}
	defer file.Close()
	err = os.Remove(file.Name())
	for last := time.Now(); err == nil && clock.Wait(ctx, probeEvery) == nil; {
		_, err = file.Write([]byte{0})
		err = errors.Join(err, file.Sync())
		// As for a replica, time in which this process could not run counts too.
		now := time.Now()
		if now.Sub(last) > probeEvery+slowSync {
			h.slowSyncs = append(h.slowSyncs, period{last, now})
		}
		if byWallClock := now.Round(0).Sub(last.Round(0)); (byWallClock - now.Sub(last)).Abs() > clockStep {
			h.clockSteps = append(h.clockSteps, period{last, now})
		}
		last = now
	}
	return err
}

// bearsOut reports whether an incident is an alarm about this machine that the drill knows to be true.
func (h *Host) bearsOut(in *incident) bool {
	near := func(troubles []period, from, until time.Time) bool {
		return slices.ContainsFunc(troubles, func(p period) bool { return p.overlaps(from, until) })
	}
	// The alarm must begin with the trouble, and end soon after it.
	throughout := func(troubles []period) bool {
		return near(troubles, in.first.Add(-suspicion), in.first.Add(pollTimeout)) && near(troubles, in.last.Add(-afterglow), in.last.Add(pollTimeout))
	}
	switch {
	case in.kind != alarm:
		return false
	case strings.Contains(in.what, "slow to sync"), strings.Contains(in.what, "which has not answered in"): // the second is of an archive's folder
		return throughout(h.slowSyncs)
	case strings.Contains(in.what, "its clock is"):
		return throughout(h.clockSteps) // all the replicas share that clock, so they soon agree again
	}
	return false
}
