package cluster

import (
	"maps"
	"regexp"
	"slices"
	"sync"
)

const (
	mostSightings = 4096
	// mostTold keeps a handshake within what a peer reads.
	mostTold = 200
)

// plainAddress allows nothing that JSON would write in more than a byte.
var plainAddress = regexp.MustCompile(`^[][\w.:%-]{1,128}$`)

// Sightings holds where observers were last seen. An observer finds the cluster through the voters in its files, so one
// that slept while all of those were replaced can only wait to be called. Voters therefore pass these on to each other.
// They are only addresses to try. The zero value is empty, and any goroutine may use it.
type Sightings struct {
	mu     sync.Mutex
	byName map[string]string // the address of its peer port
}

// See takes an observer's own word for its address. If there is no room, another gives way.
func (s *Sightings) See(name, address string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.put(name, address)
	for other := range s.byName {
		if len(s.byName) <= mostSightings {
			break
		} else if other != name {
			delete(s.byName, other)
		}
	}
}

// Hear takes addresses from another voter, or from an earlier boot, for the observers that it lacks.
func (s *Sightings) Hear(told map[string]string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, address := range told {
		if s.byName[name] == "" && len(s.byName) < mostSightings {
			s.put(name, address)
		}
	}
}

func (s *Sightings) put(name, address string) {
	if s.byName == nil {
		s.byName = map[string]string{}
	}
	if plainAddress.MatchString(address) && CheckName("name", name) == nil && checkAddress(address) == nil {
		s.byName[name] = address
	}
}

// All returns a copy.
func (s *Sightings) All() map[string]string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.byName)
}

// Some returns as many as one handshake takes. If there are more, they differ from call to call.
func (s *Sightings) Some() map[string]string {
	s.mu.Lock()
	defer s.mu.Unlock()
	some := map[string]string{}
	for name, address := range s.byName {
		if some[name] = address; len(some) == mostTold {
			break
		}
	}
	return some
}

// FoundersGone reports whether all the first voters have been removed. Until then, every copy of the file names a present voter.
func (f File) FoundersGone() bool {
	return !slices.ContainsFunc(f.Replicas[:f.Founders()], func(r Replica) bool { return !f.Removed(r.Name) })
}
