package machine

// Prototype of one log with partitioned execution.
//
// The head is a machine without records. It guesses each call's keys, and sends the call to their owners.
// An executor queues calls on each of its keys, in the log's order. When a call is first on a key, the owner
// sends that record to the call's other owners. Every owner runs the call, and keeps only its own writes (as in Calvin).
// The first key's owner reports the reply and the change of the sum, and the head gives each call today's turn.
// So receipts, running hash and digests are today's. A call that touches a key that was not guessed
// is a miss: the executors rewind to its batch, and the head sends that again with the key.
//
// Not built: the sweep, a full quota, a failed probation, schedules, sequences, a rewind of the head, snapshots, and any failure.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"unsafe"

	"example.com/rulebook/internal/machine/kept"
	"example.com/rulebook/internal/machine/pages"
	"example.com/rulebook/internal/machine/table"
)

var le = binary.LittleEndian

func appendShort[T string | []byte](dst []byte, b T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// restorePart reads one of n ranges of a snapshot, or for self < 0 the totals of all.
func restorePart(r io.Reader, l Loader, self, n int) (*Machine, error) {
	listing, err := OpenListing(r)
	if err != nil {
		return nil, err
	}
	m := listing.machine
	m.options.Loader, m.trace = l, newTrace(m.index, 0)
	m.followUpgrades()
	return m, listing.Read(func(records []table.Record) error {
		for _, r := range records {
			if self < 0 {
				m.table.CountIn(r)
			} else if table.Owner(m.table.KeyHash(r.Key), n) == self {
				m.table.Put(r)
			}
		}
		return nil
	})
}

// Head orders, resolves resends, and hashes.
type Head struct {
	*Machine
	// Hide, if not zero, has one in so many calls lose the guess of its further keys.
	Hide      uint64
	executors int
	flying    flying
	spare     []*Flight
}

// flying is the ids of the calls that have been admitted, and have not had their turns: chains through a ring.
type flying struct {
	added, landed uint32
	heads         [1 << 15]uint32
	ring          [1 << 14]struct {
		id     ID
		before uint32
	}
}

// add reports whether the id is new.
func (f *flying) add(id ID) bool {
	head := &f.heads[le.Uint16(id[8:])>>1]
	for n := *head; n > f.landed; n = f.ring[n%(1<<14)].before {
		if f.ring[n%(1<<14)].id == id {
			return false
		}
	}
	if f.added++; f.added-f.landed > 1<<14 {
		panic("too many calls are in flight")
	}
	e := &f.ring[f.added%(1<<14)]
	e.id, e.before, *head = id, *head, f.added
	return true
}

// ReserveReceipts takes memory for a short benchmark's receipts. A replica that has run for a minute reuses its own.
func (m *Machine) ReserveReceipts() { m.receipts.Reserve(512 << 20) }

// A Flight is a batch that executors have.
type Flight struct {
	Batch
	Reports [][]byte // of each executor
	block   block
	homes   []int8 // who reports each call; -1 for a resend
	lastID  uint32
	learnt  map[int][][]byte
}

// remote is the flight that is having its turn.
type remote struct {
	flight   *Flight
	position int
	accesses [128]table.Access
	reasons  map[string]string
}

// NewHead reads a snapshot.
func NewHead(r io.Reader, l Loader, executors int) (*Head, error) {
	m, err := restorePart(r, l, -1, executors)
	if err == nil {
		m.remote = &remote{reasons: map[string]string{}}
		m.block.plan.keyFields, m.receipts.Thin = map[string]uint64{}, true
		m.ReserveReceipts()
	}
	return &Head{Machine: m, executors: executors}, err
}

// Admit parses a batch of calls, and finds its resends.
func (h *Head) Admit(batch Batch) (*Flight, error) {
	f := &Flight{Reports: make([][]byte, h.executors)}
	if n := len(h.spare); n > 0 {
		f, h.spare = h.spare[n-1], h.spare[:n-1]
	}
	n, b, w := len(batch.Commands), &f.block, h.workers[0]
	f.Batch, f.learnt, f.homes, b.orders = batch, nil, zeros(f.homes, n), slices.Grow(b.orders[:0], n)[:n]
	if len(b.results) < n {
		b.results = make([]result, n)
	}
	b.plan.inOrder(n)
	for positions := range slices.Chunk(b.plan.queue, table.PrefetchRun) {
		lookups := make([]*kept.Lookup, 0, table.PrefetchRun)
		for _, i := range positions {
			o, r := &b.orders[i], &b.results[i]
			if ahead := int(i) + 8; ahead < n {
				pages.HintWrite(unsafe.Pointer(&b.orders[ahead]), unsafe.Sizeof(order{}))
				pages.HintWrite(unsafe.Pointer(&b.results[ahead]), 40)
				pages.Hint(unsafe.Pointer(&batch.Commands[ahead][0]), 64)
			}
			if err := o.parse(batch.Commands[i], &b.other); err != nil {
				return nil, err
			}
			o.time, o.keyHash = batch.Time, h.table.KeyHash(firstKey(o.args))
			if f.homes[i] = int8(table.Owner(o.keyHash, h.executors)); o.ID != (ID{}) {
				r.lookup.ID, r.fingerprint = w.privateID(o.ID, o.by), w.fingerprint(o.Kind, o.request)
				lookups = append(lookups, &r.lookup)
			}
		}
		h.receipts.Look(lookups...)
		for _, i := range positions {
			if l := &b.results[i].lookup; b.orders[i].ID != (ID{}) {
				if _, found := h.receipts.Find(l); found {
					f.homes[i] = -1
					continue
				}
				if !h.flying.add(l.ID) {
					f.homes[i] = -1
				}
			}
		}
	}
	f.lastID = h.flying.added
	return f, nil
}

// Route appends each call to the messages for its owners.
func (h *Head) Route(f *Flight, out [][]byte) {
	var keys [][]byte
	for i := range f.block.orders {
		if f.homes[i] < 0 {
			continue
		}
		o := &f.block.orders[i]
		keys = append(keys[:0], f.learnt[i]...)
		if fields := h.block.plan.keyFields[string(o.method)]; fields != 0 && len(keys) == 0 && (h.Hide == 0 || le.Uint64(o.ID[:])%h.Hide != 0) {
			laterStrings(o.args, func(field uint64, key []byte) {
				if fields&field != 0 && !bytes.Equal(key, firstKey(o.args)) {
					keys = append(keys, key)
				}
			})
		}
		owners := 1 << f.homes[i]
		for _, key := range keys {
			owners |= 1 << table.Owner(h.table.KeyHash(key), h.executors)
		}
		for e := range out {
			if owners&(1<<e) != 0 {
				b := append(le.AppendUint16(out[e], uint16(i)), byte(len(keys)))
				for _, key := range keys {
					b = appendShort(b, key)
				}
				out[e] = appendShort(b, o.request)
			}
		}
	}
}

// Hear takes an executor's report of a flight, and reports whether that has misses.
func (h *Head) Hear(f *Flight, executor int, report []byte) (missed bool) {
	d := decoder{rest: report}
	for misses := (decoder{rest: d.bytes()}); len(misses.rest) > 0; missed = true {
		i, key := int(le.Uint16(misses.take(2))), bytes.Clone(misses.bytes())
		if f.learnt == nil {
			f.learnt = map[int][][]byte{}
		}
		f.learnt[i] = append(f.learnt[i], key)
		laterStrings(f.block.orders[i].args, func(field uint64, value []byte) {
			if bytes.Equal(value, key) {
				h.block.plan.keyFields[string(f.block.orders[i].method)] |= field
			}
		})
	}
	f.Reports[executor] = d.rest
	return missed
}

// Turn gives each call of a reported flight its turn, with today's code.
func (h *Head) Turn(f *Flight) error {
	m, own := h.Machine, h.block
	m.block, m.remote.flight, h.flying.landed = &f.block, f, f.lastID
	defer func() { m.commit(); m.block, h.spare = own, append(h.spare, f) }()
	m.receipts.Clear(m.clearing.time, m.clearing.receipts)
	m.clearing.receipts = 0
	q := queue{batches: []Batch{f.Batch}, room: math.MaxInt}
	for i := range f.block.orders {
		if l := &f.block.results[i].lookup; f.homes[i] < 0 {
			m.receipts.Look(l)
		}
		if ahead := i + 8; ahead < len(f.block.orders) {
			pages.Hint(unsafe.Pointer(&f.block.orders[ahead]), unsafe.Sizeof(order{}))
			pages.Hint(unsafe.Pointer(&f.block.results[ahead]), unsafe.Sizeof(result{}))
			pages.Hint(unsafe.Pointer(&f.Commands[ahead][0]), 64)
		}
		m.remote.position = i
		if err := m.takeTurn(i, &q); err != nil {
			return err
		}
	}
	return nil
}

// take stands in for validate.
func (x *remote) take(r *result, room int64) error {
	home := x.flight.homes[x.position]
	if home < 0 || room < 1<<30 {
		return errors.New("not built: a resend that must run after all, or a full state")
	}
	d := decoder{rest: x.flight.Reports[home]}
	r.execution = execution{outcome: Outcome(d.byte()), position: int32(d.byte()), accesses: x.accesses[:d.byte()]}
	if reason := d.bytes(); len(reason) > 0 {
		if r.reason = x.reasons[string(reason)]; r.reason == "" {
			r.reason = string(reason)
			x.reasons[r.reason] = r.reason
		}
	}
	r.reply = d.bytes()
	for i := range r.accesses {
		d.rest = r.accesses[i].ParseSummary(d.rest)
	}
	x.flight.Reports[home] = d.rest
	return nil
}

// Executor holds one range of the records. One goroutine uses it.
type Executor struct {
	*Machine
	ToPeers [][]byte                           // records, for the caller to send and empty
	Report  func(number uint64, report []byte) // of a flight that is done

	self, n       int
	parts         []*part // not settled, in order
	spareParts    []*part
	open          int // parts that are not done
	early         map[uint64][]byte
	last          map[uint32]*claim
	pushes        []*claim
	ready, urgent []*task
	running       *task
	missed        []byte
	uncommitted   int
	report        []byte
}

// A part is an executor's share of a flight.
type part struct {
	number       uint64
	tasks        []task
	byPosition   [longestBlock]uint16
	left         int
	undo         table.Undo
	held, misses []byte
	time         int64
}

type task struct {
	part             *part
	position         uint16
	owners           uint8
	waits, keys      int8
	by, method, args []byte
	claims           [2]claim
	result           []byte
}

// A claim is a task's place in the queue of a key, or the record that another executor sent.
type claim struct {
	task      *task
	hash      uint32
	own       bool
	key, body []byte
	next      *claim
}

// NewExecutor reads its range of a snapshot.
func NewExecutor(r io.Reader, l Loader, self, n int) (*Executor, error) {
	m, err := restorePart(r, l, self, n)
	if err != nil {
		return nil, err
	}
	e := &Executor{Machine: m, self: self, n: n, ToPeers: make([][]byte, n), early: map[uint64][]byte{}, last: map[uint32]*claim{}}
	m.workers[0].recorder.Foreign = func(hash uint32, key []byte) ([]byte, bool) {
		for i := range e.running.keys {
			if c := &e.running.claims[i]; c.hash == hash && bytes.Equal(c.key, key) {
				return c.body, !c.own
			}
		}
		if e.missed == nil {
			e.missed = bytes.Clone(key)
		}
		return nil, true
	}
	return e, nil
}

// Sum is that of its records.
func (m *Machine) Sum() table.Sum { return m.table.Sum() }

// Idle reports whether every part is done.
func (e *Executor) Idle() bool { return e.open == 0 }

// Take queues what Route wrote, and keeps that memory. Flights up to settled will not be rewound.
func (e *Executor) Take(number, settled uint64, time int64, calls []byte) {
	for len(e.parts) > 0 && e.parts[0].number <= settled && e.parts[0].left == 0 {
		e.parts[0].undo.Reset()
		e.parts, e.spareParts = e.parts[1:], append(e.spareParts, e.parts[0])
	}
	if len(e.spareParts) == 0 {
		e.spareParts = append(e.spareParts, &part{tasks: make([]task, 0, longestBlock)})
	}
	p := e.spareParts[len(e.spareParts)-1]
	e.spareParts, e.parts, e.open = e.spareParts[:len(e.spareParts)-1], append(e.parts, p), e.open+1
	p.number, p.time, p.tasks, p.held, p.misses = number, time, p.tasks[:0], p.held[:0], p.misses[:0]
	for d := (decoder{rest: calls}); len(d.rest) > 0; {
		p.tasks = append(p.tasks, task{part: p, position: le.Uint16(d.take(2)), keys: 1 + int8(d.byte())})
		t := &p.tasks[len(p.tasks)-1]
		p.byPosition[t.position] = uint16(len(p.tasks) - 1)
		for i := int8(1); i < t.keys; i++ {
			t.claims[i].key = d.bytes()
		}
		request := decoder{rest: d.bytes()}
		t.by, t.method, t.args = request.bytes(), request.bytes(), request.all()
		t.claims[0].key = firstKey(t.args)
		for i := range t.keys {
			c := &t.claims[i]
			c.task, c.hash = t, e.table.KeyHash(c.key)
			owner := table.Owner(c.hash, e.n)
			c.own, t.owners = owner == e.self, t.owners|1<<owner
		}
		for i := range t.keys {
			c := &t.claims[i]
			if !c.own {
				t.waits++
				continue
			}
			if before := e.last[c.hash]; before != nil && before.task != t {
				before.next, t.waits = c, t.waits+1
			} else if t.owners != 1<<e.self {
				e.pushes = append(e.pushes, c)
			}
			e.last[c.hash] = c
		}
		if t.waits == 0 {
			e.ready = append(e.ready, t)
		}
	}
	for claims := range slices.Chunk(e.pushes, table.PrefetchRun) {
		var hashes [table.PrefetchRun]uint32
		for i, c := range claims {
			hashes[i] = c.hash
		}
		e.table.Prefetch(hashes[:len(claims)])
		for _, c := range claims {
			e.push(c)
		}
	}
	e.pushes = e.pushes[:0]
	if p.left = len(p.tasks); p.left == 0 {
		e.finish(p)
	}
	if records, ok := e.early[number]; ok {
		delete(e.early, number)
		e.Receive(records)
	}
}

func (e *Executor) push(c *claim) {
	t := c.task
	for peer := range e.n {
		if peer != e.self && t.owners&(1<<peer) != 0 {
			b := append(le.AppendUint16(le.AppendUint32(e.ToPeers[peer], uint32(t.part.number)), t.position), flag(c != &t.claims[0]))
			e.ToPeers[peer] = appendShort(b, e.table.Body(c.hash, c.key))
		}
	}
}

// Receive takes another executor's records, and keeps that memory.
func (e *Executor) Receive(records []byte) {
	for d := (decoder{rest: records}); len(d.rest) > 0; {
		all := d.rest
		number, position, claim, body := uint64(le.Uint32(d.take(4))), le.Uint16(d.take(2)), d.byte(), d.bytes()
		i := slices.IndexFunc(e.parts, func(p *part) bool { return p.number == number })
		if i < 0 {
			e.early[number] = append(e.early[number], all[:len(all)-len(d.rest)]...)
			continue
		}
		t := &e.parts[i].tasks[e.parts[i].byPosition[position]]
		t.claims[claim].body = body
		e.release(t)
	}
}

func (e *Executor) release(t *task) {
	if t.waits--; t.waits == 0 {
		e.urgent = append(e.urgent, t)
	}
}

// Run runs about n calls, those that have waited first, and reports whether any are left to run.
func (e *Executor) Run(n int) (more bool, err error) {
	for n > 0 && len(e.urgent)+len(e.ready) > 0 {
		from := &e.ready
		if len(e.urgent) > 0 {
			from = &e.urgent
		}
		tasks := (*from)[:min(len(*from), table.PrefetchRun)]
		*from, n = (*from)[len(tasks):], n-len(tasks)
		var hashes [table.PrefetchRun]uint32
		for i, t := range tasks {
			hashes[i] = t.claims[flag(!t.claims[0].own)].hash
		}
		e.table.Prefetch(hashes[:len(tasks)])
		for _, t := range tasks {
			if err := e.run(t); err != nil {
				return false, err
			}
		}
		if e.uncommitted += len(tasks); e.uncommitted >= 128 {
			e.Commit()
		}
	}
	return len(e.urgent)+len(e.ready) > 0, nil
}

// Commit stores the pending writes.
func (e *Executor) Commit() { e.commit(); e.uncommitted = 0 }

func (e *Executor) run(t *task) error {
	p, b := t.part, e.block
	if len(b.results) == 0 {
		b.results = make([]result, 1)
	}
	o, x := order{envelope: envelope{Kind: Call, by: t.by, method: t.method, args: t.args}, time: p.time}, &b.results[0].execution
	e.running, e.missed = t, nil
	if err := e.workers[0].execute(&o, e.table.Pending(), math.MaxInt64, x); err != nil {
		return err
	}
	if e.missed == nil {
		e.table.AcceptOwn(x.accesses, &p.undo, e.self, e.n)
	}
	switch start := len(p.held); {
	case !t.claims[0].own:
	case e.missed != nil:
		p.misses = appendShort(le.AppendUint16(p.misses, t.position), e.missed)
	default:
		p.held = appendShort(appendShort(append(p.held, byte(x.outcome), byte(x.position), byte(len(x.accesses))), x.reason), x.reply)
		for i := range x.accesses {
			p.held = x.accesses[i].AppendSummary(p.held)
		}
		t.result = p.held[start:]
	}
	for i := range t.keys {
		switch c := &t.claims[i]; {
		case !c.own:
		case c.next != nil:
			if c.next.task.owners != 1<<e.self {
				e.push(c.next)
			}
			e.release(c.next.task)
		case e.last[c.hash] == c:
			delete(e.last, c.hash)
		}
	}
	if p.left--; p.left == 0 {
		e.finish(p)
	}
	return nil
}

func (e *Executor) finish(p *part) {
	e.open, e.report = e.open-1, appendShort(e.report[:0], p.misses)
	for i := range p.tasks {
		e.report = append(e.report, p.tasks[i].result...)
	}
	e.Report(p.number, e.report)
}

// RewindFlights undoes the flights from a number on. The executor must be idle.
func (e *Executor) RewindFlights(from uint64) {
	e.Commit()
	for n := len(e.parts) - 1; n >= 0 && e.parts[n].number >= from; n-- {
		e.table.Revert(&e.parts[n].undo)
		e.spareParts, e.parts = append(e.spareParts, e.parts[n]), e.parts[:n]
	}
}
