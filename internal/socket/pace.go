package socket

import (
	"os"
	"time"
)

// peerRest is the longest that a peer's packet waits in its socket.
var peerRest = func() time.Duration {
	if d, err := time.ParseDuration(os.Getenv("PEER_REST")); err == nil {
		return d
	}
	return 0
}()

// pace decides when peers are read. While their packets come more often than once in each peerRest, several share a round.
type pace struct {
	heard float64 // packets, of which the older count for less
	at    time.Duration
}

// restUntil notes a round that heard from some peers. It returns when to read them next, given when
// the next round is due anyway, if it is. It returns 0 if they are to be read as soon as they speak.
func (p *pace) restUntil(now time.Duration, heard int, due time.Duration) time.Duration {
	const memory = 10 * time.Millisecond
	p.heard = p.heard*max(1-float64(now-p.at)/float64(memory), 0) + float64(heard)
	if p.at = now; p.heard*float64(peerRest) < float64(memory) {
		return 0
	}
	if due == 0 {
		return now + peerRest
	}
	// Equal steps lead up to that round, and none falls just before it.
	steps := max((due-now+peerRest*3/4)/peerRest, 1)
	return now + (due-now)/steps
}
