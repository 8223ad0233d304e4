package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/replica/recent"
)

// A resolve replaces a result that r1 alone remembers. It must show nothing of that under the new history's name,
// although the state that it copies ends with the very command that it has released.
func TestAReplicaForgetsAResultThatAResolveReplaced(t *testing.T) {
	t.Parallel()
	for name, check := range map[string]func(s *story, r1 *host){
		"feed": func(s *story, r1 *host) {
			r1.boot.feed = recent.Cursor{}
			s.readFeed(r1)
			if oldest, index := r1.boot.replica.Recent().Oldest(), r1.boot.replica.Index(); oldest < index {
				s.fail("wrong feed", "r1's feed begins after index %d, and it never computed the chosen result at %d", oldest, index)
			}
		},
		"digests": func(s *story, r1 *host) {
			for _, p := range s.checkStatus(r1).Peers {
				if p.Digests != status.Agreed {
					s.fail("wrong digest", "r1 says of %s's digest: %s", p.Name, p.Digests)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			replaceAResult(t, func(s *story, r1 *host) {
				replaced := r1.boot.replica.Index()
				s.do("heal")
				s.do(`until all say within 30s "serving"`)
				s.runFor(5 * time.Second)
				if own := s.checkStatus(r1); own.Index != replaced || own.History != s.machines[3].boot.replica.History() {
					s.fail("story", "r1 is at index %d of history %s", own.Index, own.History)
				}
				check(s, r1)
			})
		})
	}
}

// replaceAResult has r1 answer a command that ends in a digest, and be cut off. The others then settle on another result.
func replaceAResult(t *testing.T, then func(s *story, r1 *host)) {
	s := &story{world: newWorld(rules(t), rand.New(rand.NewPCG(1, 0)), 3, tracer())}
	err := s.open(func() {
		r1 := s.machines[1]
		s.do("upgrade 2")
		for s.do("wait 1s"); (r1.boot.replica.Index()+1)%digestEvery != 0; s.do("wait 100ms") {
			s.do("pay 1")
		}
		for _, line := range []string{
			"snapshot all", "send via r1", "outcome answered", "part r1", "stop r2 r3", "write-off 1",
			"miscompute r1 as 2", "miscompute r2 as 1", "miscompute r3 as 4", "start r2 r3",
			`until r2 r3 say "no majority gets the same results"`, "wait 5s", "resolve r3 accepting", `until r2 r3 say within 20s "serving"`,
		} {
			s.do(line)
		}
		then(s, r1)
	})
	if err != nil {
		t.Fatal(err)
	}
}
