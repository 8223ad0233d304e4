package pages

// A Stock is a few of a pool's pages, which one goroutine at a time takes without the pool's lock. Its zero value is empty.
type Stock struct {
	pages List
	bulk  bool
}

// BulkStock returns a stock for filling a pool as fast as the system can back it. Once the pool is large, it takes whole
// huge pages, which its own goroutine backs by using them. Goroutines that met in one would each clear it, and wait for the slowest.
func BulkStock() Stock { return Stock{bulk: true} }

// leastBulk is the pages from which a pool is large.
const leastBulk = 16 * hugePage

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
	s.pages, linked = p.takeSeveral(s.bulk)
	if linked {
		return
	}
	for id := s.pages.first; id < s.pages.last; id++ {
		p.page(id).next = id + 1 // outside the lock, since the system may have yet to back the page
	}
}

// takeSeveral takes freed pages, or else a range of unused ones, which are not linked yet.
func (p *Pool) takeSeveral(bulk bool) (l List, linked bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	most := min(mostStocked, 1+uint32(p.highest)/stockedShare)
	if len(p.free) > 0 {
		return p.takeFreed(most), true
	}
	if bulk && p.highest >= leastBulk {
		most = uint32(hugePage - (p.highest+1)%hugePage)
	}
	l = List{first: p.highest + 1, count: most}
	for range most {
		if bulk {
			p.highest++
			p.reserve(p.highest)
		} else {
			p.takeUnused()
		}
	}
	l.last = p.highest
	return l, false
}

// Return frees the pages that are left in a stock.
func (p *Pool) Return(s *Stock) {
	p.Free(s.pages)
	s.pages = List{}
}
