// Package model says what every Lanterna command must answer, so that a recorded history can be checked.
//
// It was written from RULES.md alone and shares no code with the rules, so a slip in either shows
// up as a disagreement. A command works on a copy of an account, which is stored only if the
// command ends ok.
//
// Two things keep 100 million accounts small, and neither can be seen from outside. A provisioned
// account is only its seed, and what has changed since. And an account is converted
// when it is next loaded, with the time of the activation that it missed.
//
// Timers and jobs are not put off like that. Each runs on every account at its own instant, which is what a cluster only pretends to do.
package model

import (
	"fmt"
	"iter"
	"maps"
	"strconv"
	"sync/atomic"
	"time"
)

// Ledger holds every account and the active version. Read-only commands and comparisons may run
// concurrently, and so may commands that share no account and open none, except by provision within
// the numbers given to NewFor. From v6 they must share no IMSI either: provision may draw one twice,
// and swap_sim changes the account that it takes one back from. Anything else, adjust included, needs the ledger to itself.
type Ledger struct {
	// Publish, if it is set, is told of every step and event. Calls for different keys may be concurrent.
	Publish func(Line)
	// Caller is the name of the caller whose commands Apply runs. Equal does not compare it.
	Caller string

	version   Version
	activated [4]activation // of each layout
	nextDue   atomic.Int64  // no account's timer is earlier than this second
	sims      sims
	opened    map[string]*account
	settled   map[settlement]bool
	size      atomic.Int64

	// Provisioned accounts are in pages, by number / pageSize.
	pages         map[uint64]*page
	expected      []page // those from firstExpected on, which are not in the map
	firstExpected uint64
}

// An activation is the upgrade that brought a layout.
type activation struct {
	Version
	at int64
}

// New returns an empty ledger on v1.
func New() *Ledger {
	l := &Ledger{version: Version{Number: 1}, opened: map[string]*account{}, settled: map[settlement]bool{}, pages: map[uint64]*page{}}
	l.sims = sims{byIMSI: map[string]sim{}, seeded: map[uint64]uint64{}, forget: map[string]int64{}, former: map[string]string{}}
	l.nextDue.Store(never)
	return l
}

// StartOn puts a new ledger on another first version, and returns it.
func (l *Ledger) StartOn(v Version) *Ledger {
	l.version = v
	return l
}

// NewFor is like New, but has room ready for so many accounts to be provisioned, from a first number on.
func NewFor(first, count uint64) *Ledger {
	l := New()
	l.firstExpected, l.expected = first/pageSize, make([]page, count/pageSize+2)
	return l
}

// Version returns the active version.
func (l *Ledger) Version() Version { return l.version }

// Len returns the number of accounts.
func (l *Ledger) Len() int { return int(l.size.Load()) }

// Activate switches to v, as if every record were converted at that instant. It changes nothing
// and returns an error unless v has the active layout or the next. It runs no timer, so Advance first to the last instant of the old version.
func (l *Ledger) Activate(v Version, at time.Time) error {
	switch v.Layout() {
	case l.version.Layout():
	case l.version.Layout() + 1:
		l.activated[v.Layout()] = activation{v, at.Unix()}
	default:
		return fmt.Errorf("%v cannot follow %v: a version must keep the layout or convert it to the next", v, l.version)
	}
	l.version = v
	return nil
}

// Names yields the name of every account, in no particular order.
func (l *Ledger) Names() iter.Seq[string] {
	return func(yield func(string) bool) {
		for name := range l.opened {
			if !yield(name) {
				return
			}
		}
		for index, p := range l.everyPage {
			for n := index * pageSize; n < (index+1)*pageSize; n++ {
				if p.has(n) && !yield(strconv.FormatUint(n, 10)) {
					return
				}
			}
		}
	}
}

func (l *Ledger) everyPage(yield func(index uint64, p *page) bool) {
	for i := range l.expected {
		if !yield(l.firstExpected+uint64(i), &l.expected[i]) {
			return
		}
	}
	maps.All(l.pages)(yield)
}

// Clone returns a ledger that goes its own way from here.
func (l *Ledger) Clone() *Ledger {
	c := New()
	c.Caller, c.version, c.activated = l.Caller, l.version, l.activated
	c.size.Store(l.size.Load())
	c.nextDue.Store(l.nextDue.Load())
	l.sims.copyTo(&c.sims)
	maps.Copy(c.settled, l.settled)
	for name, a := range l.opened {
		c.opened[name] = new(*a)
	}
	for index, p := range l.everyPage {
		c.pages[index] = new(page)
		p.copyTo(c.pages[index])
	}
	return c
}

// Equal reports whether two ledgers have the same version and the same accounts, and so will
// answer alike for ever.
func (l *Ledger) Equal(other *Ledger) bool {
	if l.version != other.version || l.Len() != other.Len() || !l.sims.equal(&other.sims) || !maps.Equal(l.settled, other.settled) {
		return false
	}
	for name := range l.Names() {
		var a, b account
		if !l.load(name, &a) || !other.load(name, &b) || !a.equal(&b) {
			return false
		}
	}
	return true
}

// Discard forgets a provisioned account that nothing should ask about again. Len still counts it.
func (l *Ledger) Discard(name string) {
	if p, n := l.pageNamed(name); p != nil {
		p.discard(n)
	}
}

// load copies the named account into a, in the active layout, and reports whether it exists.
func (l *Ledger) load(name string, a *account) bool {
	if p, n := l.pageNamed(name); p == nil || !p.load(n, a) {
		stored := l.opened[name]
		if stored == nil {
			return false
		}
		*a = *stored
	}
	for int(a.layout) < l.version.Layout() {
		a.upgrade(l.activated[a.layout+1])
	}
	return true
}

// store saves a copy of a, as a new account if there is none of that name.
func (l *Ledger) store(name string, a *account) {
	l.expect(a.nextTimer())
	if a.origin != nil {
		p, n := l.pageNamed(name)
		p.store(n, a)
		return
	}
	if l.opened[name] == nil {
		l.opened[name] = new(account)
		l.size.Add(1)
	}
	*l.opened[name] = *a
}

// plant provisions account n, unless it exists. The caller counts it.
func (l *Ledger) plant(n uint64, o *origin) bool {
	var name [20]byte
	if l.opened[string(strconv.AppendUint(name[:0], n, 10))] != nil {
		return false
	}
	p := l.pageOf(n)
	if p == nil {
		p = new(page)
		l.pages[n/pageSize] = p
	}
	return p.plant(n, o)
}

// pageOf returns the page that has a place for account n, or nil.
func (l *Ledger) pageOf(n uint64) *page {
	if i := n/pageSize - l.firstExpected; i < uint64(len(l.expected)) {
		return &l.expected[i]
	}
	return l.pages[n/pageSize]
}

// pageNamed is pageOf for a name, and returns the account's number too.
func (l *Ledger) pageNamed(name string) (*page, uint64) {
	n, ok := number(name)
	if !ok {
		return nil, 0
	}
	return l.pageOf(n), n
}

// number reads a name that provision could have made: up to 16 digits, with no leading zero.
func number(name string) (n uint64, ok bool) {
	if name == "" || len(name) > 16 || name[0] == '0' && name != "0" {
		return 0, false
	}
	for _, c := range []byte(name) {
		if c < '0' || c > '9' {
			return 0, false
		}
		n = n*10 + uint64(c-'0')
	}
	return n, true
}
