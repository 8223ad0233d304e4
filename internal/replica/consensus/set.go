package consensus

import "example.com/rulebook/api/voters"

// MostVoters is the highest number that a voter can have.
const MostVoters = voters.Most

// Set is a set of voters.
type Set = voters.Set

// SetOf returns the set of some voters.
func SetOf(numbers ...int) Set { return voters.SetOf(numbers...) }

// Everyone returns the set that has every number.
func Everyone() Set { return voters.Everyone() }
