package table

import (
	"bytes"
	"fmt"
	"strconv"
	"testing"

	"pgregory.net/rapid"
)

// A program reads some keys, and writes to the last what it saw, or deletes it.
type program struct {
	keys    []string
	deletes bool
}

func (p program) run(r *Recorder, o *Overlay) []Access {
	r.Begin(o)
	seen, last := []byte{1}, 0
	for _, key := range p.keys {
		record, _, number := r.Get([]byte(key))
		seen, last = append(seen, record.Value[:min(len(record.Value), 100)]...), number
	}
	if p.deletes {
		r.Delete(last)
	} else {
		r.Put(last, seen, uint32(len(p.keys)))
	}
	return r.End()
}

func (p program) runOn(m model) {
	seen := []byte{1}
	for _, key := range p.keys {
		seen = append(seen, m[key].Value[:min(len(m[key].Value), 100)]...)
	}
	if last := p.keys[len(p.keys)-1]; p.deletes {
		delete(m, last)
	} else {
		m[last] = Record{[]byte(last), seen, uint32(len(p.keys))}
	}
}

// Programs run on any of several overlays, and are then validated in order, or run again.
func TestValidatingIsRunningInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, want, keys := New(seed, 0), model{}, twins()[:6:6]
		defer table.Close()
		for i := range rapid.SampledFrom([]int{1, 40}).Draw(t, "keys") {
			keys = append(keys, strconv.Itoa(i))
		}
		for _, key := range keys[1:] {
			want[key] = Record{[]byte(key), []byte(key), 1}
			table.Put(want[key])
		}
		r := table.NewRecorder()
		var overlays [2]Overlay
		for range 3 {
			for i := range rapid.IntRange(1, 60).Draw(t, "programs") {
				p := program{rapid.SliceOfNDistinct(rapid.SampledFrom(keys), 1, 3, rapid.ID).Draw(t, "keys"), rapid.IntRange(0, 4).Draw(t, "deletes") == 0}
				o := &overlays[rapid.IntRange(0, 1).Draw(t, "overlay")]
				accesses := p.run(r, o)
				if o.Add(accesses); !table.Pending().Validate(accesses) {
					if accesses = p.run(r, table.Pending()); i == 0 {
						t.Fatal("the first program did not validate")
					}
				}
				table.Accept(accesses, new(Undo))
				p.runOn(want)
			}
			commit(table)
			want.check(t, table)
			overlays[0].Reset()
			overlays[1].Reset()
			r.Reset()
		}
	})
}

// An undo log's copies of old records outlast their blocks, and a long log has few of each. The recorder lets go of nearly all its memory.
func TestOldRecordsLastUntilSettled(t *testing.T) {
	const blocks, calls = 50, 500
	table := New(seed, 0)
	defer table.Close()
	fill(table, calls, 300, 1)
	r, before := table.NewRecorder(), table.Sum()
	var u Undo
	for block := range uint64(blocks) {
		for i := range calls {
			r.Begin(table.Pending())
			_, _, number := r.Get(fmt.Appendf(nil, "%012d", i))
			r.Put(number, bytes.Repeat([]byte{byte(block)}, 300), 1)
			table.Accept(r.End(), &u)
		}
		commit(table)
		r.Reset()
	}
	if most := shortLog + 2*int(table.Bytes()); u.Bytes() > most {
		t.Errorf("the log holds %d bytes, and may hold %d", u.Bytes(), most)
	}
	if table.Revert(&u); table.Sum() != before {
		t.Error("reverting did not bring back the first records")
	}
	if len(r.held.full) > 0 || len(r.held.spare) > spareChunks {
		t.Errorf("the recorder holds %d full chunks and %d spare ones", len(r.held.full), len(r.held.spare))
	}
}
