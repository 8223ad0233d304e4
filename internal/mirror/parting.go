package mirror

import (
	"encoding/json"
	"math"
	"slices"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/release"
)

// A new archive may begin long after its history parted from the mirror's. Its first state still tells where that was,
// since a state has a landmark for each override and restore that led to it. The position keeps those of the mirror's own.

type landmark struct {
	Era   uint64 `json:"era"`
	Index uint64 `json:"index"` // the last one before that era
}

// landmarksOf returns JSON. It leaves out era 0, in which every restored cluster begins again.
func landmarksOf(m *machine.Machine) string {
	list := []landmark{}
	for _, l := range m.Landmarks() {
		if l.Era != 0 {
			list = append(list, landmark{l.Era, l.Index})
		}
	}
	text, _ := json.Marshal(list) // It has only numbers.
	return string(text)
}

// A vintage is what a state says of the releases that may have handled it.
type vintage struct {
	level  int
	raised int64 // the logged time of the raise to level 6, or 0 if there has been none
}

func vintageOf(m *machine.Machine) vintage {
	v := vintage{level: m.Catalog().Level}
	if raise := m.Catalog().SignedFrom(); raise != nil {
		v.raised = raise.Time
	}
	return v
}

// hasAllLandmarksTo reports whether every override and restore between two states of one ledger is sure to have left its landmark.
// An override leaves one from level 5. A restore by release 1.4.0 left none, and its backups can still be restored.
// That release cannot read level 6, so two states that come from one raise have no such restore between them.
func (v vintage) hasAllLandmarksTo(other vintage, sameCluster bool) bool {
	if sameCluster {
		return release.Outlets.At(min(v.level, other.level))
	}
	return release.SignedArchives.At(min(v.level, other.level)) && v.raised == other.raised
}

const neverParted = math.MaxInt64

// restoredEra is the least that a landmark has in place of an era, if it marks a restore.
const restoredEra = 1 << 63

// parting returns the index at which either of two histories left the last era that they share, and whether theirs left it by an override.
func parting(ours, theirs string) (index uint64, overridden bool, err error) {
	var lists [2][]landmark
	for i, text := range [...]string{ours, theirs} {
		if err := json.Unmarshal([]byte(text), &lists[i]); err != nil {
			return 0, false, err
		}
	}
	for i, l := range slices.Backward(lists[0]) {
		if shared := slices.IndexFunc(lists[1], func(other landmark) bool { return other.Era == l.Era }); shared >= 0 {
			lists[0], lists[1] = lists[0][i+1:], lists[1][shared+1:]
			break
		}
	}
	index = neverParted
	for _, rest := range lists {
		if len(rest) > 0 {
			index = min(index, rest[0].Index)
		}
	}
	return index, len(lists[1]) > 0 && lists[1][0].Era < restoredEra, nil
}
