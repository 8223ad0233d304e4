package entry

import (
	"encoding/binary"
	"slices"
)

// Skipped holds the numbers of the jobs that have failed for an entry, oldest first, in four bytes each. It is never changed in place.
type Skipped []byte

const (
	skippedTable = 255 // under which it is stored, like a row; no table has that id
	jobBytes     = 4
	// MostSkipped is how many jobs an entry remembers.
	MostSkipped = 1000
)

// Has reports whether a job is among them.
func (s Skipped) Has(job uint32) bool {
	return len(s.Without(func(other uint32) bool { return other == job })) < len(s)
}

// With adds a job, unless it is there.
func (s Skipped) With(job uint32) Skipped {
	if s.Has(job) {
		return s
	}
	s = binary.LittleEndian.AppendUint32(slices.Clip(s), job)
	return s[max(len(s)-MostSkipped*jobBytes, 0):]
}

// Without leaves out some jobs.
func (s Skipped) Without(drops func(job uint32) bool) (rest Skipped) {
	for job := range slices.Chunk(s, jobBytes) {
		if !drops(binary.LittleEndian.Uint32(job)) {
			rest = append(rest, job...)
		}
	}
	return rest
}
