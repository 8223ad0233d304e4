// Package recent keeps the latest writes for readers of the feed, in a fixed amount of memory.
//
// The machine's workers encode the writes in the form that the machine has them, and the machine lane appends them
// in runs. That is a copy of a few dozen bytes each, into pages outside the Go heap, and it is all that the feed costs while nobody reads.
// The loop does nothing. A reader copies one block at a time, and decodes it on its own goroutine.
//
// Four rules make what a reader gets right:
//
//  1. A window holds every write after its oldest index, up to its head. Where a snapshot would leave a
//     hole, it drops all that came before. A reader who is behind the oldest index is told so.
//  2. A reader takes nothing past the last released index. Writes beyond it may yet be undone.
//  3. What was released stays as it is. A replica that rebuilds its state runs those commands again, but does not append them.
//     But a state from a later batch may have other results for them, after a resolve. So it counts as a hole, even if no command lies between.
//  4. No attestation covers this copy, so each block has a checksum. One whose memory is spoilt counts as gone.
//
// The window never waits for a reader, and keeps nothing for one.
package recent

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/pages"
	"example.com/rulebook/internal/replica/wire"
)

// blockBytes is about what a reader copies under the lock. It leaves room for a last record in 16 pages.
const blockBytes = 16*pages.Size - 512

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Window is written by the machine lane alone. Any goroutine may read it, through a Cursor.
type Window struct {
	size int

	// These are the lane's own.
	open  []byte // the newest block
	last  context
	heard uint64 // commands up to this index are not added again
	// inherited is the batch through which it holds an earlier process's writes, until another state is loaded.
	inherited uint64

	mu        sync.Mutex
	pool      *pages.Pool // nil once closed
	sealed    []block     // oldest first
	bytes     int         // of their pages
	openAfter uint64
	published []byte // the part of open that readers may copy
	openSum   uint32 // of that part
	head      uint64
	spoilt    uint64 // the end of the latest block that failed its checksum
}

// A block holds the writes after an index, up to the one at which the next block begins.
type block struct {
	after uint64
	chain pages.Chain
	bytes int
	sum   uint32
}

func (b *block) footprint() int { return (b.bytes + pages.Size - 1) / pages.Size * pages.Size }

// New returns an empty window of so many bytes, which it takes as they are needed.
func New(size int) *Window { return &Window{size: size, pool: pages.NewPool()} }

func (w *Window) add(r *machine.Receipt, ran *machine.Written, log entry.Log) {
	if r.Index <= w.heard {
		return
	}
	if w.open = w.last.append(w.open, r, ran, log); len(w.open) >= blockBytes {
		w.seal()
	}
}

func (w *Window) seal() {
	b := block{after: w.openAfter, bytes: len(w.open), sum: w.sumOpen()}
	w.pool.Append(&b.chain, w.open)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sealed, w.bytes = append(w.sealed, b), w.bytes+b.footprint()
	for w.bytes > w.size && len(w.sealed) > 1 {
		w.free(&w.sealed[0])
		w.sealed = w.sealed[1:]
	}
	w.begin(max(w.last.index, w.head)) // the head is later if reads came last
}

// sumOpen returns the checksum of all that the open block holds.
func (w *Window) sumOpen() uint32 {
	return crc32.Update(w.openSum, castagnoli, w.open[len(w.published):])
}

func (w *Window) free(b *block) {
	w.pool.Free(b.chain.Pages)
	w.bytes -= b.footprint()
}

// begin opens an empty block after an index.
func (w *Window) begin(after uint64) {
	w.open, w.published, w.last = w.open[:0], nil, context{index: after}
	w.openAfter, w.openSum, w.head = after, 0, after
}

// Publish says that all commands up to an index have been heard. It must come before that index is released.
func (w *Window) Publish(index uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.openSum = w.sumOpen()
	w.published, w.head = w.open, max(w.head, index)
}

// Rewind forgets the writes after an index, except those that are released.
func (w *Window) Rewind(index, released uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.rewind(max(index, released))
}

// A Place is a batch of the log, and the index of the last command up to there.
type Place struct{ Batch, Index uint64 }

// Load follows the loading of a state, in place of any other.
func (w *Window) Load(state, released Place) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if state.Batch != w.inherited {
		w.inherited = 0
	}
	if through := max(state.Index, released.Index); w.reaches(state, released) {
		w.rewind(through)
	} else {
		w.empty(through)
	}
}

// reaches reports whether its writes are known to be those that led to a state.
func (w *Window) reaches(state, released Place) bool {
	return state.Batch <= released.Batch && state.Index <= released.Index || state.Batch == w.inherited
}

// empty drops every write, and goes on after an index.
func (w *Window) empty(index uint64) {
	for i := range w.sealed {
		w.free(&w.sealed[i])
	}
	w.sealed, w.heard = nil, index
	w.begin(index)
}

func (w *Window) rewind(index uint64) {
	sum := w.sumOpen()
	for w.openAfter > index && len(w.sealed) > 0 {
		b := &w.sealed[len(w.sealed)-1]
		w.open, w.openAfter, sum = w.pool.Copy(w.open[:0], b.chain.Start(), b.bytes), b.after, b.sum
		w.free(b)
		w.sealed = w.sealed[:len(w.sealed)-1]
	}
	if w.heard = index; w.openAfter > index {
		w.begin(index) // all that it held came later
		return
	}
	if crc32.Checksum(w.open, castagnoli) != sum {
		w.empty(index)
		return
	}
	r, from := record{context: context{index: w.openAfter}}, wire.Reader{Rest: w.open}
	kept := 0
	for w.last = r.context; len(from.Rest) > 0; w.last, kept = r.context, len(w.open)-len(from.Rest) {
		if r.next(&from); r.index > index {
			break
		}
	}
	w.open = w.open[:kept]
	w.published, w.openSum, w.head = w.open, crc32.Checksum(w.open, castagnoli), index
}

// Close frees the memory. The lane must have stopped. Readers then find nothing more.
func (w *Window) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.pool != nil {
		w.pool.Release()
		w.pool = nil
	}
}

// Oldest returns the lowest index that a reader can start after.
func (w *Window) Oldest() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.oldest()
}

func (w *Window) oldest() uint64 {
	if len(w.sealed) > 0 {
		return w.sealed[0].after
	}
	return w.openAfter
}

// Alarm says so for as long as the window holds a block that was found spoilt.
func (w *Window) Alarm() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.spoilt <= w.oldest() {
		return ""
	}
	return fmt.Sprintf("its copy of the feed is damaged before index %d, so readers must use another replica for that; check this machine's memory", w.spoilt)
}

// BlockBefore returns where the block that holds an index begins, for a search backwards.
func (w *Window) BlockBefore(index uint64) uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if index > w.openAfter {
		return w.openAfter
	} else if next := w.firstFrom(index); next > 0 {
		return w.sealed[next-1].after
	}
	return 0 // which is gone
}

// firstFrom finds the first sealed block that holds nothing up to an index.
func (w *Window) firstFrom(index uint64) int {
	at, _ := slices.BinarySearchFunc(w.sealed, index, func(b block, index uint64) int { return cmp.Compare(b.after, index) })
	return at
}

// copyBlock returns the block that holds what follows an index, in dst's memory, and the range that it covers.
func (w *Window) copyBlock(dst []byte, index uint64) (_ []byte, after, through uint64, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var sum uint32
	switch through = w.openAfter; {
	case index < w.oldest():
		return dst, 0, 0, &Gone{w.oldest()}
	case w.pool == nil:
		return dst, index, index, nil
	case index >= w.openAfter:
		dst, after, through, sum = append(dst[:0], w.published...), w.openAfter, w.head, w.openSum
	default:
		next := w.firstFrom(index + 1)
		if next < len(w.sealed) {
			through = w.sealed[next].after
		}
		b := &w.sealed[next-1]
		dst, after, sum = w.pool.Copy(dst[:0], b.chain.Start(), b.bytes), b.after, b.sum
	}
	if crc32.Checksum(dst, castagnoli) != sum {
		w.spoilt = max(w.spoilt, through)
		return dst[:0], 0, 0, &Gone{through}
	}
	return dst, after, through, nil
}
