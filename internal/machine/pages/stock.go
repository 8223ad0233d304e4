package pages

// A Stock is a few of a pool's pages, which one goroutine at a time takes without the pool's lock. Its zero value is empty.
type Stock struct{ pages List }

// A stock takes this many pages at once, at most: more than the usual chain, so that a freed one moves whole.
// Of a small pool it takes only a small share, lest many stocks hold more than is in use.
const mostStocked, stockedShare = 48, 256

// TakeFrom is Take by way of a stock, which may be nil.
func (p *Pool) TakeFrom(s *Stock) ID {
	if s == nil {
		return p.Take()
	}
	if s.pages.count == 0 {
		p.refill(s)
	}
	return p.pop(&s.pages)
}

func (p *Pool) refill(s *Stock) {
	var linked bool
	s.pages, linked = p.takeSeveral()
	if linked {
		return
	}
	for id := s.pages.first; id < s.pages.last; id++ {
		p.page(id).next = id + 1 // outside the lock, since the system may have yet to back the page
	}
}

// takeSeveral takes freed pages, or else a range of unused ones, which are not linked yet.
func (p *Pool) takeSeveral() (l List, linked bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	most := min(mostStocked, 1+uint32(p.highest)/stockedShare)
	if len(p.free) > 0 {
		return p.takeFreed(most), true
	}
	l = List{first: p.highest + 1, count: most}
	for range most {
		l.last = p.takeUnused()
	}
	return l, false
}

// Return frees the pages that are left in a stock.
func (p *Pool) Return(s *Stock) {
	p.Free(s.pages)
	s.pages = List{}
}
