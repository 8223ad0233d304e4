package table

// Store makes the table what a draft shows, and resets the draft.
func (t *Table) Store(d *Draft) {
	if t.reclaim(); t.sweep != nil {
		t.sweep.store()
	}
	for _, e := range d.entries {
		if v := e.latest; v.replaces() {
			t.replace(v)
		}
	}
	// Tidying afterwards compacts a partition at most once.
	for _, e := range d.entries {
		switch v := e.latest; {
		case v.stored == nil:
		case v.replaces():
			t.tidy(t.writable(e.hash))
		case v.present:
			t.Put(v.body.record())
		default:
			t.Delete(v.key())
		}
	}
	d.Reset()
}

func (v *revision) replaces() bool { return v.present && v.stored != nil && v.stored.present }

// replace is Put without the hashing, which the draft has done.
func (t *Table) replace(v *revision) {
	p := t.writable(v.hash)
	pos, _ := t.find(p, v.hash, v.key(), &t.scratch)
	t.overwrite(p, pos, v.body)
	p.sum = p.sum.Plus(v.gain)
	p.live += uint32(cellSize(len(v.body)) - cellSize(len(v.stored.body)))
	t.change(v.stored, v)
}
