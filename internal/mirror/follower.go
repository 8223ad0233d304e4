package mirror

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/size"
)

// The replay stops while so many batches wait for the database. It ends a batch within a segment, once that has about so many bytes of text.
// Together they bound its memory.
const waitingBatches, batchBytes = 4, 32 << 20

// A batch is all that is to be written for some whole commands: usually a segment's.
type batch struct {
	to      *position // nil if it has only a filing
	catalog *lifecycle.Catalog
	rows    []*rows
	census  *census // which comes after the rows
	filing  *filing
	current time.Time // when the archive was seen to have nothing more; zero if it had
}

// A follower replays the archive, and cuts what it hears into batches.
type follower struct {
	*service
	*start
	ctx     context.Context
	batches chan<- *batch
	slots   chan struct{} // one for each filing that is under way
	held    archive.Held[*batch]

	cut      position // of the last batch, or of the database
	caughtUp bool     // with the database's position
	failure  error
	catalog  *lifecycle.Catalog // of the last command
	prepared []protocol.Hash
	terms    terms

	chunk        *chunk
	work, spare  chan *chunk
	rows         []*rows
	images       []machine.Image
	recounts     []*recount
	inHand       atomic.Int64 // the size of the rows that have been made since the last batch
	censusCause  string       // of the one that is owed
	changed      changed
	filedThrough mark
}

func newFollower(s *service, start *start, batches chan<- *batch, slots chan struct{}) *follower {
	f := &follower{
		service: s, start: start, batches: batches, slots: slots, cut: start.from, catalog: start.state.Catalog(),
		work: make(chan *chunk), spare: make(chan *chunk, 2*size.Cores()), censusCause: start.rebase, filedThrough: unloaded,
	}
	if start.rebase != "" {
		f.caughtUp = true
	} else if int64(start.state.Index()) > start.from.entries.index { // No replay can tell which entries have changed.
		f.censusCause = causeGap
	}
	if start.from.cluster == start.head.Cluster {
		f.terms = start.from.terms.through(start.kept)
	}
	for range cap(f.spare) {
		f.spare <- new(chunk)
	}
	return f
}

func (f *follower) run(ctx context.Context) error {
	f.ctx = ctx
	var scribes sync.WaitGroup
	defer scribes.Wait()
	defer close(f.work)
	for range size.Cores() {
		scribes.Go(func() {
			s := &scribe{reader: newReader(&f.programs), nul: f.nul}
			defer s.close()
			for c := range f.work {
				f.inHand.Add(int64(s.transcribe(c)))
				f.spare <- c
			}
		})
	}
	f.checkPosition()
	if err := f.pause(false); err != nil {
		return err
	}
	return f.state.Follow(ctx, f.hear, f.afterTurn, f.pause)
}

// checkPosition finds out whether the replay has had the database's results, when it comes to that index.
func (f *follower) checkPosition() {
	if m := f.state.Machine(); !f.caughtUp && m.Index() == f.from.index {
		f.noteCatalog(m.Catalog(), m.Index()) // The database may have the recount of a version that this very command began.
		if f.caughtUp = m.Chain() == f.from.hash; !f.caughtUp {
			f.failure = errParted
		}
	}
}

// hear is a node.Emit. Before the database's position, it only notes which entries change.
func (f *follower) hear(encoded []byte, r *machine.Receipt) {
	m := f.state.Machine()
	h := heard{index: m.Index(), time: m.Time()}
	h.images, h.catalog = m.Images(f.images[:0])
	f.images = h.images
	f.noteCatalog(h.catalog, h.index-1)
	for i := range h.images {
		if image := &h.images[i]; image.Wrote {
			f.noteChange(image, mark{int64(h.index - 1), h.time}, command.KindOf(encoded) == command.KindSweep)
		}
	}
	if !f.caughtUp {
		f.checkPosition()
		return
	}
	if call, ran := m.Written(); ran {
		h.method, h.caller, h.args = &h.catalog.Active().Description.Methods[call.Method], call.By, call.Args
		h.outcome, h.reason, h.reply = r.Outcome, r.Reason, r.Reply
	} else if !slices.ContainsFunc(h.images, func(i machine.Image) bool { return i.Wrote }) {
		return
	}
	for range m.Log().Steps() {
		h.stepped = true
		break
	}
	if f.chunk == nil {
		f.chunk = <-f.spare
	}
	if f.chunk.add(h); len(f.chunk.bytes) >= chunkBytes {
		f.sendChunk()
	}
}

func (f *follower) noteChange(image *machine.Image, after mark, swept bool) {
	for _, r := range f.recounts {
		r.remember(image)
	}
	if f.censusCause == "" && (f.caughtUp || after.index >= f.from.entries.index) {
		f.changed.add(image.Key, after, swept)
	}
}

func (f *follower) sendChunk() {
	if c := f.chunk; c != nil {
		c.out = &rows{done: make(chan struct{})}
		f.rows, f.chunk = append(f.rows, c.out), nil
		f.work <- c
	}
}

// afterTurn comes every few batches of the log.
func (f *follower) afterTurn() error {
	if err := f.takeStock(); err != nil || f.inHand.Load() < batchBytes {
		return err
	}
	return f.pause(false)
}

// takeStock does what needs the machine to be at rest.
func (f *follower) takeStock() error {
	if f.failure != nil {
		return f.failure
	}
	if f.caughtUp {
		f.terms = f.terms.with(termEnd{f.state.Position(), f.state.Index()})
	}
	return f.runRecounts()
}

// pause hands over a batch. It comes between segments, and within one that has many rows.
func (f *follower) pause(atEnd bool) error {
	m := f.state.Machine()
	if err := f.takeStock(); err != nil || !f.caughtUp {
		return err
	}
	f.prepareModules(m.Catalog())
	f.sendChunk()
	for {
		b, err := f.cutBatch()
		if err != nil {
			return err
		}
		if atEnd {
			b.current = time.Now()
		}
		// While the end of the log has no seal, there is no use in piling up empty batches.
		if b.to != nil || b.filing != nil || f.held.Len() == 0 {
			f.held.Add(m.Index(), b)
		}
		if err := f.held.Release(f.state.Attested(), f.send); err != nil || f.held.Len() > 0 || !f.changed.exceeds(m.Usage().Records) {
			return err
		}
		if err := sleep(f.ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
}

func (f *follower) send(b *batch) error {
	select {
	case f.batches <- b:
		return nil
	case <-f.ctx.Done():
		return context.Cause(f.ctx)
	}
}

func (f *follower) cutBatch() (b *batch, err error) {
	m := f.state.Machine()
	b = &batch{catalog: m.Catalog(), rows: f.rows}
	to := position{
		origin: f.origin(), line: lineOf(f.head), index: m.Index(), time: timeOf(m.Time()), hash: m.Chain(),
		landmarks: landmarksOf(m), terms: f.terms, vintage: vintageOf(m), recounted: b.catalog.Active().Number,
	}
	if to.index > f.head.Index && f.state.History != "" && f.state.History != to.history { // An override that lost nothing raises the era.
		to.history, to.era = f.state.History, to.era+1
	}
	f.inHand.Store(0)
	if f.censusCause == "" && f.cut.miscounts(m) {
		f.censusCause = causeRecount
	}
	if f.rows = nil; f.censusCause != "" {
		if b.census, err = f.takeCensus(); err != nil {
			return nil, err
		}
	}
	if b.census != nil || to.index != f.cut.index || !to.is(f.cut.line) || to.recounted != f.cut.recounted || f.cut.former {
		to.completeBefore = completeBefore(m)
		f.cut, b.to = to, &to
	}
	b.filing = f.nextFiling()
	return b, nil
}

// completeBefore returns the earliest time that a row to come can have.
func completeBefore(m *machine.Machine) time.Time {
	const mostScans = 200 // The hints may be too early until they have been scanned, which is safe.
	for i := 0; i < mostScans && m.Scan(machine.Scan{Now: m.Time(), Most: math.MaxInt}).More; i++ {
	}
	c, contents := m.Catalog(), m.Contents()
	first := min(m.Time(), contents.Earliest)
	for _, w := range contents.Waiting { // Earliest goes by the last version that has such a timer.
		if version := c.FirstToRun(entry.Timer{ID: w.ID, After: w.After}); version <= c.Active().Number {
			first = min(first, c.Versions[version-1].ActivatedAt)
		}
	}
	if g := c.Migration; g != nil {
		first = min(first, g.StartedAt)
	}
	if s := c.Schedule; s.Pending() { // It may yet take effect at its set time.
		first = min(first, s.At)
	}
	return timeOf(first)
}

// prepareModules compiles those that are staged, so that an upgrade holds up no history.
func (f *follower) prepareModules(c *lifecycle.Catalog) {
	var staged []protocol.Hash
	for _, module := range c.Complete() {
		if staged = append(staged, module.Hash); !slices.Contains(f.prepared, module.Hash) {
			f.programs.prepare(module.Hash, c.ModuleWithHash(module.Hash))
		}
	}
	f.prepared = staged
}
