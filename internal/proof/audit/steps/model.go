package steps

import (
	"time"

	"example.com/rulebook/api/feed"
)

// This file says what the rules in testdata do. turns.go says when.

// The timers, in the order in which they were first declared.
const (
	renew = iota
	expire
)

var timerNames = [...]string{renew: "renew", expire: "expire"}

type timer struct {
	due      int64  // 0 if it is not set
	setIn    uint32 // no earlier version runs it, though a step that was tried again may set it for the past
	failedIn uint32 // the last version that tried it
}

// account is the zero value if there is none.
type account struct {
	open                                   bool
	balance, region, minutes, trail, bills int64
	every, renewals                        int64
	keptRegion                             int64 // 0 if no old row is kept
	timers                                 [len(timerNames)]timer
	passes                                 int // how many it has been through, or is too young for
}

func (v Version) layout() int64 { return (v.Edition + 1) / 2 }
func (v Version) price() int64  { return v.Edition + v.Surcharge }

func (v Version) has(timer int) bool { return timer == renew || v.Edition != 2 && v.Edition != 5 }

// run is one call or step.
type run struct {
	Version
	number uint32
	now    int64
	soon   time.Duration // the least time from now for which it can set a timer
	events []Event
}

func (r *run) mark(key string, a *account) {
	const prime = 1_000_000_007
	a.trail = (31*a.trail + r.now%prime + r.price()) % prime
	r.events = append(r.events, Event{key, a.balance, a.trail})
}

func (r *run) timerFor(at int64) timer {
	if at == 0 {
		return timer{}
	}
	return timer{due: max(at, r.now+int64(r.soon)), setIn: r.number}
}

func (r *run) show(a account) Reply {
	reply := Reply{Balance: a.balance, Region: a.region, Minutes: a.minutes, Trail: a.trail, Bills: a.bills, Renew: a.timers[renew].due}
	if r.has(expire) {
		reply.Expire = a.timers[expire].due
	}
	return reply
}

// step returns what a step makes of an account, unless it fails.
func (r *run) step(name, key string, a account) (_ account, failed bool) {
	switch name {
	case "timer:renew":
		a.balance -= r.price()
		a.minutes += 10
		a.bills = a.bills%1_000_000*1000 + r.price()
		if a.renewals--; a.renewals > 0 {
			a.timers[renew] = r.timerFor(r.now + a.every)
		}
		failed = r.Edition%2 == 0 && a.region%5 == 0
	case "timer:expire":
		a.balance -= a.balance / 8
	case "job:gift":
		if a.timers[renew].due == 0 {
			a.timers[renew] = r.timerFor(r.now)
		}
	case "conversion:record":
		if r.layout() == 2 {
			a.region %= 7
		} else if a.keptRegion != 0 {
			a.region = a.keptRegion
		}
	}
	r.mark(key, &a)
	if name == "timer:expire" && a.trail%8 == 0 {
		a = account{}
	}
	return a, failed || name == "job:gift" && a.trail%7 == 0
}

// call runs a method. It also returns the accounts that it touched.
func (m *model) call(r *run, method string, c Args) (_ feed.Outcome, _ Reply, touched []string) {
	a, touched := m.accounts[c.Key], []string{c.Key}
	was := r.show(a)
	switch {
	case method == "look":
		return feed.OK, was, touched
	case method == "leave":
		delete(m.accounts, c.Key)
		delete(m.cards, c.Key)
		return feed.OK, was, touched
	case method == "open" && !a.open:
		a = account{open: true, balance: c.Amount, region: 100 + c.Token, every: c.Every, renewals: c.Renewals, passes: m.passesBegun()}
		a.timers[renew] = r.timerFor(c.At)
		r.mark(c.Key, &a)
		m.accounts[c.Key], m.cards[c.Key] = a, true
		return feed.OK, r.show(a), touched
	case method == "open" || !a.open || !m.cards[c.To]:
		return feed.Declined, was, touched
	}
	touched = append(touched, c.To)
	if !m.accounts[c.To].open || a.balance < c.Amount {
		return feed.Declined, was, touched
	}
	if c.Amount%10 == 9 {
		return feed.Failed, Reply{}, touched
	}
	a.balance -= c.Amount
	if r.has(expire) {
		a.timers[expire] = r.timerFor(c.At)
	}
	r.mark(c.Key, &a)
	m.accounts[c.Key] = a
	payee := m.accounts[c.To]
	payee.balance += c.Amount
	r.mark(c.To, &payee)
	m.accounts[c.To] = payee
	return feed.OK, r.show(m.accounts[c.Key]), touched
}
