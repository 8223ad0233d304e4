package server

import (
	"fmt"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/stall"
)

// A replica learns of revocations by executing the log. One that does not serve may never get that far, though its
// disk goes on receiving later data. So it asks the voters, and since they may be out of reach, it soon gives callers no records.

const (
	// RecordsLease is for how long a replica that has stopped serving still gives callers records.
	RecordsLease = 10 * time.Second
	// askEvery is how often a voter that does not serve asks. Observers are too many for that, and ask only when they are asked.
	askEvery = time.Second
	// heardWithin is how lately any replica that does not serve must have asked, before it acts for an operator, and an observer before it shows anything.
	heardWithin = 5 * time.Second
)

// mayHaveRecords refuses a connection any record if its name may have been revoked unheard.
// Operators are exempt, since they must be able to salvage what a cluster without a majority holds.
// Ask after reading the records and before sending them, since the process may stand still at any point.
func (s *Server) mayHaveRecords(c *conn) *api.Refusal {
	if s.revocations.Has(c.member.Name) { // its connections are closed only a moment later
		return revoked(c.member.Name)
	}
	if c.member.Role == cluster.Operator || time.Since(s.began) < time.Duration(s.leaseEnds.Load()) {
		return nil
	}
	own := s.backend.Status()
	if own.State == status.Serving {
		if s.current(&own) {
			return nil
		}
		own.State, own.Reason = status.Joining, stoodStill
	}
	message := fmt.Sprintf("%s. It cannot tell whether %s has been revoked, so it gives out no records, and shows its status only to operators and monitors", own.Reason, c.member.Name)
	return &api.Refusal{Code: string(own.State), Message: message, Retryable: true}
}

func revoked(name string) *api.Refusal {
	return refuse(protocol.Revoked, "the credentials of %s are revoked: ask an operator for new ones, under another name. "+
		"Only a caller's name such as %s can safely resend its calls", name, cluster.SuccessorOf(name))
}

// current reports whether a replica that says it serves can be believed to know of revocations.
// After a stall, a voter hears the majority before it has executed what it missed, or has found that it is behind.
func (s *Server) current(own *status.Status) bool {
	return !s.justWoke() && !s.outOfTouch(own)
}

// mayHaveStatus also exempts monitors, which must be able to say why a cluster has stopped. An observer has their grant, but is none.
func (s *Server) mayHaveStatus(c *conn) *api.Refusal {
	if c.grant.OnlyMonitors() && c.member.Role != cluster.Observer {
		return nil
	}
	return s.mayHaveRecords(c)
}

// statusFor tells no more than a refusal would, if there is one. Programs wait on a replica that answers so, where they would give up on one that refuses.
func (s *Server) statusFor(c *conn) status.Status {
	refusal, own := s.mayHaveStatus(c), s.status()
	if refusal == nil {
		return own
	}
	brief := status.Status{Name: own.Name, Site: own.Site, Address: own.Address, Role: own.Role, State: status.State(refusal.Code), Reason: refusal.Message, Brief: true}
	if c.member.Role == cluster.Observer { // which must still learn whom to turn away
		brief.History, brief.Revoked = own.History, own.Revoked
	}
	return brief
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
	s.askUnlessHeard()
	return s.permit(c, needMember, "")
}

func (s *Server) askUnlessHeard() {
	s.asking.Lock()
	defer s.asking.Unlock()
	if time.Since(s.began) >= time.Duration(s.heardUntil.Load()) {
		s.askAboutRevocations()
	}
}

// justWoke reports whether the replica has stood still lately.
func (s *Server) justWoke() bool {
	now := time.Since(s.began)
	if now-time.Duration(s.heardAt.Load()) > touchWithin {
		s.wakingUntil.Store(int64(now + stall.Waking))
	}
	return now < time.Duration(s.wakingUntil.Load())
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
