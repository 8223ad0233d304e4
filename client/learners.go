package client

import (
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/voters"
)

// A learner answers pings, but passes on no call and no operator's command. A search that it
// has set off would end at once, with the same learner or another, so the client then tries the voters first.
type learners struct {
	members []voters.Member // as any replica last listed them
	avoided bool
}

func (l *learners) include(r Replica) bool {
	return slices.ContainsFunc(l.members, func(m voters.Member) bool {
		return m.Stage == voters.Learner && (m.Name == r.Name || m.Client == r.Address)
	})
}

// note takes a replica's reason for not serving a request.
func (l *learners) note(by Replica, why *Error) {
	l.avoided = l.avoided || why.Code == protocol.Joining && l.include(by)
}

func (l *learners) avoids(r Replica) bool { return l.avoided && l.include(r) }

// toBack returns a copy of the replicas, in which those that match come last.
func toBack(replicas []Replica, matches func(Replica) bool) []Replica {
	var front, back []Replica
	for _, r := range replicas {
		if matches(r) {
			back = append(back, r)
		} else {
			front = append(front, r)
		}
	}
	return append(front, back...)
}
