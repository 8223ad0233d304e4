package model

import "slices"

// A request is one of a session, on its way through steps 4 to 7. Its account's reservations are its own copy, which it changes in place.
type request struct {
	*command
	*CreditControlArgs
	a       *account
	session Session
	stray   bool
	entries []entry

	owed     int64           // for units that grants had bought
	excess   [data + 1]int64 // units that no grant covered, by service
	validFor int64
}

// wholeGroup is the part that names no service.
const wholeGroup = 0

func isList(part uint64) bool { return part != wholeGroup && part>>32 != 1 }

func (e entry) names(r reservation) bool { return r.Group == e.group && r.Part == e.part }

func (e entry) overlaps(r reservation) bool {
	return r.Group == e.group && (r.Part == e.part || r.Part == wholeGroup || e.part == wholeGroup)
}

func (q *request) inForce(r reservation) bool {
	return q.session.owns(r) && r.Number <= q.Number && (!r.Ended || r.EndedBy >= q.Number)
}

// own returns the places of an entry's own reservations, oldest first.
func (q *request) own(e entry) []int {
	return q.a.find(func(r reservation) bool { return q.inForce(r) && e.names(r) && r.Service == e.service })
}

// source returns the reservation that an entry draws on, or nil.
func (q *request) source(e entry) *reservation {
	places := q.own(e)
	if len(places) == 0 {
		e.part = wholeGroup
		places = q.own(e)
	}
	if len(places) == 0 {
		return nil
	}
	return &q.a.reservations[places[len(places)-1]]
}

// draw is step 4, for one entry.
func (q *request) draw(e entry) {
	a, lack := q.a, e.used
	if e.service == data {
		t := min(lack, a.spare)
		lack -= t
		a.spare -= t
	}
	if r := q.source(e); r != nil {
		t := min(lack, r.cover())
		n := whole(e.service, max(0, t-r.Spare))
		lack -= t
		r.Spare += n*size(e.service) - t

		bundled, bought := r.take(n)
		a.count(e.service, bundled)
		a.used[e.service-1] += bought

		granted := e.terms
		granted.rate = r.Rate
		cost := min(r.Held, granted.cost(bought))
		r.Held -= cost
		q.owed += cost
	}
	n := whole(e.service, lack)
	q.excess[e.service] += n
	a.spare += n*size(e.service) - lack
}

// release is step 5.
func (q *request) release() {
	for _, e := range q.entries {
		if e.void != "" {
			continue
		}
		for _, i := range q.own(e) {
			q.a.reservations[i].end(q.Number)
		}
	}
	if !q.stray && q.session.Closed {
		for _, i := range q.a.find(q.session.owns) {
			q.a.reservations[i].end(q.session.Latest)
		}
	}
	q.a.release(func(r reservation) bool {
		over := !q.stray && r.Ended && !q.session.missesOneBetween(r.Number, r.EndedBy)
		return q.session.owns(r) && (r.cover() == 0 || over)
	})
}

// pay is step 6.
func (q *request) pay() {
	q.a.collect(q.owed)
	for service := voice; service <= data; service++ {
		t, _ := termsOf(q.version, q.now, serviceNames[service], q.Zone) // the zone has been checked
		q.a.collect(q.a.use(t, q.excess[service]))
	}
}

// grant is step 7, for one entry.
func (q *request) grant(e entry) Grant {
	switch {
	case e.void != "":
		return Grant{Refusal: e.void}
	case e.want == 0 || q.Kind == "termination":
		return Grant{}
	case q.stray:
		return Grant{Refusal: "unknown_session"}
	case q.session.Closed:
		return Grant{Refusal: "session_closed"}
	case q.Kept == 0:
		return Grant{Refusal: "kept_required"}
	case isList(e.part):
		return Grant{Refusal: "ambiguous_quota"}
	}
	rivals := q.a.find(func(r reservation) bool {
		return q.session.owns(r) && e.overlaps(r) && (!r.Ended || r.EndedBy > q.Number)
	})
	if r := q.restated(e, rivals); r != nil {
		q.validFor = min(q.validFor, (r.Expires-q.now)/2)
		return Grant{Units: min(e.want, r.cover())}
	}
	most := q.a.free(e.terms) + q.a.available()*micro/e.rate
	switch {
	case len(rivals) > 0:
		return Grant{Refusal: "ambiguous_quota"}
	case !q.hasRoom():
		return Grant{Refusal: "too_many_reservations"}
	case most == 0:
		return Grant{Refusal: "insufficient_funds"}
	}
	r := reservation{ID: q.session.ID, Session: true, Group: e.group, Part: e.part, Number: q.Number}
	n := q.a.reserve(r, e.terms, whole(e.service, e.want), q.now)
	return Grant{Units: min(e.want, n*size(e.service)), Final: n == most}
}

// restated returns the later grant that answers an overtaken entry, or nil.
func (q *request) restated(e entry, rivals []int) *reservation {
	for _, i := range slices.Backward(rivals) {
		r := &q.a.reservations[i]
		if !e.names(*r) {
			continue
		}
		if r.Ended || r.Service != e.service || r.Number <= q.Number || r.Expires <= q.now+leastToRestate {
			return nil
		}
		return r
	}
	return nil
}

func (q *request) hasRoom() bool {
	ofSessions := q.a.find(func(r reservation) bool { return r.Session })
	return len(q.a.find(q.session.owns)) < maxOfOneSession && len(ofSessions) < q.a.creditLimit()
}
