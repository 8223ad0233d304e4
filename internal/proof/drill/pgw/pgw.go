// Package pgw sends a drill's usage and charges as a mobile network's packet gateways would: in
// Diameter or 5G's Nchf, to Lanterna's gateways. The other commands go over HTTP.
//
// A workload's usage report belongs to no numbered session, so each site's sender numbers them here.
// The history records the request that was really sent, and an answer that is rebuilt from the gateway's.
package pgw

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/load"
	"example.com/rulebook/internal/proof/drill/workload"
)

// linksPerSite is how many connections a site's clients share to each gateway. A real network has few.
const linksPerSite = 4

// Way is the way through gateways.
type Way struct {
	// Nchf says that they are 5G's, and not Diameter's.
	Nchf bool
	// People must be the workload's.
	People workload.Population
	// Gateways lists, for each site, the addresses that its clients use, in order of preference.
	Gateways map[string][]string
	// Rest is the way of the other commands.
	Rest load.HTTP

	mu    sync.Mutex
	sites map[string][]*link
}

// Connect implements load.Way.
func (w *Way) Connect(ctx context.Context, number int, config client.Config) (load.Sender, error) {
	rest, err := w.Rest.Connect(ctx, number, config)
	if err != nil {
		return nil, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.sites[config.Site] == nil {
		links, err := w.connectSite(ctx, number, config)
		if err != nil {
			return nil, err
		}
		if w.sites == nil {
			w.sites = map[string][]*link{}
		}
		w.sites[config.Site] = links
	}
	return sender{rest, w.sites[config.Site]}, nil
}

// connectSite makes a site's links. Their sessions are named after one of its clients, which no other process has.
func (w *Way) connectSite(ctx context.Context, number int, config client.Config) ([]*link, error) {
	method, err := describe(ctx, config)
	if err != nil {
		return nil, err
	}
	open := dialDiameter
	if w.Nchf {
		open = nchfDialer(config.Credentials)
	}
	links := make([]*link, linksPerSite)
	for i := range links {
		links[i] = newLink(open, w.Nchf, w.People, method, uint32(number*linksPerSite+i))
		if err := links[i].connect(ctx, w.Gateways[config.Site]); err != nil {
			return nil, err
		}
	}
	return links, nil
}

// describe returns the types with which answers are put in the history's form.
func describe(ctx context.Context, config client.Config) (*client.Method, error) {
	c, err := client.New(config)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	description, _, err := c.Describe(ctx, 0)
	if err != nil {
		return nil, err
	}
	if method := description.Find("credit_control"); method != nil {
		return method, nil
	}
	return nil, fmt.Errorf("the rules, %s, have no credit control", description.Name)
}

type sender struct {
	rest  load.Sender
	links []*link
}

// linkFor keeps an account to one link, so that a session's requests leave in order.
func (s sender) linkFor(r *load.Request) *link { return s.links[r.Op.Account%linksPerSite] }

func (s sender) Send(r *load.Request, done func(load.Result)) {
	if r.Op.Kind == workload.Usage || r.Op.Kind == workload.Charge {
		s.linkFor(r).send(r, done)
	} else {
		s.rest.Send(r, done)
	}
}

func (s sender) SendCopy(r *load.Request, done func(load.Result)) {
	if r.Op.Kind == workload.Credit {
		s.linkFor(r).sendCopy(r, rand.N(2) == 0, done)
	} else {
		s.rest.SendCopy(r, done)
	}
}
