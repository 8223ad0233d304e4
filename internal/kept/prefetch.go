package kept

import "example.com/rulebook/internal/pages"

// Prefetch draws what Find and Keep will read for id into the processor's cache, without waiting for it.
func (s *Set) Prefetch(id []byte) {
	hash := s.hash(id)
	x := s.index(hash)
	s.fetched += uint64(x.Len()) + uint64(x.Slots[pages.Home(hash)])
}
