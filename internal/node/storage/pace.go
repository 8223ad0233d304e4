package storage

import (
	"context"
	"sync"
	"time"
)

// Pace limits the work on snapshots, in bytes a second, so that it leaves the
// disk, the network and the processor to commands. Zero means no limit.
type Pace struct {
	// Write counts the state's bytes, before they are compressed.
	Write int64
	// Transfer counts the file's bytes, over all that this disk serves at once.
	Transfer int64
}

// DefaultPace is the pace of a disk that was just opened.
var DefaultPace = Pace{Write: 350e6, Transfer: 300e6}

// SetPace changes the pace, for work under way too.
func (d *Disk) SetPace(p Pace) {
	d.writePace.set(p.Write)
	d.transferPace.set(p.Transfer)
}

// paceSlack is how much lost time a pacer makes up, since sleeps overshoot.
const paceSlack = 10 * time.Millisecond

type pacer struct {
	mu        sync.Mutex
	perSecond int64
	due       time.Time // when the bytes so far are paid for
}

func (p *pacer) set(perSecond int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.perSecond = perSecond
}

// wait returns once n more bytes are within the limit.
func (p *pacer) wait(ctx context.Context, n int) error {
	if delay := p.book(time.Now(), n); delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

func (p *pacer) book(now time.Time, n int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.perSecond <= 0 {
		return 0
	}
	if earliest := now.Add(-paceSlack); p.due.Before(earliest) {
		p.due = earliest
	}
	p.due = p.due.Add(time.Duration(n) * time.Second / time.Duration(p.perSecond))
	return p.due.Sub(now)
}
