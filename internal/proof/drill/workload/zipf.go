package workload

import (
	"math"
	"math/rand/v2"
)

// zipf draws rank k of n with a probability in proportion to k^-s. The standard
// library's needs s > 1, and a table for 30 million ranks would take 240 MB.
//
// The method is Hörmann and Derflinger's rejection-inversion: draw from the
// area under the curve x^-s, which can be inverted, round to a rank, and keep
// the draw if it fell within that rank's own weight.
type zipf struct {
	n, s      float64
	low, high float64 // the range of the area
}

func newZipf(n int, s float64) zipf {
	z := zipf{n: float64(n), s: s}
	z.low, z.high = z.area(1.5)-1, z.area(z.n+0.5)
	return z
}

// draw returns a rank from 0, the most likely, to n-1.
func (z zipf) draw(random *rand.Rand) uint32 {
	for {
		a := z.low + random.Float64()*(z.high-z.low)
		x := z.reach(a)
		k := min(max(math.Round(x), 1), z.n)
		if x >= k || a >= z.area(k+0.5)-math.Pow(k, -z.s) {
			return uint32(k) - 1
		}
	}
}

// area is the integral of t^-s from 1 to x.
func (z zipf) area(x float64) float64 {
	if z.s == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.s)*math.Log(x)) / (1 - z.s)
}

// reach is the inverse of area.
func (z zipf) reach(a float64) float64 {
	if z.s == 1 {
		return math.Exp(a)
	}
	return math.Exp(math.Log1p(max(a*(1-z.s), -1)) / (1 - z.s))
}
