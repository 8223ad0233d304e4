package model

import "slices"

const (
	maxClosed     = 4 // closed sessions that an account remembers
	maxRemainders = 16
	window        = 64 // request numbers below the latest of which a session knows whether they have run
)

// sessions are an account's credit-control sessions, least recently heard first.
type sessions []Session

// creditLimit bounds both the open sessions and the reservations that credit control allows.
func (a *account) creditLimit() int {
	if a.pooled {
		return 256
	}
	return 32
}

// count returns the number of closed sessions, or of open ones, and the place of the first.
func (list sessions) count(closed bool) (n, first int) {
	for i, s := range slices.Backward(list) {
		if s.Closed == closed {
			n, first = n+1, i
		}
	}
	return n, first
}

// take removes a session from the list and returns it.
func (list *sessions) take(i int) Session {
	s := (*list)[i]
	*list = slices.Delete(*list, i, i+1)
	return s
}

// makeRoom reports whether one more session may open, if need be in place of a silent one.
func (list *sessions) makeRoom(limit int, now int64) bool {
	open, first := list.count(false)
	if open < limit {
		return true
	}
	if (*list)[first].Heard+reservationLife > now {
		return false
	}
	list.take(first)
	return true
}

// putLast adds the session that was just heard, and forgets another if too many are closed. It returns that one, or zeros.
func (list *sessions) putLast(s Session, now int64) (forgotten Session) {
	if closed, first := list.count(true); s.Closed && closed >= maxClosed {
		done := func(s Session) bool { return s.Closed && (s.Missing == 0 || s.Heard+reservationLife <= now) }
		if i := slices.IndexFunc(*list, done); i >= 0 {
			first = i
		}
		forgotten = list.take(first)
	}
	*list = append(*list, s)
	return forgotten
}

// A remainder is the spare octets of a forgotten session, whose reservations would overstate them.
type remainder struct {
	id           uint64
	spare, dated int64
}

// remainders are an account's, oldest first.
type remainders []remainder

// add appends a remainder if there is room, if need be in place of an old first one.
func (list *remainders) add(r remainder, now int64) {
	if len(*list) == maxRemainders && (*list)[0].dated+reservationLife <= now {
		*list = (*list)[1:]
	}
	if len(*list) < maxRemainders {
		*list = append(*list, r)
	}
}

// place notes that a request other than the latest has run, or returns the reason why it may not.
// Beyond the window, a request runs only if its date shows that it is fresh.
func (s *Session) place(number uint32, fresh bool) string {
	if number < s.Latest && s.Latest-number > window {
		if !fresh {
			return "too_late"
		}
		return ""
	}
	if number < s.Latest {
		bit := uint64(1) << (s.Latest - 1 - number)
		if s.Missing&bit == 0 {
			return "repeated"
		}
		s.Missing &^= bit
		return ""
	}
	if s.Closed {
		return "session_closed"
	}
	d := number - s.Latest
	s.Latest, s.Missing = number, s.Missing<<d
	for i := range min(d-1, window) {
		s.Missing |= 1 << i
	}
	return ""
}

// kilobytes returns how many more must be paid for to cover the octets, and keeps what is left over.
func (s *Session) kilobytes(octets int64) int64 {
	n := whole(data, max(0, octets-s.Spare))
	s.Spare += n*size(data) - octets
	return n
}

func (s *Session) owns(r reservation) bool { return r.Session && r.ID == s.ID }

// awaitsOneAfter reports whether a request with a higher number has been skipped.
func (s *Session) awaitsOneAfter(number uint32) bool {
	for i := range int64(window) {
		if s.Missing&(1<<i) != 0 && int64(s.Latest)-1-i > int64(number) {
			return true
		}
	}
	return false
}
