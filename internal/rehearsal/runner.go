package rehearsal

import (
	"bytes"
	"context"
	"runtime"
	"strings"
	"time"
	"unicode"

	"golang.org/x/sys/unix"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/sandbox"
)

const (
	// A rehearsal takes this share of a replica's cores.
	coreShare = 0.25

	fuelBetweenRests = 1_000_000 // about a millisecond
	longestRest      = 10 * time.Millisecond
	printedBytes     = 200
)

// A runner runs programs on one goroutine, at the rehearsal's pace.
type runner struct {
	ctx       context.Context
	limits    *machine.Limits
	level     int // the state's format level
	instances []*sandbox.Instance

	fuel   int64   // burnt in all
	rest   float64 // for each unit of time that it works
	restAt int64   // fuel
	wokeAt time.Time
}

func (j *job) newRunner() *runner {
	rest := max(1/(coreShare*float64(j.host.Cores))-1, 0)
	return &runner{ctx: j.ctx, limits: &j.catalog.Limits, level: j.catalog.Level, rest: rest, wokeAt: time.Now()}
}

func (j *job) runners() int { return max(int(coreShare*float64(j.host.Cores)), 1) }

// start returns an instance that lasts until close.
func (p *runner) start(program *sandbox.Program) (*sandbox.Instance, error) {
	instance, err := program.InstanceAt(p.level)
	if err == nil {
		p.instances = append(p.instances, instance)
	}
	return instance, err
}

func (p *runner) close() {
	for _, instance := range p.instances {
		instance.Close()
	}
}

// pace follows every command and record. It fails once the rehearsal is abandoned.
func (p *runner) pace() error {
	const leastFuel = 1000 // so that even work that burns none comes to a rest
	if p.restAt -= leastFuel; p.fuel < p.restAt {
		return nil
	}
	time.Sleep(min(time.Duration(p.rest*float64(time.Since(p.wokeAt))), longestRest))
	p.restAt, p.wokeAt = p.fuel+fuelBetweenRests, time.Now()
	return context.Cause(p.ctx)
}

// A conversion takes records from one layout to the next.
type conversion struct {
	program   *sandbox.Program
	from      uint32
	activated int64
	instance  *sandbox.Instance // once it has been needed
}

// convert converts r, as the machine would, if it is in the conversion's layout. Unless the
// result is OK, r is stuck. Otherwise its value is valid until the conversion is next used.
func (p *runner) convert(c *conversion, r *table.Record) (result sandbox.Result, err error) {
	if r.Layout != c.from {
		return result, nil
	}
	if c.instance == nil {
		if c.instance, err = p.start(c.program); err != nil {
			return result, err
		}
	}
	result, err = c.instance.Convert(r.Key, r.Value, c.activated)
	if p.fuel += result.Fuel; int64(len(result.Reply)) > p.limits.RecordBytes {
		result.Outcome, result.Reason = sandbox.Failed, protocol.RecordTooLarge
	}
	if err == nil && result.Outcome == sandbox.OK {
		r.Value, r.Layout = result.Reply, c.from+1
	}
	return result, err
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
