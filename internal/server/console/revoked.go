package console

import (
	"context"
	"sync"
	"time"

	"example.com/rulebook/api/status"
)

// revokedWithin is short, since an operator's request may wait for it while voters are down.
const revokedWithin = time.Second

// Revoked asks the other voters which names are revoked, and calls found with each list, from several goroutines.
// It believes only a voter's certificate, and no voter that is left in another history.
func (s *Surveyor) Revoked(ctx context.Context, own *status.Status, found func(voter string, names []string)) {
	ctx, done := context.WithTimeout(ctx, revokedWithin)
	defer done()
	var all sync.WaitGroup
	for _, peer := range own.Peers {
		all.Go(func() {
			var theirs status.Status
			err := s.getFrom(ctx, peer.Name, peer.Address, "/v1/status", mostVitalBytes, &theirs)
			if err == nil && (theirs.State == status.Serving || theirs.History == own.History) {
				found(peer.Name, theirs.Revoked)
			}
		})
	}
	all.Wait()
}
