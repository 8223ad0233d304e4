package pages

import "unsafe"

// The system backs memory a huge page at a time, which in a virtual machine can take milliseconds.
// So a pool has that done in the background, ahead of need. It changes no byte.
const (
	hugePage = 1 << heapChunks
	// The lead grows with the pool, since a view makes its table copy every index within seconds.
	// It has a bound, since it adds to the pool's peak.
	leastLead, mostLead, leadShare = 4 * hugePage, 256 * hugePage, 32
	mostBackers                    = 4
)

type backing struct {
	next    ID // the first page that nobody has begun to back
	backers int
}

func (p *Pool) lead() ID { return min(leastLead+(p.highest-p.skipped)/leadShare, mostLead) }

// backAhead leaves the work to one goroutine, which takes the least from others, until half of the lead is used up.
func (p *Pool) backAhead() {
	b := &p.backing
	b.next = max(b.next, p.highest+hugePage)
	if b.backers == 0 || b.backers < mostBackers && b.next <= p.highest+p.lead()/2 {
		b.backers++
		p.Hold()
		go func() {
			defer p.Release()
			for first := p.nextToBack(); first != nil; first = p.nextToBack() {
				populate(unsafe.Slice((*byte)(unsafe.Pointer(first)), hugePage*pageBytes))
			}
		}()
	}
}

// nextToBack returns the start of a huge page, or nil if the backer has finished.
func (p *Pool) nextToBack() *page {
	p.mu.Lock()
	defer p.mu.Unlock()
	b := &p.backing
	if b.next > p.highest+p.lead() || b.next >= 1<<maxChunks {
		b.backers--
		return nil
	}
	p.reserve(b.next)
	b.next += hugePage
	return p.page(b.next - hugePage)
}
