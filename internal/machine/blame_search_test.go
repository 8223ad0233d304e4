package machine

import (
	goflag "flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
)

var hostileSeeds = goflag.Int("hostile.seeds", 40, "how many pasts TestNoUntrustedCallerDecidesAProbation tries")

// A siege is honest traffic, amid which one untrusted caller sends whatever it likes.
type siege struct {
	*till
	*rand.Rand
	honest []string
}

var hostileDeeds = slices.Sorted(maps.Keys(deeds))

// attack is a burst of one or two deeds, under any of the caller's names, on its own account or on the honest callers'.
func (s *siege) attack(mayWriteTheirs bool) {
	mix := []string{oneOf(s.Rand, hostileDeeds...), oneOf(s.Rand, hostileDeeds...)}[:1+s.IntN(2)]
	theirs := mayWriteTheirs && s.IntN(2) == 0
	var calls []command.Command
	for range oneOf(s.Rand, 1, 5, 30, 120, 700) {
		key := "mine"
		if theirs {
			key = fmt.Sprint("k", s.IntN(20))
		}
		calls = append(calls, s.deed(oneOf(s.Rand, "x", "x+2", "x+3"), oneOf(s.Rand, mix...), key))
	}
	s.order(oneOf(s.Rand, 0, 2*time.Second), append(calls, command.Command{Body: command.Wake{Key: []byte("mine")}})...)
}

// serve is a round of honest calls, of which a few are declined under any rules.
func (s *siege) serve() {
	var calls []command.Command
	for i := range 40 {
		deed := "pays"
		if s.IntN(20) == 0 {
			deed = "is-declined"
		}
		calls = append(calls, s.deed(s.honest[i%len(s.honest)], deed, fmt.Sprint("k", s.IntN(20))))
	}
	s.order(time.Millisecond, calls...)
}

// run has so many honest rounds, each after some attacks.
func (s *siege) run(rounds int, mayWriteTheirs bool) {
	for range rounds {
		for range s.IntN(3) {
			s.attack(mayWriteTheirs)
		}
		s.serve()
	}
}

// Whatever one untrusted caller sends, sound rules stay, and rules that fail or decline everybody go.
func TestNoUntrustedCallerDecidesAProbation(t *testing.T) {
	terms := protocol.Terms{Window: 600, Allowed: 30}
	seeds := uint64(*hostileSeeds)
	if testing.Short() {
		seeds = 4
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &siege{Rand: rand.New(rand.NewPCG(seed, 58))}
			s.till = startTill(t, release.Highest)
			crowd := make([]string, 40)
			for i := range crowd {
				crowd[i] = fmt.Sprint("c", i)
			}
			s.honest = oneOf(s.Rand, []string{"gy"}, []string{"gy", "a"}, []string{"a", "b"}, []string{"a", "b", "c"}, crowd)
			s.run(5, false)
			layout := oneOf(s.Rand, "1", "1", "2")
			if layout == "2" || s.IntN(3) == 0 { // an unproven version comes first
				s.upgrade("_"+layout, terms)
				s.run(1+s.IntN(2), false)
			}
			next := oneOf(s.Rand, "d", "d", "p", "n")
			s.upgrade(next+layout, terms)
			version := s.Catalog().Active().Number
			// If it spoilt their rows, faulty rules would fail nobody whom the earlier ones serve.
			s.run(20, next == "d")
			if stayed := s.Catalog().Active().Number == version; stayed != (next == "d") {
				t.Errorf("with %d honest callers, variant %s%s came to: %s", len(s.honest), next, layout, s.trail())
			}
			s.replayRoughly(seed)
		})
	}
}

// replayRoughly runs the log again on several workers, amid rewinds of other calls and restores, and expects the same state.
func (l *till) replayRoughly(seed uint64) {
	r, options := rand.New(rand.NewPCG(seed, 6)), Options{Loader: compilingLoader{}, Workers: 4, Grain: 1}
	m := start(l.t, l.genesis, options)
	apply := func(b Batch) {
		if err := m.ApplyAll([]Batch{b}); err != nil {
			l.t.Fatal(err)
		}
	}
	for _, batch := range l.log {
		if from := m.Index(); r.IntN(3) == 0 {
			stray := l.deed(oneOf(r, "gy", "stranger"), oneOf(r, hostileDeeds...), "k1")
			apply(Batch{Time: batch.Time, Commands: encodeAll(slices.Repeat([]command.Command{stray}, 110))})
			m.Rewind(from)
		}
		apply(batch)
		m.Settle(m.Index())
		if r.IntN(15) == 0 {
			saved := save(l.t, m.Snapshot())
			m.Close()
			m = restore(l.t, saved, options)
		}
	}
	defer m.Close()
	if m.Digest() != l.Digest() || m.Chain() != l.Chain() {
		l.t.Errorf("the replay ends with %s, and not %s", describe(m.Catalog()), describe(l.Catalog()))
	}
}
