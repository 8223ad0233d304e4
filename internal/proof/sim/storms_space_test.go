//go:build long

package sim

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/rulebook/internal/machine/settings"
)

// In a storm, other files come and go on small volumes. So ceilings come and go too, and logs are shed under voters that lag.
func TestStormsOnShortDisks(t *testing.T) { searchAtMost(t, (*seeds+9)/10, runShortDisks) }

func runShortDisks(rules *Rules, seed uint64, trace io.Writer) (Stats, error) {
	rng := rand.New(rand.NewPCG(seed, 7))
	w := newWorld(rules, rng, []int{3, 5, 7}[rng.IntN(3)], trace)
	return w.stats, w.play(w.pickSizes(), func() {
		volumes, total := w.mountVolumes(), pick[int64](w, 1<<20, 4<<20)
		w.brewStorm()
		w.keepStriking(100*time.Millisecond, func() {
			h := w.anyHost()
			if volumes[h] = (volume{total, w.rng.Int64N(total)}); h.boot == nil {
				return
			}
			if c := h.boot.replica.Catalog(); c != nil && c.Ceiling != (settings.Ceiling{}) {
				w.note("seen under a ceiling")
			}
		})
		w.startClients()
		w.runFor(stormLasts)
		clear(volumes)
		w.calm()
		w.audit()
	})
}
