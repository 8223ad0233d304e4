// Package model says what every Lanterna command must answer, so that a recorded history can be checked.
//
// It was written from RULES.md alone and shares no code with the rules, so a slip in either shows
// up as a disagreement. A command works on a copy of an account, which is stored only if the
// command ends ok.
//
// Two things keep 30 million accounts small, and neither can be seen from outside. A provisioned
// account is only a pointer to its seed until it is first written. And an account is converted
// when it is next loaded, with the time of the activation that it missed.
package model

import (
	"fmt"
	"iter"
	"strconv"
	"time"
)

// Ledger holds every account and the active version. Read-only commands and comparisons may run
// concurrently, and so may commands that open no account and share none. Anything else needs the
// ledger to itself.
type Ledger struct {
	version   Version
	activated [4]int64 // when each layout became active
	opened    map[string]*account
	pages     map[uint64]*page // provisioned accounts, by number / pageSize
	size      int
}

const pageSize = 32

// A page holds the slots of consecutive account numbers.
type page [pageSize]slot

type slot struct {
	origin  *origin  // nil if this number was never provisioned
	written *account // nil until the first write
}

// New returns an empty ledger on v1.
func New() *Ledger {
	return &Ledger{version: Version{Number: 1}, opened: map[string]*account{}, pages: map[uint64]*page{}}
}

// Version returns the active version.
func (l *Ledger) Version() Version { return l.version }

// Len returns the number of accounts.
func (l *Ledger) Len() int { return l.size }

// Activate switches to v, as if every record were converted at that instant. It changes nothing
// and returns an error unless v has the active layout or the next.
func (l *Ledger) Activate(v Version, at time.Time) error {
	switch v.Layout() {
	case l.version.Layout():
	case l.version.Layout() + 1:
		l.activated[v.Layout()] = at.Unix()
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
		for index, p := range l.pages {
			for i, s := range p {
				if s.origin != nil && !yield(strconv.FormatUint(index*pageSize+uint64(i), 10)) {
					return
				}
			}
		}
	}
}

// Clone returns a ledger that goes its own way from here.
func (l *Ledger) Clone() *Ledger {
	c := New()
	c.version, c.activated, c.size = l.version, l.activated, l.size
	for name, a := range l.opened {
		c.opened[name] = new(*a)
	}
	for index, p := range l.pages {
		p = new(*p)
		for i, s := range p {
			if s.written != nil {
				p[i].written = new(*s.written)
			}
		}
		c.pages[index] = p
	}
	return c
}

// Equal reports whether two ledgers have the same version and the same accounts, and so will
// answer alike for ever.
func (l *Ledger) Equal(other *Ledger) bool {
	if l.version != other.version || l.size != other.size {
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

// Discard frees the memory of an account that nothing will ask about again. Len still counts it.
func (l *Ledger) Discard(name string) {
	if s, _ := l.provisioned(name); s != nil {
		*s = slot{}
	}
}

// load copies the named account into a, in the active layout, and reports whether it exists.
func (l *Ledger) load(name string, a *account) bool {
	switch s, n := l.provisioned(name); {
	case s == nil:
		stored := l.opened[name]
		if stored == nil {
			return false
		}
		*a = *stored
	case s.written == nil:
		s.origin.expand(n, a)
	default:
		*a = *s.written
	}
	for int(a.layout) < l.version.Layout() {
		a.convert(l.activated[a.layout+1])
	}
	return true
}

// store saves a copy of a, as a new account if there is none of that name.
func (l *Ledger) store(name string, a *account) {
	switch s, _ := l.provisioned(name); {
	case s == nil:
		if l.opened[name] == nil {
			l.opened[name] = new(account)
			l.size++
		}
		*l.opened[name] = *a
	case s.written == nil:
		s.written = new(*a)
	default:
		*s.written = *a
	}
}

// plant provisions account n, unless it exists.
func (l *Ledger) plant(n uint64, o *origin) bool {
	var name [20]byte
	if l.opened[string(strconv.AppendUint(name[:0], n, 10))] != nil {
		return false
	}
	p := l.pages[n/pageSize]
	if p == nil {
		p = new(page)
		l.pages[n/pageSize] = p
	}
	if p[n%pageSize].origin != nil {
		return false
	}
	p[n%pageSize].origin = o
	l.size++
	return true
}

// provisioned returns an account's slot and number, or nil if provision did not open it.
func (l *Ledger) provisioned(name string) (*slot, uint64) {
	n, ok := number(name)
	if !ok {
		return nil, 0
	}
	p := l.pages[n/pageSize]
	if p == nil || p[n%pageSize].origin == nil {
		return nil, 0
	}
	return &p[n%pageSize], n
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
