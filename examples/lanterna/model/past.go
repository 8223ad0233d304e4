package model

import (
	"cmp"
	"slices"
	"strings"
)

// A past is never changed in place.
type past struct {
	traces []trace
	spans  []span
}

type trace struct {
	Event
	digest uint32
	unpaid bool
}

type span struct{ from, to int64 }

func (p past) equal(q past) bool {
	return slices.Equal(p.traces, q.traces) && slices.Equal(p.spans, q.spans)
}

func within(spans []span, date int64) bool {
	return slices.ContainsFunc(spans, func(s span) bool { return s.from <= date && date <= s.to })
}

// add returns the highest date of the undated traces that it drops.
func (p *past) add(t trace, life, now int64) (undated int64) {
	for n := 0; n < 4 && len(p.traces) > 0 && (len(p.traces) >= 256 || p.traces[0].At+life <= now); n++ {
		if p.traces[0].Undated {
			undated = max(undated, p.traces[0].At)
		}
		p.cover(p.traces[0].At, now)
		p.traces = p.traces[1:]
	}
	p.traces = slices.Concat(p.traces, []trace{t})
	return undated
}

func (p *past) cover(date, now int64) {
	if within(p.spans, date) {
		return
	}
	all := slices.Concat(p.spans, []span{{date, date}})
	slices.SortFunc(all, func(x, y span) int { return cmp.Compare(x.from, y.from) })
	if len(all) == 5 {
		i := 0
		if all[1].from+day > now {
			i = slices.MinFunc([]int{0, 1, 2, 3}, func(i, j int) int { return cmp.Compare(all[i+1].from-all[i].to, all[j+1].from-all[j].to) })
		}
		all = slices.Replace(all, i, i+2, span{all[i].from, all[i+1].to})
	}
	p.spans = all
}

func (c *command) traceOf(args *CreditControlArgs) trace {
	t := trace{Event: Event{args.Session, args.Number, c.date(args), args.Made <= 0}}
	if args.Kind == "event" {
		return t
	}
	var sum uint64
	if args.Kind == "termination" {
		sum = 1
	}
	for _, u := range args.Services {
		for _, x := range [...]uint64{uint64(u.Group), u.Part, uint64(u.Used), uint64(u.Want)} {
			sum = sum*0x9E3779B97F4A7C15 + x
		}
	}
	t.digest = uint32(mix(sum))
	return t
}

func (l eventLog) first(args *CreditControlArgs) (trace, bool) {
	for _, t := range l.requests.traces {
		if t.Session == args.Session && t.Number == args.Number {
			return t, true
		}
	}
	return trace{}, false
}

// match returns the reason to decline an event that is remembered.
func (l eventLog) match(args *CreditControlArgs) string {
	same := func(e Event) bool {
		return e.Session == args.Session && e.Number == args.Number && (e.Undated || args.Made < e.At+leastKept)
	}
	switch {
	case slices.ContainsFunc(l.list, same), slices.ContainsFunc(l.events.traces, func(t trace) bool { return same(t.Event) && !t.unpaid }):
		return "too_late"
	case slices.ContainsFunc(l.events.traces, func(t trace) bool { return same(t.Event) }):
		return "insufficient_funds"
	}
	return ""
}

func (c *command) mayBeForgotten(args *CreditControlArgs, p past, foreign []span, life int64) bool {
	return args.Made > 0 && within(p.spans, args.Made) && (args.Made+life <= c.now || within(foreign, args.Made))
}

// mayHaveRunUndated reports whether a request may have run without its date by the time t, and lost that receipt.
func (c *command) mayHaveRunUndated(args *CreditControlArgs, t int64) bool {
	return args.Made > 0 && t > 0 && args.Made <= t+mostFast && args.Made+leastKept-mostFast <= c.now
}

// noteCaller notes a change of caller, which hides the receipts of all that has run.
func (a *account) noteCaller(name string, now int64) {
	name, _, _ = strings.Cut(name, "+")
	mark := 1<<32 + hash(name)
	if a.caller != 0 && a.caller != mark {
		log := a.events()
		var dates []int64
		for _, e := range log.list {
			dates = append(dates, e.At)
		}
		for _, t := range slices.Concat(log.events.traces, log.requests.traces) {
			dates = append(dates, t.At)
		}
		for _, s := range slices.Concat(log.events.spans, log.requests.spans) {
			dates = append(dates, s.to, min(s.to, max(s.from, now+1)))
		}
		log.foreign = []span{{0, now}}
		if dates = slices.DeleteFunc(dates, func(date int64) bool { return date <= now }); len(dates) > 0 {
			log.foreign = append(log.foreign, span{slices.Min(dates), slices.Max(dates)})
		}
		a.paid = &log
	}
	a.caller = mark
}
