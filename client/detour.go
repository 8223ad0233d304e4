package client

import (
	"context"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
)

// detours chooses the voter for calls that observers may not pass on. Every observer would refuse them alike, so
// a search would not help. The client stays with its observer for the other calls.
type detours struct {
	observers map[string]bool // those that have refused such a call, whatever the configuration says of them
	voter     string          // that takes them now
	passed    int             // voters that have not served
	sequence  ID              // of the latest such call that had one. Its other calls follow, or they would overtake
}

// note takes a replica's reason for not serving a call.
func (d *detours) note(by Replica, why *Error) {
	switch {
	case why.Code == protocol.NotRelayed:
		if d.observers == nil {
			d.observers = map[string]bool{}
		}
		d.observers[by.Name] = true
	case by.Name == d.voter && why.Code != api.CodeOverloaded:
		d.voter, d.passed = "", d.passed+1
	}
}

// voterLink returns the link for such calls, or nil if the client knows no voter.
func (c *Client) voterLink() *link {
	var voters []Replica
	for _, r := range c.preferred {
		if !r.Observer && !c.detours.observers[r.Name] {
			voters = append(voters, r)
		}
	}
	if len(voters) == 0 {
		return nil
	}
	voter := voters[c.detours.passed%len(voters)]
	c.detours.voter = voter.Name
	return c.linkTo(voter)
}

// awaitVoter keeps a late link to that voter for as long as it sends pulses. The next voter would be as slow
// if the cluster is, and one that has lost the majority soon refuses.
func (c *Client) awaitVoter(l *link, now time.Time) {
	if c.takeCallsFrom(l); !now.After(l.pulseBy) {
		return
	}
	if l.pulseDue {
		c.drop(l, l.stalled())
	} else {
		l.askForPulse(silentAfter)
	}
}

// detour sends a call to a voter, or fails it for the given reason.
func (c *Client) detour(k *call, why *Error) {
	if l := c.voterLink(); l != nil {
		l.enqueue(k)
	} else {
		c.detours.sequence = ID{} // the list may change before it is tried again
		c.fail(k, why)
	}
}

// awaitLink is awaitCurrent, unless an observer has refused to pass the request on.
func (c *Client) awaitLink(ctx context.Context, unlisted *Error) (*link, *Error) {
	if unlisted == nil || ctx.Err() != nil || c.ctx.Err() != nil {
		return c.awaitCurrent(ctx)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.voterLink()
	if l == nil {
		return nil, unlisted
	}
	l.await(time.Now())
	l.requests++
	return l, nil
}
