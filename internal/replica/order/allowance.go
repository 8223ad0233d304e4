package order

import (
	"crypto/sha256"
	"time"

	"golang.org/x/time/rate"

	"example.com/rulebook/internal/machine/command"
)

// A leader must remember every boot whose parcels it has taken in its term, and hands over when it has mostBoots.
// A stolen key can invent boots, and stamps of children that it does not have, but not the stamps that its parents put on.
// So a new boot counts against each step of the way by which it came, and a step further from the voters has a smaller allowance.
// One key then uses up neither the leader's room nor its parents' allowances.

// bootsByDepth is how many new boots may come by one way at once, and how many more in each refillTime.
// Even the last holds a whole fleet, since a branch that has lost its voter may hang anywhere for some seconds.
// Each leaves as many again to the step above it. Later steps are not counted apart.
var bootsByDepth = [...]int{4096, 3072, 2048, 1024}

const refillTime = 3 * time.Hour

// way is a hash of the keys through which a parcel came, from the voters down to some depth.
type way [sha256.Size]byte

type allowances map[way]*rate.Limiter

// waysOf takes a parcel's first command, and the member that sent it, or 0 if that is a voter.
func waysOf(learner int, cmd []byte) (ways []way) {
	var last way
	if learner != 0 {
		last[0] = byte(learner)
		ways = append(ways, last)
	}
	for observer := range command.Stamps(cmd) {
		if len(ways) == len(bootsByDepth) {
			break
		}
		last = sha256.Sum256(append(last[:], observer...))
		ways = append(ways, last)
	}
	return ways
}

// spend takes one boot from the allowance of each of the ways, unless one has none left.
func (a allowances) spend(ways []way, elapsed time.Duration) bool {
	now := time.Unix(0, int64(elapsed))
	for _, w := range ways {
		if a[w] != nil && a[w].TokensAt(now) < 1 {
			return false
		}
	}
	for depth, w := range ways {
		if a[w] == nil {
			a[w] = rate.NewLimiter(rate.Every(refillTime/time.Duration(bootsByDepth[depth])), bootsByDepth[depth])
		}
		a[w].AllowN(now, 1)
	}
	return true
}
