package status

import "slices"

// ArchiveLag returns the seconds by which the slowest archive is behind, of all that this replica has heard of.
func (s *Status) ArchiveLag() (seconds float64) {
	for _, a := range slices.Concat(s.Archives, s.HeardArchives) {
		seconds = max(seconds, a.LagSeconds)
	}
	return seconds
}
