package watch

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/api/status"
)

// View is the latest sighting of each replica.
type View []Sighting

// Leader returns the replica that was seen to lead after since, and that no later term has replaced.
func (v View) Leader(since time.Time) (i int, ok bool) {
	i = slices.IndexFunc(v, func(s Sighting) bool {
		return s.Role == status.Leader && s.At.After(since) && !slices.ContainsFunc(v, func(o Sighting) bool { return o.Term > s.Term })
	})
	return i, i >= 0
}

// All reports whether every sighting meets a condition.
func (v View) All(met func(Sighting) bool) bool {
	return !slices.ContainsFunc(v, func(s Sighting) bool { return !met(s) })
}

// Version returns the highest version that any replica runs.
func (v View) Version() (version uint32) {
	for _, s := range v {
		version = max(version, s.Version)
	}
	return version
}

// Migrated counts the migrations that have ended on the foremost replica, plus
// the share of the running one that is done.
func (v View) Migrated() (most float64) {
	for _, s := range v {
		if m := s.Migration; m != nil && m.From != m.To {
			// Rounding up to a whole number would say that it has ended.
			most = max(most, float64(m.From-1)+float64(m.Converted)/float64(m.Total+1))
		} else if oldest := s.OldestLayout(); oldest > 0 {
			most = max(most, float64(oldest-1))
		}
	}
	return most
}

// OldestLayout returns the lowest layout in which the replica holds a record, or 0 if it holds none.
func (s Sighting) OldestLayout() (oldest uint32) {
	for layout, count := range s.Layouts {
		if count > 0 && (oldest == 0 || layout < oldest) {
			oldest = layout
		}
	}
	return oldest
}

// String says what each replica is doing, for an error message.
func (v View) String() string {
	var parts []string
	for i, s := range v {
		if s.Role == status.Observer && s.State == status.Serving {
			continue // there may be hundreds
		}
		if s.At.IsZero() {
			parts = append(parts, fmt.Sprintf("replica %d does not answer", i+1))
		} else {
			parts = append(parts, strings.TrimSpace(fmt.Sprintf("%s is %s at index %d %s", s.Name, s.State, s.Index, s.Reason)))
		}
	}
	return strings.Join(parts, "; ")
}
