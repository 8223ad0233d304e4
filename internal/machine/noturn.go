package machine

// Prototype: a block of ordinary calls without a turn for each. Nothing changes until the block is known to
// be ordinary, so any doubt sends all of it to applyBlock.

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
	"unsafe"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/kept"
	"example.com/rulebook/internal/machine/pages"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/schema"
)

// A run is consecutive calls that one worker parses, and later answers.
const (
	RunCalls = 32
	MostRuns = longestBlock / RunCalls
)

// Runs hears a block's receipts in place of Emit. Hear and End are called by many workers, each run by one, in order.
type Runs interface {
	Hear(run, i int, r *Receipt, w *Written)
	End(run int, commands [][]byte, replaced []byte)
	Join(runs int) // on the machine's goroutine
}

// A phase is some parts. Each worker begins with a range of its own, so that it meets its own cache lines again.
type phase struct {
	do    func(w *worker, part int)
	parts int
	_     [64]byte
	done  atomic.Int32
	_     [64]byte
	next  [32]struct {
		atomic.Int32
		_ [60]byte
	}
}

func (p *phase) work(workers []*worker, me int) {
	n := len(workers)
	for k := range n {
		v, did := (me+k)%n, int32(0)
		from, size := v*p.parts/n, int32((v+1)*p.parts/n-v*p.parts/n)
		for p.next[v].Load() < size {
			if i := p.next[v].Add(1) - 1; i < size {
				p.do(workers[me], from+int(i))
				did++
			}
		}
		if did > 0 && int(p.done.Add(did)) == p.parts {
			return
		}
		if k == 0 {
			pages.Hint(unsafe.Pointer(&p.next), uintptr(64*n))
		}
	}
}

type footprint struct {
	keys [2]uint32 // hashes, made odd; 0 is none, and a second of 2 means more than two
	id   uint32
}

type run struct {
	summary []byte
	_       [104]byte
}

// solo is a worker's own part of a block.
type solo struct {
	odd           bool
	needs, growth int64
	tainted       []int32
	delta         table.Delta
	lane          kept.Lane
	scratch       []byte
	positions     []int32
	receipt       Receipt
	write         Written
}

type fast struct {
	_       [64]byte
	phase   atomic.Pointer[phase]
	idle    atomic.Pointer[func(int, func() bool) bool]
	lent    atomic.Int32
	leave   atomic.Bool
	_       [64]byte
	on      bool
	guesses [longestBlock][2]uint32
	prints  [longestBlock]footprint
	shards  [longestBlock]uint32 // a bit for each that the call writes to
	writes  [longestBlock][]table.Access
	idShard [longestBlock]uint8
	slots   [longestBlock]pages.Slot
	tainted [longestBlock]bool // by group
	users   [32]struct {
		keys, ids []user
		_         [80]byte
	}
	runs    [MostRuns]run
	overlay table.Overlay
}

// Plant plants a fault: 1 ignores conflicts of keys, and 2 those of ids.
var Plant int

// Rest lets the workers sleep. Until then they spin.
func (m *Machine) Rest() {
	if f := m.fast; f.on {
		f.leave.Store(true)
		m.crew.Stop()
		f.on = false
	}
}

// SetFast turns the path on or off, between batches.
func (m *Machine) SetFast(on bool) { m.Rest(); m.isFast = on }

// SetSpin has only the commit of the usual path use spinning workers.
func (m *Machine) SetSpin(on bool) { m.Rest(); m.spin = on }

func (m *Machine) startPhase(parts int, do func(*worker, int)) *phase {
	f, workers, p := m.fast, m.workers, &phase{do: do, parts: parts}
	if f.phase.Store(p); !f.on {
		f.on = true
		f.leave.Store(false)
		m.crew.Start(len(workers), func(me int) bool {
			var last *phase
			var lent int32
			called := func() bool { return f.phase.Load() != last || f.leave.Load() }
			for !f.leave.Load() {
				if p := f.phase.Load(); p != last {
					last = p
					p.work(workers, me)
				} else if idle, n := f.idle.Load(), f.lent.Load(); idle != nil && n != lent && !(*idle)(me, called) {
					lent = n
				}
			}
			return false
		})
	}
	return p
}

func (m *Machine) finishPhase(p *phase) {
	for p.work(m.workers, 0); int(p.done.Load()) != p.parts; {
	}
}

func (m *Machine) runPhase(parts int, do func(*worker, int)) { m.finishPhase(m.startPhase(parts, do)) }

// applyFast applies a block from one batch, or reports false and has changed nothing.
func (m *Machine) applyFast(q *queue) bool {
	batch, u, f, b, c := &q.batches[0], m.upgrades, m.fast, m.block, &m.Clocks
	commands := batch.Commands[q.next:]
	n, time, offset := min(len(commands), longestBlock), max(m.time, batch.Time), q.next
	if n < 2*RunCalls || batch.Runs == nil || u.level < release.Mended || len(u.revoked.byName) > 0 || m.Catalog().Schedule.Pending() || m.faults.due() ||
		u.active().Probation.Verdict == protocol.ProbationRunning || !m.table.Sharded() || u.migration != nil && u.migration.Stuck > 0 || len(commands) > n || q.next > 0 {
		return false
	}
	c.lap(nil)
	b.orders, b.number, b.first = slices.Grow(b.orders[:0], n)[:n], b.number+1, m.index+1
	if len(b.results) < n {
		b.results = make([]result, cap(b.orders))
	}
	runs, p := (n+RunCalls-1)/RunCalls, &b.plan
	odd := func() bool { return slices.ContainsFunc(m.workers, func(w *worker) bool { return w.odd }) }
	for _, w := range m.workers {
		w.odd, w.needs, w.growth, w.tainted = false, 0, 0, w.tainted[:0]
	}
	m.runPhase(runs, func(w *worker, run int) {
		from, to := run*RunCalls, min(n, (run+1)*RunCalls)
		pages.HintWrite(unsafe.Pointer(&b.orders[from]), uintptr(to-from)*unsafe.Sizeof(order{}))
		for _, c := range commands[from:to] {
			pages.Hint(unsafe.Pointer(unsafe.SliceData(c)), 64)
		}
		var other Command
		for i := from; i < to; i++ {
			o := &b.orders[i]
			if o.parse(commands[i], &other) != nil || o.Kind != Call || len(o.stamps) > 0 || o.ID != (ID{}) &&
				(o.Sequence > 0 || o.Life > 0 || o.Grace || o.Deadline < time || o.Deadline-time > u.limits.ShortLife || schema.MayBeRespelt(o.args)) {
				w.odd = true
				return
			}
			o.time, o.keyHash = time, 0
			if key := firstKey(o.args); key != nil {
				o.keyHash = w.table.KeyHash(key)
			}
			f.guesses[i] = [2]uint32{o.keyHash}
			if fields := p.keyFields[string(o.method)]; fields != 0 {
				laterStrings(o.args, func(field uint64, key []byte) {
					if fields&field != 0 {
						f.guesses[i][1] = w.table.KeyHash(key)
					}
				})
			}
		}
	})
	if c.lap(&c.Parse); odd() {
		return false
	}
	p.groups, p.users = p.groups[:0], zeros(p.users, 4<<bits.Len(uint(n-1)))
	pages.Hint(unsafe.Pointer(&f.guesses), uintptr(8*n))
	for i, g := range f.guesses[:n] {
		p.groups = append(p.groups, int32(i))
		p.use(g[0], int32(i))
		if !m.Unguessed {
			p.use(g[1], int32(i))
		}
	}
	for i, earlier := range p.groups {
		p.groups[i] = p.groups[earlier]
	}
	p.share(shareEffort)
	m.receipts.SetTime(time)
	c.lap(&c.Plan)

	executing := m.startPhase(len(p.shares)-1, func(w *worker, share int) { w.executeFast(b, f, p.queue[p.shares[share]:p.shares[share+1]]) })
	m.finishPhase(executing)
	c.lap(&c.Execute)

	parts := uint64(len(m.workers))
	m.runPhase(int(parts), func(w *worker, part int) { w.detect(b, f, uint64(part), parts) })
	c.lap(&c.Detect)
	ok := !odd() && m.repair(parts) && !odd()
	var needs, growth int64
	for _, w := range m.workers {
		needs, growth = max(needs, w.needs), growth+w.growth
	}
	c.lap(&c.Turn)
	if !ok || needs+growth > m.room() || u.migration != nil && int64(m.unconverted()) <= int64(n)*u.limits.Touches && m.unconverted() <= m.touched() ||
		int64(m.receipts.Bytes(kept.Short))+int64(n)*1024 >= u.limits.ReceiptBytes {
		m.receipts.SetTime(m.time)
		for _, w := range m.workers {
			w.recorder.Reset()
		}
		return false
	}

	m.begin(batch.Time)
	undo := m.undo.records.Parts(runs)
	m.runPhase(runs, func(w *worker, run int) { w.answer(b, f, run, offset, commands, &undo[run], batch.Runs) })
	c.lap(&c.Answer)
	records, receipts := m.table.Sum(), m.receipts.Sum()
	for _, w := range m.workers {
		m.table.Merge(&w.delta)
		m.receipts.Merge(&w.lane, &m.undo.receipts)
	}
	m.table.BeginShards()
	c.lap(&c.CommitAlone)
	committing := m.startPhase(2*kept.Shards, func(w *worker, part int) { w.commitShard(f, n, part) })
	m.fold(runs, records, receipts)
	batch.Runs.Join(runs)
	c.lap(&c.Fold)
	m.finishPhase(committing)
	c.lap(&c.Commit)
	m.receipts.EndCommit()
	m.table.EndCommit()
	for _, w := range m.workers {
		w.recorder.Reset()
	}
	c.lap(&c.CommitAlone)
	m.receipts.Clear(m.clearing.time, m.clearing.receipts)
	m.clearing.receipts = 0
	c.lap(&c.Clear)
	c.Fast += n
	q.next += n
	q.finish()
	if q.room -= m.undo.records.Bytes(); q.room < 0 {
		q.batches = nil
	}
	return true
}

func (m *Machine) touched() (n uint64) {
	for i, p := range m.fast.prints[:len(m.block.orders)] {
		if n += 2; p.keys[1] == 2 || m.fast.tainted[m.block.plan.groups[i]] {
			n += uint64(len(m.block.results[i].accesses))
		}
	}
	return n
}

func (w *worker) executeFast(b *block, f *fast, share []int32) {
	for positions := range slices.Chunk(share, table.PrefetchRun) {
		for _, i := range positions {
			pages.Hint(unsafe.Pointer(&b.orders[i]), unsafe.Sizeof(order{}))
			pages.HintWrite(unsafe.Pointer(&b.results[i]), unsafe.Sizeof(result{}))
		}
		for _, i := range positions {
			pages.Hint(unsafe.Pointer(unsafe.SliceData(b.orders[i].request)), 48)
		}
		w.lookAhead(b, positions)
		var prints [table.PrefetchRun]footprint
		for k, i := range positions {
			if b.plan.groups[i] == i {
				w.group.Reset()
			}
			o, r := &b.orders[i], &b.results[i]
			if r.resend = nil; r.lookup.Indexed {
				if first, found := w.receipts.FindIndexed(&r.lookup, &w.scratch); found {
					w.odd = w.odd || !first.Matches(r.fingerprint) || first.Outcome&graced != 0
					r.execution, r.resend = execution{}, &Receipt{Index: first.Index, Version: first.Version, Time: first.Time, KeptUntil: first.Until,
						Outcome: Outcome(first.Outcome), Reason: string(first.Reason), Reply: w.recorder.Hold(first.Reply)}
					continue
				}
			}
			w.executeOn(o, r, &w.group)
			w.group.Add(r.accesses)
			if o.ID != (ID{}) {
				prints[k].id = r.lookup.Hash() | 1
			}
			for j := range min(len(r.accesses), 2) {
				prints[k].keys[j] = r.accesses[j].Hash() | 1
			}
			if len(r.accesses) > 2 {
				prints[k].keys[1] = 2
			}
		}
		for k, i := range positions {
			f.prints[i] = prints[k]
		}
	}
}

func (w *worker) executeOn(o *order, r *result, overlay *table.Overlay) {
	if w.recorder.Bytes() >= mostHeld || w.execute(o, overlay, math.MaxInt64, &r.execution) != nil {
		w.odd, r.execution = true, execution{}
		return
	}
	growth, arrives := table.Growth(r.accesses)
	r.reply, w.needs, w.growth = w.recorder.Hold(r.reply), max(w.needs, r.needs), w.growth+growth
	w.odd = w.odd || arrives || r.outcome == Refused || len(r.failures) > 0 || len(r.reply)+len(r.reason) > 900
}

func slotFor(users []user, hash uint32) *user {
	mask := uint32(len(users) - 1)
	slot := hash >> 1 & mask
	for users[slot].keyHash != hash && users[slot].keyHash != 0 {
		slot = (slot + 1) & mask
	}
	return &users[slot]
}

// detect taints, within a range of hashes, the groups that share a key and those in which an id comes twice.
func (w *worker) detect(b *block, f *fast, part, parts uint64) {
	n, u := len(b.orders), &f.users[part]
	size := 4 << bits.Len(uint(n/int(parts)))
	u.keys, u.ids = zeros(u.keys, size), zeros(u.ids, size)
	room, groups := size-1, b.plan.groups
	use := func(users []user, hash uint32, i int, fault int) {
		switch s := slotFor(users, hash); {
		case s.keyHash == 0 && room == 0:
			w.odd = true
		case s.keyHash == 0:
			*s, room = user{hash, groups[i]}, room-1
		case Plant != fault && (fault == 2 || s.position != groups[i]):
			w.tainted = append(w.tainted, s.position, groups[i])
		}
	}
	pages.Hint(unsafe.Pointer(&f.prints), uintptr(8*n))
	pages.Hint(unsafe.Pointer(&groups[0]), uintptr(4*n))
	for i := range n {
		p := &f.prints[i]
		if uint64(p.id)*parts>>32 == part && p.id != 0 {
			use(u.ids, p.id, i, 2)
		}
		if h := p.keys[0]; uint64(h)*parts>>32 == part && h != 0 {
			use(u.keys, h, i, 1)
		}
		if h := p.keys[1]; h == 2 {
			for j := range b.results[i].accesses {
				if h := b.results[i].accesses[j].Hash() | 1; uint64(h)*parts>>32 == part {
					use(u.keys, h, i, 1)
				}
			}
		} else if uint64(h)*parts>>32 == part && h != 0 {
			use(u.keys, h, i, 1)
		}
	}
}

// repair gives turns to the tainted groups' calls. If one then touches another group's key, that is tainted too, and it starts again.
func (m *Machine) repair(parts uint64) bool {
	f, b, w, again := m.fast, m.block, m.workers[0], false
	clear(f.tainted[:len(b.orders)])
	for _, w := range m.workers {
		for _, g := range w.tainted {
			f.tainted[g], again = true, true
		}
	}
	for round := 0; again; round++ {
		if again = false; round == 8 {
			return false
		}
		f.overlay.Reset()
		w.positions = w.positions[:0]
		for i, g := range b.plan.groups {
			if f.tainted[g] {
				w.positions = append(w.positions, int32(i))
				pages.Hint(unsafe.Pointer(&b.results[i]), unsafe.Sizeof(result{}))
			}
		}
		for _, i := range w.positions {
			a := b.results[i].accesses
			pages.Hint(unsafe.Pointer(unsafe.SliceData(a)), uintptr(len(a))*unsafe.Sizeof(table.Access{}))
		}
		firsts := make(map[ID]int32, len(w.positions))
		for _, i := range w.positions {
			o, r := &b.orders[i], &b.results[i]
			if m.Clocks.Suspects++; r.resend != nil {
				continue
			}
			if j, seen := firsts[r.lookup.ID]; seen {
				first := &b.results[j]
				if first.fingerprint != r.fingerprint {
					return false
				}
				r.execution, r.copies = execution{}, j+1
				continue
			} else if r.lookup.ID != (ID{}) {
				firsts[r.lookup.ID] = i
			}
			if !f.overlay.Validate(r.accesses) {
				b.plan.learn(o, r.accesses)
				w.executeOn(o, r, &f.overlay)
				m.Clocks.Again++
				for j := range r.accesses {
					h := r.accesses[j].Hash() | 1
					if s := slotFor(f.users[uint64(h)*parts>>32].keys, h); s.keyHash != 0 && !f.tainted[s.position] {
						f.tainted[s.position], again = true, true
					}
				}
			}
			f.overlay.Add(r.accesses)
		}
	}
	return true
}

// A call's summary is its gains to the records and the receipts, its traced keys, and the chain's input, the last two after their lengths.
const summaryHead = 2*table.SumBytes + 3

// answer does for one run all that the turns would have done, but for the chain.
func (w *worker) answer(b *block, f *fast, run, offset int, commands [][]byte, undo *[]byte, hearer Runs) {
	from, to, active := run*RunCalls, min(len(b.orders), (run+1)*RunCalls), w.upgrades.active()
	s, log := f.runs[run].summary[:0], (*undo)[:0]
	pages.Hint(unsafe.Pointer(&b.results[from]), uintptr(to-from)*unsafe.Sizeof(result{}))
	pages.Hint(unsafe.Pointer(&b.orders[from]), uintptr(to-from)*unsafe.Sizeof(order{}))
	for i := from; i < to; i++ {
		r := &b.results[i]
		pages.Hint(unsafe.Pointer(unsafe.SliceData(r.accesses)), uintptr(len(r.accesses))*unsafe.Sizeof(table.Access{}))
		pages.Hint(unsafe.Pointer(unsafe.SliceData(r.reply)), 1)
	}
	pages.HintWrite(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(f.runs[run].summary)))
	for i := from; i < to; i++ {
		table.HintBefore(b.results[i].accesses)
	}
	for i := from; i < to; i++ {
		o, r, a := &b.orders[i], &b.results[i], &w.receipt
		var records, receipts table.Sum
		var written *Written
		f.shards[i], f.idShard[i], f.writes[i] = 0, math.MaxUint8, r.accesses
		j := i
		if r.copies > 0 {
			j = int(r.copies - 1)
		}
		if e := &b.results[j]; r.resend != nil {
			*a = *r.resend
		} else if *a = (Receipt{Index: b.first + uint64(j), Version: active.Number, Time: o.time, Outcome: e.outcome, Reason: e.reason, Detail: e.detail, Retryable: e.retryable, Reply: e.reply}); o.ID != (ID{}) {
			a.KeptUntil = kept.Until(b.orders[j].Deadline, kept.Short)
		}
		if r.resend == nil && j == i {
			if log, records, f.shards[i] = w.delta.Accept(r.accesses, log); o.ID != (ID{}) {
				w.buf = append(w.buf[:0], a.Reason...)
				receipts, f.slots[i], f.idShard[i] = w.receipts.KeepIn(&w.lane, &r.lookup, &kept.Receipt{ID: r.lookup.ID, Fingerprint: r.fingerprint,
					Index: a.Index, Version: a.Version, Time: a.Time, Until: a.KeptUntil, Outcome: uint8(a.Outcome), Reason: w.buf, Reply: a.Reply})
			}
			if !active.Description.Methods[r.position].ReadOnly {
				w.write, written = Written{int(r.position), o.by, o.args, r.accesses}, &w.write
			}
		}
		head := len(s)
		s = append(receipts.Append(records.Append(s)), 0, 0, 0)
		var traced [traceKeyBytes]byte
		keys := tracedKeys(traced[:0], r.accesses)
		s = append(s, keys...)
		start := len(s)
		s = binary.LittleEndian.AppendUint64(s, a.Index)
		s = binary.LittleEndian.AppendUint64(s, uint64(a.Time))
		s = binary.LittleEndian.AppendUint64(s, uint64(a.KeptUntil))
		s = binary.LittleEndian.AppendUint32(s, a.Version)
		s = binary.LittleEndian.AppendUint32(s, uint32(len(a.Reason)))
		s = append(append(append(s, byte(a.Outcome), flag(a.Retryable)), a.Reason...), a.Reply...)
		s[head+32] = byte(len(keys))
		binary.LittleEndian.PutUint16(s[head+33:], uint16(len(s)-start))
		hearer.Hear(run, offset+i, a, written)
	}
	f.runs[run].summary, *undo = s, log
	hearer.End(run, commands[from:to], log)
}

// fold is advance for a whole block. It runs beside the commit.
func (m *Machine) fold(runs int, records, receipts table.Sum) {
	every := uint64(m.upgrades.limits.DigestEvery)
	due := (m.index/every + 1) * every
	for run := range runs {
		next := m.fast.runs[min(run+1, runs-1)].summary
		pages.Hint(unsafe.Pointer(unsafe.SliceData(next)), uintptr(len(next)))
		for s := m.fast.runs[run].summary; len(s) > 0; {
			records, receipts = records.Plus(table.ParseSum(s)), receipts.Plus(table.ParseSum(s[16:]))
			start := summaryHead + int(s[32])
			end := start + int(binary.LittleEndian.Uint16(s[33:]))
			b := records.Plus(receipts).Plus(m.upgrades.sum).Append(m.chain.Append(m.buf[:0]))
			m.buf = append(binary.LittleEndian.AppendUint64(b, uint64(m.time)), s[start:end]...)
			m.chain = table.Hash(m.buf, m.seed)
			if m.index++; m.index == due {
				m.checkpoint, due = Checkpoint{m.index, m.digestOf(records, receipts)}, due+every
				m.chain = table.Hash(append(m.chain.Append(nil), m.checkpoint.Digest[:]...), m.seed)
			}
			t := m.trace.slot(m.index)
			*t = traced{index: m.index, chain: m.chain}
			copy(t.keys[:], s[summaryHead:start])
			s = s[end:]
		}
	}
}

func (w *worker) commitShard(f *fast, n, part int) {
	shard := part / 2
	if w.positions = w.positions[:0]; part%2 == 1 {
		w.receipts.CommitSlots(shard, f.idShard[:n], f.slots[:n])
		return
	}
	pages.Hint(unsafe.Pointer(&f.shards), uintptr(4*n))
	for i, mask := range f.shards[:n] {
		if mask>>(shard&31)&1 != 0 {
			w.positions = append(w.positions, int32(i))
			pages.Hint(unsafe.Pointer(&f.writes[i]), 16)
		}
	}
	for _, i := range w.positions {
		pages.Hint(unsafe.Pointer(&f.writes[i][0]), uintptr(len(f.writes[i]))*unsafe.Sizeof(table.Access{}))
	}
	for _, i := range w.positions {
		w.table.Stage(shard, f.writes[i])
	}
	w.table.CommitStaged(shard)
}

// prepareStep has all workers bring the partitions of the next step up to date.
func (m *Machine) prepareStep(records int) {
	s := m.running.sweep
	m.runPhase(s.Claim(records), func(w *worker, i int) { s.Refresh(i, w.conversion, w.upgrades.limits.SweepFuel) })
}
