package server

import (
	"fmt"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
)

// A replica learns of revocations by executing the log. One that does not serve may never get that far, though its
// disk goes on receiving later data. So it asks the voters, and since they may be out of reach, it soon gives callers no records.

const (
	// recordsLease is for how long a replica that has stopped serving still gives callers records.
	recordsLease = 10 * time.Second
	// askEvery is how often a voter that does not serve asks. Observers are too many for that.
	askEvery = time.Second
	// heardWithin is how lately any replica that does not serve must have asked, before it acts for an operator.
	heardWithin = 5 * time.Second
)

// mayHaveRecords refuses a connection any record if its name may have been revoked unheard.
// Operators are exempt, since they must be able to salvage what a cluster without a majority holds.
func (s *Server) mayHaveRecords(c *conn) *api.Refusal {
	if c.member.Role == cluster.Operator || time.Since(s.began) < time.Duration(s.leaseEnds.Load()) {
		return nil
	}
	own := s.backend.Status()
	if own.State == status.Serving {
		if !s.outOfTouch(&own) {
			return nil
		}
		own.State, own.Reason = status.Joining, stoodStill
	}
	message := fmt.Sprintf("%s. It cannot tell whether %s has been revoked, so it gives out no records", own.Reason, c.member.Name)
	return &api.Refusal{Code: string(own.State), Message: message, Retryable: true}
}

func (s *Server) watchRevocations() {
	for tick := time.Tick(askEvery); s.credentials != nil && s.credentials.Role == cluster.Voter; {
		select {
		case <-tick:
			if !s.serving.Load() {
				s.askAboutRevocations()
			}
		case <-s.stopping.Done():
			return
		}
	}
}

// stillOperator checks an operator's name again, by what the voters have lately said.
func (s *Server) stillOperator(c *conn) *api.Refusal {
	if c.member.Role != cluster.Operator || s.credentials == nil {
		return nil
	}
	if time.Since(s.began) >= time.Duration(s.heardUntil.Load()) {
		s.askAboutRevocations()
	}
	return s.permit(c, needMember, "")
}

// askAboutRevocations does so unless the replica serves.
func (s *Server) askAboutRevocations() {
	own := s.backend.Status()
	if own.State == status.Serving {
		return
	}
	s.surveyor.Revoked(s.stopping, &own, s.revocations.Hear)
	s.heardUntil.Store(int64(time.Since(s.began) + heardWithin))
}
