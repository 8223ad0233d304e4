package rehearsal

import (
	"bytes"
	"context"
	"runtime"
	"strings"
	"time"
	"unicode"

	"golang.org/x/sys/unix"

	"example.com/rulebook/internal/machine"
)

const (
	// A rehearsal takes this share of a replica's cores.
	coreShare = 0.25

	fuelBetweenRests = 1_000_000 // about a millisecond
	longestRest      = 10 * time.Millisecond
	oversleep        = time.Millisecond // by which a short rest may overrun on an idle machine. Only that much is made up for
	printedBytes     = 200
)

// A runner runs programs on one goroutine, at the rehearsal's pace.
type runner struct {
	ctx      context.Context
	counters []*machine.Counter
	settlers []*machine.Settler

	fuel   int64   // burnt in all
	rest   float64 // for each unit of time that it works
	restAt int64   // fuel
	wokeAt time.Time
	owed   time.Duration // of rest; negative if it has overslept
}

func (j *job) newRunner() *runner {
	rest := max(1/(coreShare*float64(j.host.Cores))-1, 0)
	return &runner{ctx: j.ctx, rest: rest, wokeAt: time.Now()}
}

func (j *job) runners() int { return max(int(coreShare*float64(j.host.Cores)), 1) }

func (p *runner) close() {
	for _, counter := range p.counters {
		counter.Close()
	}
	for _, settler := range p.settlers {
		settler.Close()
	}
}

// pace follows every command and record. It fails once the rehearsal is abandoned.
func (p *runner) pace() error {
	const leastFuel = 1000 // so that even work that burns none comes to a rest
	if p.restAt -= leastFuel; p.fuel < p.restAt {
		return nil
	}
	stopped := time.Now()
	p.owed += time.Duration(p.rest * float64(stopped.Sub(p.wokeAt)))
	if p.owed > 0 {
		time.Sleep(min(p.owed, longestRest))
		p.owed = max(min(p.owed, longestRest)-time.Since(stopped), -oversleep)
	}
	p.restAt, p.wokeAt = p.fuel+fuelBetweenRests, time.Now()
	return context.Cause(p.ctx)
}

// processorTime returns the time for which work had a core. Rests and other processes do not count.
func processorTime(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var began, ended unix.Timespec
	unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &began) // Linux and macOS both have this clock.
	work()
	unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &ended)
	return time.Duration(ended.Nano() - began.Nano())
}

// firstLine returns the start of what rules printed, as text that is safe to show.
func firstLine(printed []byte) string {
	line, _, _ := bytes.Cut(printed[:min(len(printed), printedBytes)], []byte("\n"))
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return '?'
		}
		return r
	}, string(line))
}
