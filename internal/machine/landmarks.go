package machine

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"example.com/rulebook/internal/machine/codec"
)

// mostLandmarks is how many changes of history back an archive can be checked without the log.
const mostLandmarks = 32

// A Landmark is the running hash at the index where the log passed into another era.
// It ties the results in an earlier history's archive to this state, long after the log between them is gone.
//
// Landmarks are in snapshots from level 5 on, but in no digest, since the commands do not show them.
type Landmark struct {
	Era, Index uint64
	Chain      [16]byte
}

// Landmarks returns the latest, oldest first. The list never changes.
func (m *Machine) Landmarks() []Landmark { return m.landmarks }

// NoteLandmark takes each batch's era, with the index and the hash before it.
func (m *Machine) NoteLandmark(l Landmark) {
	if n := len(m.landmarks); n == 0 && l.Era != 0 || n > 0 && l.Era != m.landmarks[n-1].Era {
		m.landmarks = append(slices.Clip(m.landmarks[max(n+1-mostLandmarks, 0):]), l)
	}
}

// NoteRestore marks where a new cluster goes on from this state. In place of an era it has a hash of that cluster's id, above any era.
func (m *Machine) NoteRestore(cluster string) {
	m.NoteLandmark(Landmark{Era: restoreEra(cluster), Index: m.index, Chain: m.Chain()})
}

// NotesRestore reports whether it has the mark of the restore that made a cluster. Release 1.4.0 and those before it leave none.
func (m *Machine) NotesRestore(cluster string) bool {
	return slices.ContainsFunc(m.landmarks, func(l Landmark) bool { return l.Era == restoreEra(cluster) })
}

func restoreEra(cluster string) uint64 {
	id := sha256.Sum256([]byte(cluster))
	return 1<<63 | binary.LittleEndian.Uint64(id[:])
}

func (m *Machine) rewindLandmarks(index uint64) {
	for n := len(m.landmarks); n > 0 && m.landmarks[n-1].Index > index; n-- {
		m.landmarks = m.landmarks[:n-1]
	}
}

func encodeLandmarks(e *codec.Encoder, list []Landmark) {
	e.Count(len(list))
	for _, l := range list {
		e.Uint64(l.Era)
		e.Uint64(l.Index)
		e.ID(l.Chain)
	}
}

func decodeLandmarks(d *codec.Decoder) (list []Landmark) {
	for n := d.Count(); n > 0 && !d.Bad; n-- {
		list = append(list, Landmark{d.Uint64(), d.Uint64(), d.ID()})
	}
	return list
}
