package server

import (
	"testing"
	"time"

	"example.com/rulebook/internal/stall"
)

// A caller keeps some requests under way, and the replica answers a hundred a second. The caller's kernel holds what
// the replica's socket cannot, and sends it only once that socket has run dry.
func TestAPipelineIsRefusedOnlyIfItsRequestsMayHaveWaitedLong(t *testing.T) {
	const requestBytes, perRead, socketHolds, callTakes = 200, 20, 510, 10 * time.Millisecond
	for _, test := range []struct {
		name         string
		first, later int // under way
		refused      bool
	}{
		{"one at a time", 1, 1, false},
		{"more than a read takes", 100, 100, false},
		{"a burst, and then one at a time", 700, 1, false},
		{"more than the socket holds", 3000, 3000, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			now := time.Unix(1, 0)
			p := &pipeline{inSocket: now, latest: now, behind: true}
			var sentAt []time.Time
			arrived, read, refused := 0, 0, false
			for answered, depth := 0, test.first; answered < 3000; answered, depth = answered+1, test.later {
				for len(sentAt) < answered+depth {
					sentAt = append(sentAt, now)
				}
				if arrived == read || len(sentAt)-read <= socketHolds {
					arrived = min(len(sentAt), read+socketHolds)
				}
				if read == answered {
					n := min(arrived-read, perRead)
					p.noteRead(now, now, n*requestBytes, false, n < perRead)
					read += n
				}
				if refused = now.Sub(p.latest) >= stall.Long; refused {
					break
				}
				if waited := now.Sub(sentAt[answered]); waited >= stall.Long {
					t.Fatalf("request %d was taken after %v", answered, waited)
				}
				now = now.Add(callTakes)
				p.noteAnswer(now, func() (int, bool) { return min((arrived-read)*requestBytes, crowdBytes), true })
			}
			if refused != test.refused {
				t.Errorf("refused: %v, want %v", refused, test.refused)
			}
		})
	}
}
