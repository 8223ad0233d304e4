package members

import (
	"math"
	"time"
)

const (
	// The limits that a wary voter may choose rise from shortestLimit, in steps of waryBeacon.
	shortestLimit, limits = beaconsMissed * waryBeacon, 16
	// A silence counts for at most longestSilence, so that no single one decides. It is forgotten over silencesLast.
	longestSilence, silencesLast = 80 * time.Millisecond, 20 * time.Second
	// Beside those, it counts so many of this length.
	unseen, unseenLasts = 3, 2 * longStall
)

// silences is how the other voters' recent silences went on, once they had reached each limit.
//
// On one host a silence of 9 ms begins a long stall. On another, which is throttled, it ends a moment later, ten times a second.
// So a voter acts at the limit that would have saved most.
type silences [limits]struct{ count, beyond float64 }

func limitOf(step int) time.Duration { return shortestLimit + time.Duration(step)*waryBeacon }

func (s *silences) note(lasted time.Duration) {
	for step := 0; step < limits && lasted > limitOf(step); step++ {
		s[step].count++
		s[step].beyond += float64(min(lasted, longestSilence) - limitOf(step))
	}
}

func (s *silences) fade(by time.Duration) {
	kept := 1 - by.Seconds()/silencesLast.Seconds()
	for step := range s {
		s[step].count *= kept
		s[step].beyond *= kept
	}
}

// bestLimit returns the one that would have saved most, given the time that acting loses. A wary voter
// knows that long stalls happen, so it counts a few that it has not seen.
func (s *silences) bestLimit(cost time.Duration) (best time.Duration) {
	most := math.Inf(-1)
	for step, past := range s {
		saved := past.beyond + unseen*float64(unseenLasts-limitOf(step)) - (past.count+unseen)*float64(cost)
		if saved > most {
			best, most = limitOf(step), saved
		}
	}
	return best
}
