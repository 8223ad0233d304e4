package table

import "bytes"

// An Overlay is some writes laid over the table, which they do not change. Its zero value is empty.
type Overlay struct {
	Under *Overlay // if set, a Recorder reads through that next

	writes []write // the latest to each key
	index  []int32 // of writes, from 1, by linear probing; unused while the writes are few
}

type write struct {
	hash   uint32
	change int32 // in the table's own overlay: the key's latest change in its shard, from 1
	access *Access
}

// fewWrites are quicker to search than to index.
const fewWrites = 8

// Reset empties the overlay. It shortens an index that was mostly empty, or one large block would slow down all later ones.
func (o *Overlay) Reset() {
	if len(o.writes) > fewWrites {
		if clear(o.index); len(o.index) > 16*len(o.writes) {
			o.index = o.index[:len(o.index)/2]
		}
	}
	clear(o.writes) // or they would keep a large block's memory alive
	o.writes = o.writes[:0]
}

// Add lays a call's writes over those before.
func (o *Overlay) Add(accesses []Access) {
	for i := range accesses {
		if a := &accesses[i]; a.wrote {
			o.add(a)
		}
	}
}

// Validate reports whether a call would read through this overlay just what it did read.
func (o *Overlay) Validate(accesses []Access) bool {
	for i := range accesses {
		a := &accesses[i]
		if w := o.find(a); w == nil && a.saw != nil || w != nil && w.access != a.saw {
			return false
		}
	}
	return true
}

// find returns the latest write to an access's key, or nil.
func (o *Overlay) find(a *Access) *write {
	if len(o.writes) <= fewWrites {
		for i := range o.writes {
			if w := &o.writes[i]; w.meets(a) {
				return w
			}
		}
		return nil
	}
	for pos := o.home(a.hash); o.index[pos] != 0; pos = o.next(pos) {
		if w := &o.writes[o.index[pos]-1]; w.meets(a) {
			return w
		}
	}
	return nil
}

// meets compares keys only as a last resort, since they may lie in another core's cache.
func (w *write) meets(a *Access) bool {
	return w.hash == a.hash && (w.access == a.saw || bytes.Equal(w.access.Key(), a.Key()))
}

// add returns the key's write, which is valid until the next is added.
func (o *Overlay) add(a *Access) *write {
	if w := o.find(a); w != nil {
		w.access = a
		return w
	}
	o.writes = append(o.writes, write{hash: a.hash, access: a})
	o.indexLast()
	return &o.writes[len(o.writes)-1]
}

func (o *Overlay) indexLast() {
	n, indexed := len(o.writes), len(o.writes)-1
	switch {
	case n <= fewWrites:
		return
	case 2*n > len(o.index):
		o.index, indexed = append(o.index[:0], make([]int32, max(2*len(o.index), 8*fewWrites))...), 0
	case n == fewWrites+1:
		indexed = 0
	}
	for i := indexed; i < n; i++ {
		pos := o.home(o.writes[i].hash)
		for o.index[pos] != 0 {
			pos = o.next(pos)
		}
		o.index[pos] = int32(i + 1)
	}
}

// home returns where the search for a hash starts. The index is a power of two long.
func (o *Overlay) home(hash uint32) int { return int(hash) & (len(o.index) - 1) }

func (o *Overlay) next(pos int) int { return (pos + 1) & (len(o.index) - 1) }
