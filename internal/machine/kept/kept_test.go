package kept

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/rulebook/internal/machine/table"
)

const seed = 7

func idOf(n int) (id [16]byte) {
	binary.LittleEndian.PutUint64(id[:], uint64(n))
	return id
}

// model is what a set should hold at one time.
type model struct {
	now      int64
	receipts map[[16]byte]expiring
	sum      table.Sum // as the set gave it, to compare with after an undo or a load
}

type expiring struct {
	Receipt
	end int64
}

func sideBySide(parts int, do func(part int)) {
	var wg sync.WaitGroup
	for part := range parts {
		wg.Go(func() { do(part) })
	}
	wg.Wait()
}

func keepIn(s *Set, r *Receipt, c Class, u *Undo) {
	var e Entry
	s.Prepare(&e, r, c, &s.scratch, func(n int) []byte { return make([]byte, 0, n) })
	s.Keep(&e, u)
}

func commit(s *Set) {
	for shard := range Shards {
		s.CommitShard(shard)
	}
	s.EndCommit()
}

const ids = 3000

func (m *model) check(t *rapid.T, s *Set) {
	var shared uint64
	for n := range ids {
		id := idOf(n)
		lookup := Lookup{ID: id}
		s.Look(&lookup)
		got, found := s.Find(&lookup)
		if want, ok := m.receipts[id]; found != ok || found && !reflect.DeepEqual(got, want.Receipt) {
			t.Fatalf("Find(%d) = %+v, %v; want %+v, %v", n, got, found, want, ok)
		}
		if shared += s.Share(id); !found && s.Share(id) != 0 { // each of these ids has an owner of its own
			t.Fatalf("the owner of %d has no receipt, and a share of %d", n, s.Share(id))
		}
	}
	if shared != s.Bytes(Long) {
		t.Fatalf("the shares add up to %d of %d bytes", shared, s.Bytes(Long))
	}
	if s.Len() != uint64(len(m.receipts)) || s.Sum() != m.sum {
		t.Fatalf("the set has %d receipts and sum %x; want %d and %x", s.Len(), s.Sum(), len(m.receipts), m.sum)
	}
	if len(m.receipts) == 0 && (s.Sum() != table.Sum{} || s.Bytes(Short)+s.Bytes(Long) != 0) {
		t.Fatal("an empty set has a sum or a size")
	}
}

// trial changes a set and its model alike, in batches as the machine does.
type trial struct {
	set       *Set
	model     model
	unsettled []batch
	views     []viewed
}

type batch struct {
	before model
	undo   Undo
}

type viewed struct {
	view *View
	want model
}

func (tr *trial) apply(t *rapid.T) {
	b, m := batch{before: tr.model}, &tr.model
	waits := []time.Duration{0, 300 * time.Millisecond, time.Second, 70 * time.Second, 24 * time.Hour}
	m.now += int64(rapid.SampledFrom(waits).Draw(t, "wait"))
	tr.set.SetTime(m.now)
	m.receipts = maps.Clone(m.receipts)
	maps.DeleteFunc(m.receipts, func(_ [16]byte, e expiring) bool { return e.end <= m.now })

	from, count := rapid.IntRange(0, ids-1).Draw(t, "from"), rapid.SampledFrom([]int{0, 1, 20, 900}).Draw(t, "count")
	life, class := int64(rapid.SampledFrom(waits).Draw(t, "life")), Class(rapid.IntRange(0, 1).Draw(t, "class"))
	reply := bytes.Repeat([]byte{byte(from)}, rapid.SampledFrom([]int{1, 10, 200, 5000}).Draw(t, "reply"))
	for n := from; n < min(from+count, ids); n++ {
		if _, ok := m.receipts[idOf(n)]; ok {
			continue
		}
		deadline := m.now + life + int64(n%3)*1e9
		r := Receipt{idOf(n), uint64(n) << (n % 2 * 32), uint8(n % 3), uint64(m.now), uint32(from), m.now, Until(deadline, class), []byte("why")[:n%4], reply}
		keepIn(tr.set, &r, class, &b.undo)
		m.receipts[r.ID] = expiring{r, deadline - deadline%grain[class] + grain[class]}
	}
	m.sum, tr.unsettled = tr.set.Sum(), append(tr.unsettled, b)
	if rapid.Bool().Draw(t, "commit") {
		commit(tr.set)
	}
}

func (tr *trial) rewind(*rapid.T) {
	if last := len(tr.unsettled) - 1; last >= 0 {
		commit(tr.set)
		tr.set.Revert(&tr.unsettled[last].undo)
		tr.model, tr.unsettled = tr.unsettled[last].before, tr.unsettled[:last]
		tr.set.SetTime(tr.model.now)
	}
}

func (tr *trial) settle(t *rapid.T) {
	tr.unsettled = tr.unsettled[rapid.IntRange(0, len(tr.unsettled)).Draw(t, "batches"):]
	settled := tr.model.now
	if len(tr.unsettled) > 0 {
		settled = tr.unsettled[0].before.now
	}
	tr.set.Clear(settled, rapid.SampledFrom([]int{5, 500, 5000}).Draw(t, "clear"))
}

func (tr *trial) view(t *rapid.T) {
	if i := rapid.IntRange(0, len(tr.views)).Draw(t, "view"); i == len(tr.views) {
		tr.views = append(tr.views, viewed{tr.set.View(), tr.model})
	} else {
		tr.views[i].check(t)
		tr.views = slices.Delete(tr.views, i, i+1)
	}
}

func (v viewed) check(t *rapid.T) {
	var out bytes.Buffer
	w := bufio.NewWriter(&out)
	loaded := New(seed, v.want.now)
	defer loaded.Close()
	if err := errors.Join(v.view.Write(w), w.Flush(), loaded.Load(bufio.NewReader(&out), sideBySide)); err != nil {
		t.Fatal(err)
	}
	v.want.check(t, loaded)
}

func TestAgainstAModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tr := &trial{set: New(seed, 0), model: model{receipts: map[[16]byte]expiring{}}}
		t.Repeat(map[string]func(*rapid.T){
			"apply": tr.apply, "apply more": tr.apply, "rewind": tr.rewind, "settle": tr.settle, "view": tr.view,
			"": func(t *rapid.T) { tr.model.check(t, tr.set) },
		})
		tr.set.Close() // views outlive their set
		for _, v := range tr.views {
			v.check(t)
		}
	})
}

// Under a steady load, memory follows the receipts that are alive, not all that ever were.
func TestMemoryIsReused(t *testing.T) {
	const perSecond, life = 5000, 20
	s := New(seed, 0)
	defer s.Close()
	var u Undo
	for n := range 5 * life * perSecond {
		now := int64(n) * 1e9 / perSecond
		s.SetTime(now)
		keepIn(s, &Receipt{ID: idOf(n), Index: 1<<30 + uint64(n), Version: 3, Time: now, Until: Until(now+life*1e9, Short), Reply: make([]byte, 10)}, Short, &u)
		u.Reset()
		s.Clear(now, 2)
		commit(s)
	}
	if each := s.Memory() / s.Len(); each > 80 {
		t.Errorf("each receipt takes %d bytes", each)
	}
}

func TestWriteFindsDamage(t *testing.T) {
	for _, offset := range []int{0, 5, 28} {
		s := New(seed, 0)
		keepIn(s, &Receipt{Until: 1e9, Reply: make([]byte, 10)}, Short, new(Undo))
		s.pool.Peek(s.buckets[0].chain.Start())[offset] ^= 0x40
		if err := s.View().Write(bufio.NewWriter(io.Discard)); !errors.Is(err, ErrDamaged) {
			t.Errorf("with byte %d damaged, Write = %v", offset, err)
		}
		s.Close()
	}
}

// BenchmarkKeyedCalls keeps 60,000 receipts for each second of logged time, each for five minutes, through half an hour.
// It reports the memory after ten minutes and at the end. Use -benchtime=1x.
func BenchmarkKeyedCalls(b *testing.B) {
	const perSecond, perBatch, life = 60_000, 120, 300e9
	for _, replyBytes := range []int{12, 100} {
		b.Run(fmt.Sprint("reply=", replyBytes), func(b *testing.B) {
			for b.Loop() {
				s, u, reply := New(seed, 0), new(Undo), make([]byte, replyBytes)
				for n := 0; n < 1800*perSecond; n += perBatch {
					now := int64(n) * 1e9 / perSecond
					s.SetTime(now)
					for i := range perBatch {
						keepIn(s, &Receipt{ID: idOf(n + i), Index: 1<<30 + uint64(n+i), Version: 3, Time: now, Until: Until(now+life, Short), Reply: reply}, Short, u)
					}
					u.Reset()
					s.Clear(now, 2*perBatch)
					if commit(s); n == 600*perSecond {
						b.ReportMetric(float64(s.Memory()>>20), "MiB-at-10-min")
					}
				}
				b.ReportMetric(float64(s.Memory()>>20), "MiB-at-30-min")
				b.ReportMetric(float64(s.Bytes(Short)>>20), "MiB-of-quota")
				b.ReportMetric(float64(s.Memory()/s.Len()), "bytes/receipt")
				s.Close()
			}
		})
	}
}
