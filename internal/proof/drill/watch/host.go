package watch

import (
	"context"
	"errors"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/rulebook/internal/proof/drill/clock"
)

const (
	probeEvery = 100 * time.Millisecond
	// Both are a little under what makes a replica raise an alarm.
	slowSync, clockStep = 50 * time.Millisecond, 100 * time.Millisecond
	// The drill's pulse is a replica's tick, and it counts a hold-up as a replica does.
	pulse, holdUp = 10 * time.Millisecond, 40 * time.Millisecond
	// A replica takes up to this long to be sure that its disk is slow, or that others are gone.
	suspicion = 2 * time.Second
)

// Host is what the drill itself has suffered on the machine that it shares with the
// replicas. A replica that complains of the same at the same time is telling the truth.
// The zero value has suffered nothing.
type Host struct {
	slowSyncs  []period
	holdUps    []period
	clockSteps []time.Time
}

// Probe notes the machine's troubles until ctx ends. It tries the disk that holds dir.
func (h *Host) Probe(ctx context.Context, dir string) error {
	var processor sync.WaitGroup
	defer processor.Wait()
	processor.Go(func() { h.probeProcessor(ctx) })
	return h.probeDiskAndClock(ctx, dir)
}

// probeProcessor notes when this process was due to run and had to wait.
func (h *Host) probeProcessor(ctx context.Context) {
	for last := time.Now(); clock.Wait(ctx, pulse) == nil; {
		now := time.Now()
		if now.Sub(last) > holdUp {
			h.holdUps = append(h.holdUps, period{last, now})
		}
		last = now
	}
}

// probeDiskAndClock times a small sync ten times a second, and watches the wall clock.
func (h *Host) probeDiskAndClock(ctx context.Context, dir string) error {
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
			h.clockSteps = append(h.clockSteps, last)
		}
		last = now
	}
	return err
}

// outOfTouch matches the alarms of a replica that has stopped hearing others, or being heard, in time.
var outOfTouch = regexp.MustCompile(`reaches only \d+ of|reaches no leader|hears from no voter`)

// bearsOut reports whether an incident is an alarm about this machine that the drill knows to be true.
func (h *Host) bearsOut(in *incident) bool {
	// The trouble must have been there when the alarm began, and at most so long before it ended.
	spans := func(troubles []period, lingers time.Duration) bool {
		near := func(at time.Time, before time.Duration) bool {
			return slices.ContainsFunc(troubles, func(p period) bool { return p.overlaps(at.Add(-before), at.Add(pollTimeout)) })
		}
		return near(in.first, suspicion) && near(in.last, lingers)
	}
	switch {
	case in.kind != alarm:
		return false
	case outOfTouch.MatchString(in.what):
		return spans(h.holdUps, suspicion)
	case strings.Contains(in.what, "slow to sync"):
		return spans(h.slowSyncs, afterglow)
	case strings.Contains(in.what, "clock"):
		return slices.ContainsFunc(h.clockSteps, func(at time.Time) bool { return at.Before(in.first.Add(pollTimeout)) })
	}
	return false
}
