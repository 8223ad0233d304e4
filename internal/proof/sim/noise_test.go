package sim

import (
	"maps"
	"math"
	"slices"
	"sync"
	"testing"
	"time"
)

// A stall is a spell for which the noise stopped a host.
type stall struct {
	*host
	from, until time.Duration
	led         bool
}

// skewed draws lengths whose logarithm is normal, with some spread.
func (w *world) skewed(median time.Duration, spread float64) func() time.Duration {
	return func() time.Duration { return time.Duration(float64(median) * math.Exp(spread*w.rng.NormFloat64())) }
}

// throttle makes the hosts virtual machines that have run out of their quota. Each stops for 5 to 15 ms in every 100, and is slow to wake a core.
func (s *story) throttle() {
	s.waking = s.skewed(300*time.Microsecond, 1.3)
	s.each(func(h *host) {
		s.after(s.upTo(100*time.Millisecond), func() {
			s.every(100*time.Millisecond, func() { h.pausedUntil = max(h.pausedUntil, s.now+5*time.Millisecond+s.upTo(10*time.Millisecond)) })
		})
	})
}

// cause names the stalls that a call met.
func (k *call) cause(stalls []stall) string {
	var leader, own, others int
	for _, s := range stalls {
		switch {
		case s.until < k.dueAt || s.from > k.dueAt+k.took:
		case s.led:
			leader++
		case s.host == k.first:
			own++
		default:
			others++
		}
	}
	switch {
	case leader+own+others == 0:
		return "none"
	case leader+own == 0:
		return "others"
	case leader+own+others > 1:
		return "several"
	case leader > 0:
		return "leader"
	}
	return "own"
}

// BenchmarkNoise gives the p99 of 5 s windows in the simulator's time, and what the calls that took over 50 ms had met.
// Beside the noise of noisy-5m.json, the hosts have many brief stalls. See journal/hiding-stalls.md.
//
//	go test ./internal/proof/sim -run '^$' -bench Noise
func BenchmarkNoise(b *testing.B) {
	const window, windows, slow = 5 * time.Second, 24, 50 * time.Millisecond
	const seeds, warmUp = 8, 4 * time.Second
	const lasts = warmUp + windows/seeds*window
	for _, hosts := range []struct {
		name    string
		noise   float64
		trouble func(*story)
	}{
		{"quiet", .03, func(*story) {}},
		{"busy", .03, func(s *story) { s.keepStopping(lasts, .2, s.skewed(1500*time.Microsecond, .7)) }},
		{"crowded", .03, func(s *story) { s.keepStopping(lasts, .2, s.skewed(1500*time.Microsecond, 1.1)) }},
		{"throttled", .03, (*story).throttle},
		{"throttled-rarely-stopped", .003, (*story).throttle},
	} {
		b.Run(hosts.name, func(b *testing.B) {
			var mu sync.Mutex
			var all sync.WaitGroup
			var p99s []time.Duration
			figures := map[string]float64{}
			for seed := range uint64(seeds) {
				all.Go(func() {
					underLoad(b, 7, seed, func(s *story) {
						began, calls := s.now+warmUp, s.load(lasts)
						s.each(func(h *host) { h.executesIn = time.Millisecond })
						stalls := s.keepStopping(lasts, hosts.noise, s.noisySpell)
						hosts.trouble(s)
						s.runFor(warmUp)
						s.marked = maps.Clone(s.stats)
						s.runFor(lasts - warmUp + 300*time.Millisecond)
						mu.Lock()
						defer mu.Unlock()
						takeovers := s.stats["takeover"] - s.marked["takeover"]
						figures["takeovers/window"] += float64(takeovers) / windows
						figures["failed/window"] += float64(max(takeovers-s.elections(), 0)) / windows
						for at := began; at < began+lasts-warmUp; at += window {
							due := slices.DeleteFunc(slices.Clone(*calls), func(k *call) bool { return k.dueAt < at || k.dueAt >= at+window })
							p99s = append(p99s, waitsOf(due)[len(due)*99/100])
							for _, k := range due {
								if k.took > slow {
									figures["slow%-"+k.cause(*stalls)] += 100 / float64(windows*len(due))
								}
							}
						}
					})
				})
			}
			all.Wait()
			slices.Sort(p99s)
			figures["ns/op"], figures["ms-median-p99"], figures["ms-worst-p99"] = 0, p99s[windows/2].Seconds()*1000, p99s[windows-1].Seconds()*1000
			figures["ms-third-worst-p99"] = p99s[windows-3].Seconds() * 1000
			for unit, figure := range figures {
				b.ReportMetric(figure, unit)
			}
		})
	}
}
