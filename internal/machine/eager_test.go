package machine

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// eager is a model of testdata/steps that shares no code with the machine. It has no stamps and no order of instants:
// it runs every timer as the clock reaches it, under whichever version is active, and every pass on all keys at once.
type eager struct {
	now       int64
	versions  []string // the variant of each
	scheduled words
	keys      map[string]*eagerKey
	lines     map[string][]string // of steps and events, by key
}

type eagerKey struct {
	open            bool
	balance, serial int64
	note            string
	lines, was      int64
	timers          [2]eagerTimer // tick and once
	stuck           func()        // tries its conversion again
}

type eagerTimer struct {
	due   int64
	tried int // by this version, in vain
}

var eagerTimers = [2]string{"tick", "once"}

func (e *eager) active() string { return e.versions[len(e.versions)-1] }

func (e *eager) has(option string) bool { return strings.Contains(e.active()[3:], option) }

func (e *eager) price() int64 { return int64(e.active()[0]-'a') + 1 }

func (e *eager) key(name string) *eagerKey {
	if e.keys[name] == nil {
		e.keys[name] = new(eagerKey)
	}
	return e.keys[name]
}

func (e *eager) anyStuck() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(e.keys)), func(k *eagerKey) bool { return k.stuck != nil })
}

// pairs formats names and values, and leaves out those that are zero.
func pairs(all ...any) string {
	var text []string
	for pair := range slices.Chunk(all, 2) {
		if value := fmt.Sprint(pair[1]); value != "0" && value != "" {
			text = append(text, fmt.Sprint(pair[0], "=", value))
		}
	}
	return strings.Join(text, " ")
}

func notedText(what string, at, balance int64) string {
	return "{" + pairs("what", what, "at", at/second, "balance", balance) + "}"
}

func (e *eager) step(key, name string, at int64, result string) {
	e.lines[key] = append(e.lines[key], fmt.Sprintf("%s %s v%d t=%d %s", key, name, len(e.versions), at/second, result))
}

// advance moves the clock.
func (e *eager) advance(to int64) {
	if at := e.scheduled.number("at") * second; at != 0 && at <= to {
		e.now = at - 1
		e.runTimers()
		e.now = at
		e.activate(e.scheduled)
		e.scheduled = nil
	}
	e.now = to
	e.runTimers()
}

func (e *eager) runTimers() {
	for key, k := range e.keys {
		for k.stuck == nil {
			next := -1
			for i, t := range k.timers {
				if t.due != 0 && t.due <= e.now && t.tried < len(e.versions) && (next < 0 || t.due < k.timers[next].due) {
					next = i
				}
			}
			if next < 0 {
				break
			}
			e.runTimer(key, k, next)
		}
	}
}

func (e *eager) runTimer(key string, k *eagerKey, i int) {
	due, amount := k.timers[i].due, []int64{-1, 100}[i]*e.price()
	k.timers[i].tried = len(e.versions)
	if i == 0 && e.has("t") || !e.add(key, "timer", eagerTimers[i], due, amount) {
		return
	}
	if k.timers[i] = (eagerTimer{}); i == 0 {
		k.lines, k.timers[i].due = min(k.lines+1, 3), due+10*second
	}
}

func (e *eager) add(key, kind, what string, at, amount int64) (goesOn bool) {
	k := e.keys[key]
	if k.note == "bad" && e.has("x") {
		e.step(key, kind+":"+what, at, "failed trap")
		return false
	}
	k.balance += amount
	if e.step(key, kind+":"+what, at, notedText(what, at, k.balance)); k.note == "leave" {
		*k = eagerKey{serial: k.serial}
	}
	return k.open
}

func (e *eager) activate(w words) {
	old, at := e.active(), e.now
	e.versions = append(e.versions, w[1])
	for key, k := range e.keys {
		if w.has("repair") && k.stuck != nil {
			k.stuck()
		} else if old[1:3] != w[1][1:3] {
			e.convert(key, old, at, w.has("keep-old"))
		}
	}
	e.runTimers()
}

func (e *eager) convert(key, old string, at int64, keepOld bool) {
	k := e.keys[key]
	if k.stuck = nil; k.open && old[1] != e.active()[1] {
		if k.note == "stuck" && e.has("x") {
			k.stuck = func() { e.convert(key, old, at, keepOld) }
			return
		}
		if keepOld && old[1] == '1' {
			k.was = k.balance
		}
		if k.balance = k.balance * 10 % 1_000_003; k.note == "loud" {
			e.step(key, "conversion:record", at, notedText("convert", at, k.balance))
			k.timers[1] = eagerTimer{due: at + 5*second}
		}
	}
	if k.serial != 0 && old[2] != e.active()[2] {
		k.serial += 1000
	}
}

// do carries out a line of a script, and returns its answer. A rollback, and a call that ends a probation, name the variant that returns.
func (e *eager) do(w words) string {
	switch w[0] {
	case "upgrade", "rollback":
		if w.number("at") != 0 {
			e.scheduled = w
		} else {
			e.activate(w)
		}
	case "job":
		for key, k := range e.keys {
			if n := w.number("amount"); k.open && e.add(key, "job", "bonus", e.now, n*e.price()) && n%2 == 1 {
				k.timers[1] = eagerTimer{due: e.now + n*second}
			}
		}
	case "drop":
		for _, k := range e.keys {
			k.was = 0
		}
	default:
		answer := strings.TrimSpace(e.call(w))
		if back := w.text("back"); back != "" {
			e.activate(words{"rollback", back})
		}
		return answer
	}
	return "ok"
}

func (e *eager) call(w words) string {
	k := e.key(w[1])
	if k.stuck != nil || e.key(w.text("other")).stuck != nil {
		return "refused record_stuck (retryable)"
	}
	switch w[0] {
	case "look":
		tick := k.timers[0].due
		if e.has("t") {
			tick = 0
		}
		return "ok " + pairs("balance", k.balance, "note", k.note, "tick", tick/second, "once", k.timers[1].due/second, "serial", k.serial, "was", k.was, "lines", k.lines)
	case "pay":
		return e.pay(w)
	case "link":
		k.serial = w.number("amount")
	case "close":
		*k = eagerKey{serial: k.serial}
	case "open":
		k.open, k.balance, k.note = true, w.number("amount"), w.text("note")
	}
	for i, name := range eagerTimers {
		switch at := w.number(name); {
		case at == 0 || i == 0 && e.has("t"):
		case at < 0:
			k.timers[i] = eagerTimer{}
		case !k.open:
			return "failed no_parent_row"
		default:
			k.timers[i] = eagerTimer{due: max(at*second, e.now+1)}
		}
	}
	return "ok"
}

// pay needs two different keys.
func (e *eager) pay(w words) string {
	var last int64
	for _, key := range []string{w[1], w.text("other")} {
		if k := e.key(key); k.open {
			if last = k.balance + w.number("amount"); w.text("note") == "" {
				k.balance = last
				e.lines[key] = append(e.lines[key], key+" event "+notedText("pay", e.now, last))
			}
		}
	}
	switch w.text("note") {
	case "decline":
		return "declined declined " + pairs("balance", last)
	case "panic", "panic-" + e.active():
		return "failed trap"
	}
	return "ok " + pairs("balance", last)
}
