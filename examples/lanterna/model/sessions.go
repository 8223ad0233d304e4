package model

import "slices"

const (
	sessionLife = day // how long a silent session is remembered
	maxClosed   = 4   // closed sessions that an account remembers
	window      = 64  // request numbers below the latest that may still arrive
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

// heardLately returns a new list of the sessions that are still remembered, with room for one more.
func (list sessions) heardLately(now int64) sessions {
	kept := make(sessions, 0, len(list)+1)
	for _, s := range list {
		if now < s.Heard+sessionLife {
			kept = append(kept, s)
		}
	}
	return kept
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

func (list sessions) nextSlot() uint64 {
	var highest uint64
	for _, s := range list {
		highest = max(highest, s.Slot)
	}
	return highest + 1
}

// putLast adds the session that was just heard.
func (list *sessions) putLast(s Session) {
	*list = append(*list, s)
	if closed, first := list.count(true); closed > maxClosed {
		list.take(first)
	}
}

// place notes that a request other than the latest has run, or returns the reason why it may not.
func (s *Session) place(number uint32) string {
	if number < s.Latest {
		bit := uint64(1) << (s.Latest - 1 - number) // 0 beyond the window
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

func (s *Session) reservationID(group uint32) uint64 { return s.Slot<<32 | uint64(group) }
