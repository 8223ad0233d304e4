package table

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"example.com/rulebook/internal/machine/pages"
)

// Prototype: see noturn.go in package machine.

// Hash returns that of its key.
func (a *Access) Hash() uint32 { return a.hash }

// Sharded reports whether no partition spans two shards.
func (t *Table) Sharded() bool { return t.shallow == 0 }

// Growth bounds the bytes that some writes add, and says whether they add or remove a key.
func Growth(accesses []Access) (growth int64, arrives bool) {
	for i := range accesses {
		growth, arrives = growth+int64(max(accesses[i].growth, 0)), arrives || accesses[i].arrivals() != 0
	}
	return growth, arrives
}

// HintBefore draws in the records that were replaced.
func HintBefore(accesses []Access) {
	for i := range accesses {
		if a := &accesses[i]; a.wrote {
			pages.Hint(unsafe.Pointer(&a.before[0]), uintptr(len(a.before)))
		}
	}
}

// A Delta is one worker's change to the totals.
type Delta struct{ tally }

// Accept counts a call's writes, and appends what they replace to a part of an undo log.
func (d *Delta) Accept(accesses []Access, log []byte) (_ []byte, gain Sum, shards uint32) {
	for i := range accesses {
		if a := &accesses[i]; a.wrote {
			d.follow(a)
			log = binary.LittleEndian.AppendUint32(append(log, a.before...), uint32(len(a.before)))
			gain, shards = gain.Plus(a.gain), shards|1<<(a.hash>>(32-shardBits))
		}
	}
	return log, gain, shards
}

// Merge adds a delta to the totals, and empties it.
func (t *Table) Merge(d *Delta) { t.add(&d.tally); d.tally = tally{layouts: d.layouts[:0]} }

// Parts makes an empty log consist of n parts, for as many goroutines to overwrite.
func (u *Undo) Parts(n int) [][]byte { u.parts = slices.Grow(u.parts[:0], n)[:n]; return u.parts }

// BeginShards is BeginCommit for writes that each shard will Stage.
func (t *Table) BeginShards() { t.reclaim(); t.parts = shards }

// Stage takes a shard's part of a call's writes. Calls come in order.
func (t *Table) Stage(shard int, accesses []Access) {
	for i := range accesses {
		if a := &accesses[i]; a.wrote && int(a.hash>>(32-shardBits)) == shard {
			t.writers[shard].staged.add(a)
		}
	}
}

// CommitStaged stores the last write to each key.
func (t *Table) CommitStaged(shard int) {
	w := &t.writers[shard]
	w.writes = append(w.writes, w.staged.writes...)
	w.staged.Reset()
	t.CommitPart(shard)
}

// Claim takes back the first rewrites, with about so many records, and returns their number.
func (s *Sweep) Claim(records int) (n int) {
	for records += records / 2; n < len(s.rewrites) && records > 0; n++ {
		s.takeBack(s.rewrites[n])
		records -= s.table.partition(s.rewrites[n].span.First).Len()
	}
	return n
}

// Refresh lists and converts what has changed in a claimed rewrite. The table must stand still.
func (s *Sweep) Refresh(i int, convert Converter, fuel int64) {
	r := s.rewrites[i]
	if p := s.table.partition(r.span.First); !r.listed || r.slots != p.Slots {
		r.slots = p.Slots
		r.list()
	}
	for j := 0; j < len(r.items) && fuel > 0 && r.judge(r.items, j, convert) == nil; j++ {
		fuel -= r.items[j].Fuel
	}
}

// A gathering is the end of a recall, put off so that many goroutines can share those of a step.
type gathering struct {
	p   *partition
	old *oldChain
}

func (t *Table) gatherOthers(w *writer, p *partition) {
	var others pages.Slots
	for pos, slot := range &p.Slots {
		if slot != 0 && t.pool.Label(cellOf(slot)) != p.chain.Label {
			others[pos] = slot
		}
	}
	t.gather(w, p, &others)
}

func (s *Sweep) adoptAll(u *Undo) {
	t := s.table
	t.putOff, t.gatherings = true, t.gatherings[:0]
	for _, st := range s.stretches {
		if s.adopt(st, u); st.through {
			t.recall(st.rewrite.span.First)
		}
	}
	t.putOff = false
	s.Spread(len(t.gatherings), func(i int) { t.gatherOthers(new(writer), t.gatherings[i].p) })
	for _, g := range t.gatherings {
		g.old.release()
		t.tidy(&t.writer, g.p)
	}
}
