package status

import "slices"

// ArchiveLag returns the seconds by which the slowest archive is behind, of all that this replica has heard of.
func (s *Status) ArchiveLag() (seconds float64) {
	for _, lag := range s.ArchiveLags() {
		seconds = max(seconds, lag)
	}
	return seconds
}

// ArchiveLags returns those seconds for each archive's place.
func (s *Status) ArchiveLags() map[string]float64 {
	lags := map[string]float64{}
	for _, a := range slices.Concat(s.Archives, s.HeardArchives) {
		lags[a.Name] = max(lags[a.Name], a.LagSeconds)
	}
	return lags
}
