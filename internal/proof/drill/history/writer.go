package history

import (
	"sync"
	"time"
)

// A block is sent on when it is full or this old, so that progress shows and blocks span few indexes.
// Any sooner, and 900 load processes would keep a one-core checker busy.
const (
	blockSize = 64 << 10
	blockAge  = time.Second
)

// Block is a run of packed records.
type Block struct {
	Bytes    []byte
	Answered int
	Lowest   uint64 // index among the answered
}

// Scan visits the block's records. The record is reused.
func (b Block) Scan(visit func(*Record)) error {
	return unpack(b.Bytes, func(r *Record, _ []byte) { visit(r) })
}

// Writer packs records into blocks, and hands them on from a goroutine of its
// own, so that a slow disk or network never holds up the load.
type Writer struct {
	wake chan struct{}
	done chan error

	mu      sync.Mutex
	current Block
	full    []Block
}

// NewWriter returns a Writer that gives its blocks to sink, one at a time.
func NewWriter(sink func(Block) error) *Writer {
	w := &Writer{wake: make(chan struct{}, 1), done: make(chan error, 1)}
	go w.drain(sink)
	return w
}

// Add copies r into the history. Any goroutine may call it.
func (w *Writer) Add(r *Record) {
	w.mu.Lock()
	defer w.mu.Unlock()
	b := &w.current
	b.Bytes = r.append(b.Bytes)
	if r.Fate.Answered() {
		if b.Answered == 0 || r.Index < b.Lowest {
			b.Lowest = r.Index
		}
		b.Answered++
	}
	if len(b.Bytes) >= blockSize {
		w.full, w.current = append(w.full, *b), Block{Bytes: make([]byte, 0, blockSize+blockSize/16)}
		select {
		case w.wake <- struct{}{}:
		default:
		}
	}
}

// Close hands on what is left, and returns the sink's first error.
func (w *Writer) Close() error {
	close(w.wake)
	return <-w.done
}

func (w *Writer) drain(sink func(Block) error) {
	ticker := time.NewTicker(blockAge)
	defer ticker.Stop()
	var err error
	for open := true; open; {
		aged := false
		select {
		case _, open = <-w.wake:
		case <-ticker.C:
			aged = true
		}
		for _, block := range w.take(aged || !open) {
			if err == nil {
				err = sink(block)
			}
		}
	}
	w.done <- err
}

func (w *Writer) take(all bool) []Block {
	w.mu.Lock()
	defer w.mu.Unlock()
	blocks := w.full
	w.full = nil
	if all && len(w.current.Bytes) > 0 {
		blocks, w.current = append(blocks, w.current), Block{}
	}
	return blocks
}
