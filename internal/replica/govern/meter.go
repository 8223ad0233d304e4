package govern

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// The averages in Vitals forget with these time constants.
const workMemory, stallMemory, stoodMemory = 400 * time.Millisecond, time.Second, 2 * time.Second

// longestSpell is the most that one stall counts for, so that a single pause, however long, is not taken for starvation.
const longestSpell = 400 * time.Millisecond

// Meter measures how one replica executes its log, for its Vitals.
type Meter struct {
	arrivals []arrival     // not yet executed
	began    time.Duration // when the turn that is under way began, or 0

	// Since the last reading:
	readAt                    time.Duration
	busy, waited, peak, stood time.Duration
	commands, waits           int
	stalls                    int
	speed, share, hz, still   float64
}

// arrival is when the log reached a batch.
type arrival struct {
	batch uint64
	at    time.Duration
}

// Logged notes where the log ends, and how far it has been executed.
func (m *Meter) Logged(now time.Duration, last, executed uint64) {
	for len(m.arrivals) > 0 && m.arrivals[0].batch <= executed {
		wait := now - m.arrivals[0].at
		m.waited, m.peak, m.waits, m.arrivals = m.waited+wait, max(m.peak, wait), m.waits+1, m.arrivals[1:]
	}
	n := len(m.arrivals)
	for n > 0 && m.arrivals[n-1].batch > last { // a new leader has replaced it
		n--
	}
	if m.arrivals = m.arrivals[:n]; last > executed && (n == 0 || m.arrivals[n-1].batch < last) {
		m.arrivals = append(m.arrivals, arrival{last, now})
	}
}

// Arrival returns when the log reached a batch that was not executed at the last call of Logged, or 0 if it had not.
func (m *Meter) Arrival(batch uint64) time.Duration {
	i, _ := slices.BinarySearchFunc(m.arrivals, batch, func(a arrival, batch uint64) int { return cmp.Compare(a.batch, batch) })
	if i == len(m.arrivals) {
		return 0
	}
	return m.arrivals[i].at
}

// Begin notes the start of a turn of executing.
func (m *Meter) Begin(now time.Duration) { m.began = now }

// End notes its end, and the commands in it.
func (m *Meter) End(now time.Duration, commands int) {
	m.busy, m.commands, m.began = m.busy+now-m.began, m.commands+commands, 0
}

// Forget notes that the state has been given up.
func (m *Meter) Forget() { m.arrivals, m.began = nil, 0 }

// Stalled notes that the whole process stood still for so long.
func (m *Meter) Stalled(spell time.Duration) {
	m.stalls, m.stood = m.stalls+1, m.stood+min(spell, longestSpell)
}

// Read fills in Speed, Busy, Wait, Peak, Stalls and Stood.
func (m *Meter) Read(now time.Duration, v *Vitals) {
	if m.began != 0 {
		m.busy, m.began = m.busy+now-m.began, now
	}
	spell := max(now-m.readAt, time.Microsecond).Seconds()
	average := func(old *float64, amount float64, memory time.Duration) float64 {
		*old += (amount/spell - *old) * (1 - math.Exp(-spell/memory.Seconds()))
		if *old < 1e-9 {
			*old = 0
		}
		return *old
	}
	v.Speed = average(&m.speed, float64(m.commands), workMemory)
	v.Busy = average(&m.share, m.busy.Seconds(), workMemory)
	v.Stalls = average(&m.hz, float64(m.stalls), stallMemory)
	v.Stood = average(&m.still, m.stood.Seconds(), stoodMemory)
	if v.Wait = m.waited / time.Duration(max(m.waits, 1)); len(m.arrivals) > 0 {
		v.Wait = max(v.Wait, now-m.arrivals[0].at)
	}
	v.Peak, m.peak = m.peak, 0
	m.readAt, m.busy, m.waited, m.commands, m.stood, m.waits, m.stalls = now, 0, 0, 0, 0, 0, 0
}
