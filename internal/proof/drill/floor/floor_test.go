package floor

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/figures"
	"example.com/rulebook/internal/proof/rig"
	"example.com/rulebook/internal/proof/rig/wan"
)

func voters(names ...string) (list []client.Replica) {
	for _, name := range names {
		list = append(list, client.Replica{Name: name, Site: strings.ToUpper(name[:1])})
	}
	return list
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

// sites is a floor of seven voters with the drill's distances.
type sites struct {
	*Floor
	links map[string][]*wan.Link // by the two sites, such as "AB" for those from A to B
}

// start gathers them, and a caller at each of some sites. Every station must end without an error when the floor closes.
func start(t *testing.T, callers ...string) sites {
	listener, s := listen(t), sites{links: map[string][]*wan.Link{}}
	o := Options{Voters: voters("a1", "a2", "a3", "b1", "b2", "c1", "c2"), Callers: len(callers)}
	o.Link = func(from, to, address string) (string, error) {
		link, err := wan.Listen(wan.Route{To: address, RoundTrip: rig.RoundTrip(from, to)})
		if err != nil {
			return "", err
		}
		t.Cleanup(func() { link.Close() })
		s.links[from+to] = append(s.links[from+to], link)
		return link.Addr(), nil
	}
	var running sync.WaitGroup
	run := func(station Station) {
		station.Drill = listener.Addr().String()
		running.Go(func() {
			if err := station.Run(context.Background()); err != nil {
				t.Errorf("%+v: %v", station, err)
			}
		})
	}
	for _, v := range o.Voters {
		run(Station{Voter: v.Name})
	}
	for _, site := range callers {
		run(Station{Site: site})
	}
	var err error
	if s.Floor, err = Gather(t.Context(), listener, o); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close(); running.Wait() })
	return s
}

func (s sites) cut(pairs ...string) {
	for _, pair := range pairs {
		for _, link := range s.links[pair] {
			link.Cut()
		}
	}
}

func (s sites) measure(t *testing.T, length time.Duration) []figures.Histogram {
	seconds, err := s.Measure(t.Context(), time.Now().Add(500*time.Millisecond), length)
	if err != nil {
		t.Fatal(err)
	}
	return seconds
}

func TestNoProbeIsQuickerThanTheWayToAMajority(t *testing.T) {
	for _, c := range []struct {
		site   string
		leader int
		least  time.Duration
	}{
		{"A", 0, 10 * time.Millisecond}, // the fourth voter is at B
		{"C", 0, 20 * time.Millisecond},
		{"C", 3, 30 * time.Millisecond},
	} {
		s := start(t, c.site)
		s.Lead(c.leader)
		waits := s.measure(t, time.Second)[0]
		if waits.Count() != 100 || waits.Percentile(1) < c.least || waits.Max() == figures.Forever {
			t.Errorf("%+v: %d probes waited from %v to %v", c, waits.Count(), waits.Percentile(1), waits.Max())
		}
	}
}

func TestEverySiteSendsAsManyProbesHoweverManyCallersItHas(t *testing.T) {
	seconds := start(t, "A", "A", "A", "B").measure(t, 1500*time.Millisecond)
	if len(seconds) != 2 || seconds[0].Count() != 200 || seconds[1].Count() != 100 {
		t.Errorf("got %+v", seconds)
	}
}

func TestAProbeNeedsTheLeaderAndAMajorityAndNoMore(t *testing.T) {
	for name, c := range map[string]struct {
		cut      []string
		leader   int
		answered bool
	}{
		"five voters":           {[]string{"AC", "CA"}, 0, true},
		"three voters":          {[]string{"AB", "AC"}, 0, false},
		"a leader out of reach": {[]string{"AC", "CA"}, 5, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t, "A")
			s.cut(c.cut...)
			s.Lead(c.leader)
			waits := s.measure(t, time.Second)[0]
			if (waits.Max() != figures.Forever) != c.answered || (waits.Percentile(1) != figures.Forever) != c.answered {
				t.Errorf("probes waited from %v to %v", waits.Percentile(1), waits.Max())
			}
		})
	}
}

func TestAStationThatDoesNotBelongIsToldWhy(t *testing.T) {
	listener := listen(t)
	ctx, cancel := context.WithCancel(t.Context())
	gathered := make(chan error)
	go func() {
		_, err := Gather(ctx, listener, Options{Voters: voters("a1", "b1")})
		gathered <- err
	}()
	for want, station := range map[string]Station{
		`no voter "z9"`: {Voter: "z9"}, `no voter at site "C"`: {Site: "C"}, "a station already": {Site: "A"},
	} {
		station.Drill = listener.Addr().String()
		if err := station.Run(ctx); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v", station, err)
		}
	}
	cancel()
	if err := <-gathered; err == nil || !strings.Contains(err.Error(), "a1 b1") {
		t.Errorf("got %v", err)
	}
}
