package nchf

import (
	"math"
	"slices"
	"time"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/tariff"
)

// isFarFrom reports whether a gateway of release 1.5.0 dates the request by its own time, and not by this steady one.
func (r *Request) isFarFrom(steady time.Time) bool { return r.stamp.Sub(steady).Abs() > 2*time.Minute }

// asIn150 returns the request as a gateway of release 1.5.0 read it. While gateways are replaced, its first copy may have run there.
func (r *Request) asIn150() *charging.Request {
	old := r.Request
	old.Stamp = 0
	old.Services = slices.Clone(r.Services[:len(r.entries)])
	for i, e := range r.entries {
		s := &old.Services[i]
		s.Part, s.Used, s.Twin = e.part(), e.Used.online, false
		for _, c := range e.Used.offline {
			s.Used.AddAll(c.units)
		}
	}
	if old.Services = r.endWholeGroups(old.Services, math.MaxInt); r.traced {
		old.Services = append(old.Services, r.hintsOf(tariff.Clocked))
	}
	numbered, steady := r.Kind == charging.Update && r.sequence > 0, time.Unix(int64(r.Made), 0)
	if numbered { // It went by the last container of each entry, and not by the latest.
		steady = time.Time{}
		for _, e := range r.entries {
			steady = later(steady, e.Used.lastClosed)
		}
		old.Made = uint32(steady.Unix())
	}
	if r.Made > 0 && r.isFarFrom(steady) {
		old.Made, old.Unsteady, old.Redated = uint32(r.stamp.Unix()), numbered, numbered && r.resent
	}
	return &old
}
