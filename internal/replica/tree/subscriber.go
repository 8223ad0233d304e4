package tree

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/replica/consensus"
)

const (
	// A search asks the next replica once the last has had this long to answer.
	askEvery = 150 * time.Millisecond
	// mostAsked ends a search that is getting nowhere.
	mostAsked = 24
	// A search that failed is repeated after a pause that doubles up to this.
	longestPause = time.Second
	// lookEvery is about how often an observer with a poor place looks for a better.
	lookEvery   = 3 * time.Second
	rewindEvery = 30 * time.Millisecond
	// behindBy is in batches.
	behindBy = 500
)

// The cost of a place is its depth, and these.
const (
	costOfReluctance = 10_000
	costOfCrossing   = 1_000
	// Voters at other sites are tried in the file's order, so a site's observers meet at one.
	costOfEachVoter = 10
	noPlace         = math.MaxInt
)

// SubscriberConfig is what a Subscriber needs from its replica.
type SubscriberConfig struct {
	Self   cluster.Replica
	Voters []cluster.Replica
	// Log is the observer's own, which the Subscriber fills.
	Log *consensus.Follower
	// Describe fills in a subscription's Room, Compiling and Largest.
	Describe func(*Subscription)
	Send     func(to cluster.Replica, u Up)
	Rand     *rand.Rand
	Logger   *slog.Logger
}

// Subscriber is an observer's end of the branch to its parent. It finds one, and
// keeps to it until a better one has said yes.
type Subscriber struct {
	cfg   SubscriberConfig
	slack time.Duration

	parent  place // with no name while it has none
	stock   Stock // the parent's, as last offered
	echo    time.Duration
	heardAt time.Duration
	freshAt time.Duration // when the root was last known to serve
	seal    Seal          // the latest

	renewAt     time.Duration
	rewindAt    time.Duration
	unconfirmed int // bytes
	room        int // as last reported

	search *search
	lookAt time.Duration
	pause  time.Duration
}

// place is a replica to ask, and the least that a place there would cost.
type place struct {
	cluster.Replica
	cost int
}

type search struct {
	places []place // yet to be asked
	asked  []place
	askAt  time.Duration
}

// NewSubscriber returns a Subscriber with no parent.
func NewSubscriber(cfg SubscriberConfig) *Subscriber { return &Subscriber{cfg: cfg, freshAt: -Never} }

// Parent returns the replica that feeds this one, if any, and what it last offered.
func (c *Subscriber) Parent() (parent cluster.Replica, offered Stock, ok bool) {
	return c.parent.Replica, c.stock, c.parent.Name != ""
}

// Seal returns the latest seal that has come down the tree.
func (c *Subscriber) Seal() Seal { return c.seal }

// Age returns how long ago the root was last known to serve.
func (c *Subscriber) Age(now time.Duration) time.Duration { return now - c.freshAt }

// Stock returns what this observer has for its children, as far as the tree knows.
func (c *Subscriber) Stock(now time.Duration) Stock {
	log := c.cfg.Log
	s := Stock{
		Path: append(slices.Clip(c.stock.Path), c.cfg.Self.Name), Age: c.Age(now),
		Base: log.Base(), Last: log.Last(), Behind: log.Last() == 0 || log.Last()+behindBy < c.seal.Index,
	}
	if c.parent.Site == c.cfg.Self.Site {
		s.Vacancy, s.Guest = c.stock.Vacancy, c.stock.Guest
	} else if c.room != 0 {
		s.Vacancy, s.Guest = len(c.stock.Path)+c.room, &c.cfg.Self
	}
	return s
}

// Hear takes a message from a replica that this one has subscribed to. It reports
// whether that is the parent.
func (c *Subscriber) Hear(now time.Duration, from string, d Down) bool {
	if d.History.Began != c.cfg.Log.History().Began {
		// Only a voter that serves shows which history is the cluster's.
		if d.Offer == nil || !d.Offer.fresh() || !c.cfg.Log.Meet(d.History) {
			return false
		}
		if c.seal = (Seal{}); from != c.parent.Name {
			c.parent = place{}
		}
	}
	if d.Offer != nil {
		c.consider(now, from, d.Offer)
	}
	if from != c.parent.Name {
		return false
	}
	if d.Seal.Index > c.seal.Index {
		c.seal = d.Seal
	}
	c.cfg.Log.Append(d.Batches)
	c.unconfirmed += d.bytes()
	if missed := d.After > c.cfg.Log.Last(); missed && now >= c.rewindAt {
		c.rewindAt = now + rewindEvery
		c.renew(now, true)
	} else if c.unconfirmed > window/4 {
		c.renew(now, false)
	}
	return true
}

func (c *Subscriber) consider(now time.Duration, from string, o *Offer) {
	fed := o.Fed && len(o.Path) > 0 && !slices.Contains(o.Path, c.cfg.Self.Name) && o.Echo <= now
	switch {
	case from != c.parent.Name:
		c.weigh(now, from, o, fed)
	case o.Echo < c.echo: // overtaken
	case fed:
		c.accept(now, o)
	default:
		c.Lost(now, from)
	}
}

func (c *Subscriber) accept(now time.Duration, o *Offer) {
	c.stock, c.echo, c.heardAt = o.Stock, o.Echo, now
	// A parent that is behind with nothing to give is no better than a stale one.
	if last := c.cfg.Log.Last(); !o.Behind || last == 0 || last < o.Last {
		c.freshAt = max(c.freshAt, o.Echo-o.Age)
	}
}

// weigh takes the answer of a replica that a search has asked.
func (c *Subscriber) weigh(now time.Duration, from string, o *Offer, fed bool) {
	s, at := c.search, -1
	if s != nil {
		at = slices.IndexFunc(s.asked, func(p place) bool { return p.Name == from })
	}
	if at < 0 {
		return // it will notice our silence
	}
	p := s.asked[at]
	if fed && c.costOf(p.Replica, &o.Stock) < c.cost(now) {
		c.adopt(now, p, o)
		return
	}
	if o.Fed {
		c.cfg.Send(p.Replica, Up{Leave: true})
	}
	for _, kin := range o.Kin {
		cost := len(o.Path) + kin.Room
		if kin.Site != c.cfg.Self.Site {
			cost += 2 * costOfCrossing // only when no voter will have us
		}
		c.addPlace(place{kin.Replica, cost})
	}
	if at == len(s.asked)-1 {
		c.askNext(now)
	}
}

func (c *Subscriber) adopt(now time.Duration, p place, o *Offer) {
	if c.parent.Name != "" {
		c.cfg.Send(c.parent.Replica, Up{Leave: true})
	}
	c.cfg.Logger.Info("new parent", "parent", p.Name, "depth", len(o.Path))
	c.parent, c.search, c.pause, c.lookAt = p, nil, 0, 0
	c.accept(now, o)
	c.renew(now, false)
}

// cost returns that of the present place.
func (c *Subscriber) cost(now time.Duration) int {
	if c.parent.Name == "" || now-c.heardAt > silence+c.slack || c.Age(now) > staleAfter(len(c.stock.Path))+c.slack {
		return noPlace
	}
	return c.costOf(c.parent.Replica, &c.stock)
}

func (c *Subscriber) costOf(parent cluster.Replica, s *Stock) int {
	cost := len(s.Path)
	if s.Reluctant {
		cost += costOfReluctance
	}
	if parent.Site == c.cfg.Self.Site {
		return cost
	}
	if at := slices.IndexFunc(c.cfg.Voters, func(v cluster.Replica) bool { return v.Name == parent.Name }); at >= 0 {
		return cost + costOfCrossing + at*costOfEachVoter
	}
	return cost + 2*costOfCrossing
}

// Lost reports that the connection to a replica has ended, or could not be made.
func (c *Subscriber) Lost(now time.Duration, name string) {
	if name == c.parent.Name {
		c.cfg.Logger.Warn("lost its parent", "parent", name)
		c.parent = place{}
	} else if s := c.search; s != nil && s.asked[len(s.asked)-1].Name == name {
		c.askNext(now)
	}
}

// Tick keeps the branch alive, and looks for another if need be. Slack lengthens the wait for a parent.
func (c *Subscriber) Tick(now, slack time.Duration) {
	if c.slack = slack; c.parent.Name != "" && now >= c.renewAt {
		c.renew(now, false)
	}
	cost := c.cost(now)
	switch {
	case c.search != nil:
		if now >= c.search.askAt {
			c.askNext(now)
		}
	case cost == noPlace:
		if c.pause == 0 || now >= c.lookAt {
			c.pause = min(max(2*c.pause, askEvery/2), longestPause)
			c.startSearch(now)
		}
	case c.pause != 0 || c.lookAt == 0 || now >= c.lookAt:
		due := c.pause == 0 && c.lookAt != 0
		c.pause, c.lookAt = 0, now+c.around(lookEvery)
		if due && (cost >= costOfCrossing || c.stock.Vacancy != 0 && c.stock.Vacancy < cost) {
			c.startSearch(now)
		}
	}
}

// SetVoters says where the next search begins.
func (c *Subscriber) SetVoters(voters []cluster.Replica) { c.cfg.Voters = voters }

func (c *Subscriber) around(d time.Duration) time.Duration {
	return d/2 + time.Duration(c.cfg.Rand.Int64N(int64(d)))
}

func (c *Subscriber) startSearch(now time.Duration) {
	c.search = new(search)
	for _, voter := range c.cfg.Voters {
		c.addPlace(place{voter, c.costOf(voter, &Stock{Path: []string{voter.Name}})})
	}
	if c.stock.Guest != nil {
		c.addPlace(place{*c.stock.Guest, c.stock.Vacancy})
	}
	c.askNext(now)
}

// addPlace keeps the places by cost, and equal ones in a random order.
func (c *Subscriber) addPlace(p place) {
	s := c.search
	same := func(other place) bool { return other.Name == p.Name }
	if p.Name == c.cfg.Self.Name || slices.ContainsFunc(s.places, same) || slices.ContainsFunc(s.asked, same) {
		return
	}
	from, _ := slices.BinarySearchFunc(s.places, p.cost, func(other place, cost int) int { return other.cost - cost })
	to, _ := slices.BinarySearchFunc(s.places, p.cost+1, func(other place, cost int) int { return other.cost - cost })
	s.places = slices.Insert(s.places, from+c.cfg.Rand.IntN(to-from+1), p)
}

func (c *Subscriber) askNext(now time.Duration) {
	s := c.search
	s.places = slices.DeleteFunc(s.places, func(p place) bool { return p.Name == c.parent.Name })
	switch {
	case len(s.places) > 0 && s.places[0].cost < c.cost(now) && len(s.asked) < mostAsked:
		s.asked, s.places, s.askAt = append(s.asked, s.places[0]), s.places[1:], now+askEvery+c.slack
		c.subscribe(now, s.asked[len(s.asked)-1].Replica, true)
	case now < s.askAt: // an earlier one may yet say yes
	default:
		if c.search = nil; c.pause != 0 {
			c.lookAt = now + c.around(c.pause)
		}
	}
}

func (c *Subscriber) renew(now time.Duration, rewind bool) {
	c.renewAt, c.unconfirmed = now+renewEvery, 0
	c.subscribe(now, c.parent.Replica, rewind)
}

func (c *Subscriber) subscribe(now time.Duration, to cluster.Replica, rewind bool) {
	p := &Subscription{From: c.cfg.Self, Sent: now, Last: c.cfg.Log.Last(), Rewind: rewind}
	c.cfg.Describe(p)
	c.room = p.Room
	c.cfg.Send(to, Up{Subscription: p})
}
