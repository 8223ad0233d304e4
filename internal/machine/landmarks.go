package machine

import "slices"

// mostLandmarks is how many changes of history back an archive can be checked without the log.
const mostLandmarks = 32

// A Landmark is the running hash at the index where the log passed into another era.
// It ties the results in an earlier history's archive to this state, long after the log between them is gone.
//
// Landmarks are in snapshots from level 5 on, but in no digest, since only a replica notes them.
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

func (m *Machine) rewindLandmarks(index uint64) {
	for n := len(m.landmarks); n > 0 && m.landmarks[n-1].Index > index; n-- {
		m.landmarks = m.landmarks[:n-1]
	}
}

func (e *encoder) landmarks(list []Landmark) {
	e.count(len(list))
	for _, l := range list {
		e.uint64(l.Era)
		e.uint64(l.Index)
		e.id(l.Chain)
	}
}

func (d *decoder) landmarks() (list []Landmark) {
	for n := d.count(); n > 0 && !d.bad; n-- {
		list = append(list, Landmark{d.uint64(), d.uint64(), d.id()})
	}
	return list
}
