package replica

import "example.com/rulebook/internal/release"

// An archive begins only if the voters that answer have room for its log. One that was away may lack it,
// and must not have new records refused for a promise that it never made. So that binds it only once it has had the room.

type promise int

const (
	unasked promise = iota // it knows of no archive, or has yet to look at its disk
	unmade
	made
)

// weighPromise takes whether any archive has begun.
func (r *Replica) weighPromise(begun bool) {
	before := r.promise
	switch {
	case !begun:
		r.promise = unasked
	case before == made || !r.roster.VotesHere() || !release.CeilingTakesPrecautions.At(r.level): // A promotion or a raise comes first.
		r.promise = made
	case !r.serving():
	case r.keeper.WhyNoArchive() != "":
		r.promise = unmade
	case r.keeper.Space().Total > 0:
		r.promise = made
	}
	if (before == unmade) != (r.promise == unmade) && r.OnNewArchive != nil {
		r.OnNewArchive()
	}
}

func recallPromise(known []ArchiveReport) promise {
	switch {
	case len(known) == 0:
		return unasked
	case known[0].Unpromised:
		return unmade
	}
	return made
}
