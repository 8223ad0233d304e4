package wan

import (
	"sync/atomic"
	"time"
)

// A Direction is the way from one machine to another, whichever of them dialled. The zero value does no harm.
// Unlike a cut of a whole Link, its cut lets new connections open, and holds only what is said on them.
type Direction struct {
	cut          atomic.Bool
	dead         atomic.Int32 // of its two ends
	lag, carried atomic.Int64
}

// Cut holds all bytes, and every close, until Mend.
func (d *Direction) Cut() { d.cut.Store(true) }

// Die holds all bytes, every close and every refusal, whatever is mended, until Revive has been called as often.
func (d *Direction) Die() { d.dead.Add(1) }

// Revive undoes one Die.
func (d *Direction) Revive() { d.dead.Add(-1) }

// awaitLife returns once neither end is dead.
func (d *Direction) awaitLife() {
	for d != nil && d.dead.Load() > 0 {
		time.Sleep(10 * time.Millisecond)
	}
}

// Lag makes each read of up to 64 KiB wait its turn for so long. So it limits the rate too.
func (d *Direction) Lag(by time.Duration) { d.lag.Store(int64(by)) }

// Mend ends the cut and the lag.
func (d *Direction) Mend() {
	d.cut.Store(false)
	d.Lag(0)
}

// Carried returns how many bytes have passed since it was last asked.
func (d *Direction) Carried() int { return int(d.carried.Swap(0)) }

// pass returns once so many bytes may go on.
func (d *Direction) pass(size int) {
	if d == nil {
		return
	}
	time.Sleep(time.Duration(d.lag.Load()))
	for d.cut.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	d.awaitLife()
	d.carried.Add(int64(size))
}
