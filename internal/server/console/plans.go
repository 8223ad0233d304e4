package console

import (
	"context"
	"fmt"
	"sync"
	"time"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/api/status"
)

const mostPlanBytes = 4 << 20

// planLasts is in logged time. A plan quotes real records, which may have been erased since.
const planLasts = 24 * time.Hour

// Plans holds the plan of the latest rehearsal that a replica has heard of.
//
// Plans are not replicated state: an operator's client leaves them at the voters that it can reach.
// So a replica that was away has missed some, and asks the voters before it calls one the latest.
type Plans struct {
	mu   sync.Mutex
	held *plan.Plan
}

// Keep holds a plan, unless a later one is held.
func (p *Plans) Keep(offered *plan.Plan) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if offered != nil && (p.held == nil || !offered.Time.Before(p.held.Time)) {
		p.held = offered
	}
}

// Held returns the plan that is held, or nil if there is none or it has expired by some time.
func (p *Plans) Held(now time.Time) *plan.Plan {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held != nil && now.Sub(p.held.Time) > planLasts {
		p.held = nil
	}
	return p.held
}

// Refresh fetches any later plan that a voter holds, and reports whether a majority of them answered.
func (s *Surveyor) Refresh(ctx context.Context, own *status.Status, plans *Plans) bool {
	ctx, done := context.WithTimeout(ctx, surveyWithin)
	defer done()
	var after int64
	if held := plans.Held(own.Time); held != nil {
		after = held.Time.UnixNano()
	}
	answers := make(chan error, len(own.Peers))
	for _, peer := range own.Peers {
		go func() {
			var later *plan.Plan
			err := s.get(ctx, peer.Address, fmt.Sprint("/v1/rehearsal/held?after=", after), mostPlanBytes, &later)
			if err == nil {
				plans.Keep(later)
			}
			answers <- err
		}()
	}
	voters, heard := len(own.Peers), 0
	if own.Role != status.Observer {
		voters, heard = voters+1, 1
	}
	for range own.Peers {
		if <-answers == nil {
			heard++
		}
	}
	return heard > voters/2
}
