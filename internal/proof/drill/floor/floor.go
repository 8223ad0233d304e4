// Package floor measures the wait that machines and their network impose on a quorum that does no work.
//
// A probe takes a command's way, with no disk, TLS, batching or rules:
//
//	caller --> a relay at its site --> the leader --> every voter --> the relay, which counts a majority --> caller
//
// Each of those parts is played by a Station: a small process on the machine of a voter, or of a load process.
// Stations call the drill, whose end is a Floor. It tells them each other's addresses, who leads, and when to start.
// Times in that exchange are relative, so no wall clock matters.
package floor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/figures"
)

const (
	// period is the time between two probes from one site, however many callers it has.
	period = 10 * time.Millisecond
	// patience is how long callers wait for answers after the last probe. Any that is still missing waits for ever.
	patience = 5 * time.Second
	// replyWithin bounds each exchange between the drill and a station.
	replyWithin = 10 * time.Second
)

// A station says hello, gets a plan, and says with an empty report that it is connected.
// A voter's is then told of each leader. A caller's gets a schedule, and reports its waits.
type (
	hello struct{ Voter, Site, Address string }
	plan  struct {
		Refusal string
		Self    uint8    // a voter's place among Peers
		Peers   []string // all voters, or a caller's relays
	}
	schedule struct{ StartsIn, First, Period, Length time.Duration }
	report   struct{ Waits []time.Duration }
)

func (s schedule) due(probe int) time.Duration { return s.First + time.Duration(probe)*s.Period }

func (s schedule) probes() int { return int((s.Length - s.First + s.Period - 1) / s.Period) }

// control is the connection between the drill and a station.
type control struct {
	net.Conn
	*json.Encoder
	*json.Decoder
}

func newControl(conn net.Conn) control {
	return control{conn, json.NewEncoder(conn), json.NewDecoder(conn)}
}

// ask sends a message, and reads a reply that may take some time to make.
func (c control) ask(message, reply any, takes time.Duration) error {
	c.SetReadDeadline(time.Now().Add(takes + replyWithin))
	if err := c.Encode(message); err != nil {
		return err
	}
	return c.Decode(reply)
}

// A member is a station that has joined.
type member struct {
	control
	hello
}

// Options say which stations a Floor has.
type Options struct {
	Voters  []client.Replica
	Callers int
	// Link, if it is set, returns the address to dial from one site for an address at another, to put the distance between them.
	Link func(from, to, address string) (string, error)
}

// Floor is the drill's end.
type Floor struct {
	Options
	voters  []*member // in the order of Options.Voters
	callers []*member
}

// Gather waits until every station has joined and is connected to the others. It closes the listener.
func Gather(ctx context.Context, listener net.Listener, o Options) (*Floor, error) {
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	f := &Floor{Options: o, voters: make([]*member, len(o.Voters))}
	for slices.Contains(f.voters, nil) || len(f.callers) < o.Callers {
		conn, err := listener.Accept()
		if err != nil {
			f.Close()
			return nil, fmt.Errorf("the floor lacks the stations of %v: %w", f.missing(), err)
		}
		m := &member{control: newControl(conn)}
		if err := f.admit(m); err != nil {
			m.Encode(plan{Refusal: err.Error()})
			m.Close()
		}
	}
	if err := f.connect(); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

func (f *Floor) missing() (names []string) {
	for i, m := range f.voters {
		if m == nil {
			names = append(names, f.Voters[i].Name)
		}
	}
	return append(names, fmt.Sprint(f.Callers-len(f.callers), " load processes"))
}

func (f *Floor) admit(m *member) error {
	m.SetReadDeadline(time.Now().Add(replyWithin))
	if err := m.Decode(&m.hello); err != nil {
		return err
	}
	if m.Voter == "" {
		return f.admitCaller(m)
	}
	i := slices.IndexFunc(f.Voters, func(r client.Replica) bool { return r.Name == m.Voter })
	switch {
	case i < 0:
		return fmt.Errorf("the cluster has no voter %q", m.Voter)
	case f.voters[i] != nil:
		return fmt.Errorf("voter %s has a station already", m.Voter)
	}
	m.Site, f.voters[i] = f.Voters[i].Site, m
	return nil
}

func (f *Floor) admitCaller(m *member) error {
	switch {
	case !slices.ContainsFunc(f.Voters, func(r client.Replica) bool { return r.Site == m.Site }):
		return fmt.Errorf("the cluster has no voter at site %q", m.Site)
	case len(f.callers) == f.Callers:
		return fmt.Errorf("all %d load processes have a station already", f.Callers)
	}
	f.callers = append(f.callers, m)
	return nil
}

// connect gives every station its plan.
func (f *Floor) connect() error {
	plans := map[*member]plan{}
	for i, from := range f.voters {
		p := plan{Self: uint8(i)}
		for _, to := range f.voters {
			address, err := f.route(from, to)
			if err != nil {
				return err
			}
			p.Peers = append(p.Peers, address)
		}
		plans[from] = p
	}
	for _, caller := range f.callers {
		var p plan
		for _, relay := range atSite(f.voters, caller.Site) {
			p.Peers = append(p.Peers, relay.Address)
		}
		plans[caller] = p
	}
	var group errgroup.Group
	for m, p := range plans {
		group.Go(func() error { return m.blame(m.ask(p, new(report), replyWithin)) })
	}
	return group.Wait()
}

func (f *Floor) route(from, to *member) (string, error) {
	if f.Link == nil || from.Site == to.Site {
		return to.Address, nil
	}
	return f.Link(from.Site, to.Site, to.Address)
}

func atSite(members []*member, site string) []*member {
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.Site != site })
}

func (m *member) blame(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the floor's station at %s, in site %s, failed: %w", m.RemoteAddr(), m.Site, err)
}

// Lead sends later probes through a voter. Until it is called, the first leads.
func (f *Floor) Lead(voter int) {
	for _, m := range f.voters {
		m.Encode(voter) // if a station has gone, its probes show that
	}
}

// Measure probes from start for some time, and returns the waits of the probes that were due in each second.
func (f *Floor) Measure(ctx context.Context, start time.Time, length time.Duration) ([]figures.Histogram, error) {
	defer context.AfterFunc(ctx, f.Close)()
	schedules, reports := make([]schedule, len(f.callers)), make([]report, len(f.callers))
	var group errgroup.Group
	for i, m := range f.callers {
		group.Go(func() error {
			peers := atSite(f.callers, m.Site) // which take turns
			first, every := period*time.Duration(slices.Index(peers, m)), period*time.Duration(len(peers))
			s := schedule{StartsIn: time.Until(start), First: first, Period: every, Length: length}
			schedules[i] = s
			return m.blame(m.ask(s, &reports[i], s.StartsIn+length+patience))
		})
	}
	if err := group.Wait(); err != nil {
		return nil, errors.Join(context.Cause(ctx), err)
	}
	seconds := make([]figures.Histogram, (length+time.Second-1)/time.Second)
	for i, s := range schedules {
		for probe, wait := range reports[i].Waits {
			seconds[s.due(probe)/time.Second].Add(wait)
		}
	}
	return seconds, nil
}

// Close hangs up, which ends the stations.
func (f *Floor) Close() {
	for _, m := range slices.Concat(f.voters, f.callers) {
		if m != nil {
			m.Close()
		}
	}
}
