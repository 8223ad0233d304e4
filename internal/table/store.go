package table

import "example.com/rulebook/internal/crew"

// sharesPerWorker is high, since a sweep step's few partitions should not meet in one share.
const sharesPerWorker = 4

// A share is the part of a draft that falls in some partitions, and that
// only replaces records. So it changes nothing outside those partitions.
type share struct {
	replacements []*version
	change       tally
	oversized    []uint32 // hashes whose partitions are due to split
	cell         []byte
	_            [64]byte // keeps two workers out of one cache line
}

// Store makes the table what a draft shows, and resets the draft.
// It uses up to the given number of workers.
func (t *Table) Store(d *Draft, c *crew.Crew, workers int) {
	t.reclaim()
	shares := t.shareOut(d, workers)
	if len(shares) == 1 {
		t.replaceAll(&shares[0])
	} else {
		c.Each(len(shares), workers, func(_, i int) { t.replaceAll(&shares[i]) })
	}
	for i := range shares {
		t.add(&shares[i].change)
		for _, hash := range shares[i].oversized {
			t.tidy(t.writable(hash))
		}
	}
	// New and deleted records are left to this goroutine, since they may split a partition.
	for _, e := range d.entries {
		switch v := e.latest; {
		case v.stored == nil || v.present == v.stored.present:
		case v.present:
			t.Put(v.body.record())
		default:
			t.Delete(v.key())
		}
	}
	d.Reset()
}

func (t *Table) shareOut(d *Draft, workers int) []share {
	n := 1
	if workers > 1 {
		n = workers * sharesPerWorker
	}
	for len(t.shares) < n {
		t.shares = append(t.shares, share{})
	}
	shares := t.shares[:n]
	for i := range shares {
		s := &shares[i]
		s.replacements, s.oversized = s.replacements[:0], s.oversized[:0]
		s.change.reset()
	}
	for _, e := range d.entries {
		if v := e.latest; v.present && v.stored != nil && v.stored.present {
			s := &shares[uint32(t.directory.Find(e.hash))%uint32(n)]
			s.replacements = append(s.replacements, v)
		}
	}
	return shares
}

// replaceAll tidies last, so that a sweep step compacts each partition once.
func (t *Table) replaceAll(s *share) {
	for _, r := range s.replacements {
		p := t.writable(r.hash)
		pos, _ := t.find(p, r.hash, r.key(), &s.cell)
		t.overwrite(p, pos, r.body, &s.cell)
		p.sum = p.sum.Plus(r.gain)
		p.live += uint32(cellSize(len(r.body)) - cellSize(len(r.stored.body)))
		s.change.change(r.stored, r)
	}
	for _, r := range s.replacements {
		if p := t.partition(r.hash); p.oversized() {
			s.oversized = append(s.oversized, r.hash)
		} else if t.wasteful(p) {
			t.compact(p, &s.cell)
		}
	}
}
