package storage

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/time/rate"
)

// Pace limits the work on snapshots, so that it leaves the disk, the network
// and the processor to commands. Its zero value is no limit.
type Pace struct {
	// Write counts the state's bytes, before they are compressed.
	Write Rate
	// Transfer counts the file's bytes, over all that this disk serves at once.
	Transfer Rate
}

// Rate is a range of bytes a second. Within it, a snapshot of any size takes snapshotTime.
type Rate struct{ Least, Most float64 }

// snapshotTime bounds the memory that commands replace while a snapshot is written, and the log that passes while one is copied.
const snapshotTime = 30 * time.Second

func (r Rate) of(size uint64) float64 {
	return max(min(float64(size)/snapshotTime.Seconds(), r.Most), r.Least)
}

// PaceFor returns the pace for a machine. The largest snapshots take about a sixth of its cores.
func PaceFor(cores int) Pace {
	const write, transfer = 75e6, 40e6 // for each core
	if cores == 1 {
		return Pace{Write: Rate{Least: 60e6}, Transfer: Rate{Least: 100e6}}
	}
	return Pace{Write: Rate{350e6, write * float64(cores)}, Transfer: Rate{300e6, transfer * float64(cores)}}
}

// SetPace replaces the pace for this machine. No snapshot may be being written or served.
func (d *Disk) SetPace(p Pace) { d.writePace.Rate, d.transferPace.Rate = p.Write, p.Transfer }

// haste is how many times its pace a snapshot may go, once a sweep or commands have overtaken it by some bytes, which are then in memory
// twice. So it settles at the sweep's own speed: one that is three times as fast keeps a thirty-second of the state ahead.
func haste(overtaken, size uint64) float64 {
	const share = 64
	return 1 + share*float64(overtaken)/float64(max(size, 1))
}

// paceSlack is how much lost time a pacer makes up, since sleeps overshoot.
const paceSlack = 10 * time.Millisecond

// A pacer holds some work to a Rate. Its zero value holds nothing back.
type pacer struct {
	Rate
	bucket rate.Limiter
}

func (p *pacer) unlimited() bool { return p.Rate == Rate{} }

// wait returns once another chunk of n bytes is within so many bytes a second.
func (p *pacer) wait(ctx context.Context, n int, perSecond float64) error {
	if p.unlimited() {
		return context.Cause(ctx)
	}
	p.bucket.SetLimit(rate.Limit(perSecond))
	p.bucket.SetBurst(max(int(perSecond*paceSlack.Seconds()), maxChunk))
	err := p.bucket.WaitN(ctx, n)
	return cmp.Or(context.Cause(ctx), err)
}
