//go:build long

package sim

import (
	"io"
	"math/rand/v2"
	"testing"
)

// As TestRecklessVouchesNeverReuseAName, but all overrides from the same count draw the same era.
func TestTwinHistoriesNeverShareAName(t *testing.T) {
	search(t, func(r *Rules, seed uint64, trace io.Writer) (Stats, error) {
		w := newWorld(r, rand.New(rand.NewPCG(seed, 2)), 7, trace)
		w.weather, w.mistaken, w.twins = fairWeather, true, true
		return w.stats, w.play(w.pickSizes(), w.vouchRecklessly)
	})
}
