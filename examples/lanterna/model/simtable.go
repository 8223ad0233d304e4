package model

import (
	"maps"
	"strconv"
	"sync"
)

type sim struct {
	account string
	since   int64
	retired bool
}

// original reports whether the account was opened with it.
func (s sim) original() bool { return s.since <= 0 }

func (s sim) from() int64 { return max(s.since, -s.since) }

// sims are shared by commands that run concurrently. No IMSI is in both byIMSI and seeded.
type sims struct {
	mu     sync.Mutex
	byIMSI map[string]sim
	seeded map[uint64]uint64 // original SIMs in use, which may be one for every account: its number, by imsiKey
	forget map[string]int64  // the timers that are set
	former map[string]string // the last holders
}

// imsiKey is a valid IMSI as a number, behind a 1 that keeps its leading zeros. No other string has that key.
func imsiKey(imsi string) uint64 {
	key, _ := number("1" + imsi)
	return key
}

func (all *sims) get(imsi string) (sim, bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if n, found := all.seeded[imsiKey(imsi)]; found {
		return sim{account: strconv.FormatUint(n, 10)}, true
	}
	s, found := all.byIMSI[imsi]
	return s, found
}

// put replaces an IMSI's SIM and its timer forget, which 0 unsets.
func (all *sims) put(imsi string, s sim, forget int64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.remove(imsi)
	if n, numbered := number(s.account); numbered && s.since == 0 && !s.retired {
		all.seeded[imsiKey(imsi)] = n
	} else {
		all.byIMSI[imsi] = s
	}
	if forget != 0 {
		all.forget[imsi] = forget
	}
}

// keepBeyond puts off an IMSI's timer forget, if that is set, until after a date.
func (all *sims) keepBeyond(imsi string, date int64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if due, set := all.forget[imsi]; set && due <= date {
		all.forget[imsi] = date + 1
	}
}

// withdraw removes an IMSI's SIM, whose account becomes the last holder.
func (all *sims) withdraw(imsi string) {
	s, _ := all.get(imsi)
	all.mu.Lock()
	defer all.mu.Unlock()
	all.remove(imsi)
	all.former[imsi] = s.account
}

// lastHolder returns the account of the SIM that was last withdrawn from an IMSI, or "".
func (all *sims) lastHolder(imsi string) string {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.former[imsi]
}

// remove and the methods below need the table to themselves.
func (all *sims) remove(imsi string) {
	delete(all.byIMSI, imsi)
	delete(all.seeded, imsiKey(imsi))
	delete(all.forget, imsi)
}

func (all *sims) nextDue() int64 {
	next := int64(never)
	for _, due := range all.forget {
		next = min(next, due)
	}
	return next
}

func (all *sims) copyTo(c *sims) {
	c.byIMSI, c.seeded, c.forget = maps.Clone(all.byIMSI), maps.Clone(all.seeded), maps.Clone(all.forget)
	c.former = maps.Clone(all.former)
}

func (all *sims) equal(other *sims) bool {
	return maps.Equal(all.byIMSI, other.byIMSI) && maps.Equal(all.seeded, other.seeded) && maps.Equal(all.forget, other.forget) &&
		maps.Equal(all.former, other.former)
}
