package pages

import (
	"runtime"
	"sync/atomic"
	"unsafe"
)

// The system backs memory a huge page at a time, which in a virtual machine can take milliseconds.
// So a pool has that done in the background, ahead of need. It changes no byte.
const (
	hugePage = 1 << heapChunks
	// The lead grows with the pool, since a view makes its table copy every index within seconds.
	// It has a bound, since it adds to the pool's peak.
	leastLead, mostLead, leadShare = 4 * hugePage, 256 * hugePage, 32
	// A backer keeps one of Go's processors while it waits for the system.
	mostBackers, processorsPerBacker = 4, 4
)

type backing struct {
	next    ID // the first page that nobody has begun to back
	backers int
}

func (p *Pool) lead() ID { return min(leastLead+(p.highest-p.skipped)/leadShare, mostLead) }

func (p *Pool) backAhead() {
	b := &p.backing
	b.next = max(b.next, p.highest+hugePage)
	if b.backers < backersFor(b.next-p.highest, p.lead(), runtime.GOMAXPROCS(0)) {
		b.backers++
		p.Hold()
		go func() {
			defer p.Release()
			for first := p.nextToBack(); first != nil; first = p.nextToBack() {
				touch(unsafe.Slice(first, hugePage))
				runtime.Gosched()
			}
		}()
	}
}

// backersFor leaves the work to one goroutine, which takes the least from others, until half of the lead is used up.
// Once all of it is, as when a snapshot is loaded, the others wait for memory anyway.
func backersFor(ahead, lead ID, processors int) int {
	wanted := 1
	if ahead <= hugePage {
		wanted = max(processors-1, 1)
	} else if ahead <= lead/2 {
		wanted += (processors - 1) / processorsPerBacker
	}
	return min(wanted, mostBackers)
}

// touch has the system back some pages, even if another goroutine has begun to write them.
//
// Asking Linux to do that, with MADV_POPULATE_WRITE, locks the process's memory map. Go's heap
// then cannot grow, and commands stand still for tens of milliseconds. See journal/the-sweeps-stalls.md.
func touch(pages []page) {
	for i := range pages {
		atomic.AddInt64(&pages[i].label, 0)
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
