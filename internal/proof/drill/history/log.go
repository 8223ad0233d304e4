package history

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// writeBackUnit is how much of a log goes to the disk at once. Left to itself, Linux writes
// half a minute's worth together, and the syncs of any replicas on that disk wait behind it.
const writeBackUnit = 1 << 20

// Log is a history on disk. Its file has no name, so it vanishes with the process.
type Log struct {
	file *os.File

	mu     sync.Mutex
	size   int64
	blocks []extent
}

type extent struct {
	offset   int64
	size     int
	answered int
	lowest   uint64
}

// Create returns an empty log in the folder dir.
func Create(dir string) (*Log, error) {
	file, err := os.CreateTemp(dir, "history")
	if err != nil {
		return nil, err
	}
	return &Log{file: file}, os.Remove(file.Name())
}

// Close discards the log.
func (l *Log) Close() error { return l.file.Close() }

// Append adds a block. Any goroutine may call it.
func (l *Log) Append(b Block) error {
	l.mu.Lock()
	offset := l.size
	l.size += int64(len(b.Bytes))
	l.blocks = append(l.blocks, extent{offset, len(b.Bytes), b.Answered, b.Lowest})
	l.mu.Unlock()
	if _, err := l.file.WriteAt(b.Bytes, offset); err != nil {
		return fmt.Errorf("saving the history: %w", err)
	}
	end := offset + int64(len(b.Bytes))
	if from, to := offset-offset%writeBackUnit, end-end%writeBackUnit; to > from {
		startWriteBack(l.file, from, to-from)
	}
	return nil
}

// read visits the records of one block, with the bytes that each begins at.
func (l *Log) read(e extent, visit func(r *Record, packed []byte)) error {
	bytes := make([]byte, e.size)
	if _, err := l.file.ReadAt(bytes, e.offset); err != nil {
		return fmt.Errorf("reading the history: %w", err)
	}
	return unpack(bytes, visit)
}

// Scan visits every record, in no useful order. All appends must have returned.
// The record is reused, but the bytes that it points to are not.
func (l *Log) Scan(ctx context.Context, visit func(*Record)) error {
	for _, e := range l.blocks {
		if err := cmp.Or(context.Cause(ctx), l.read(e, func(r *Record, _ []byte) { visit(r) })); err != nil {
			return err
		}
	}
	return nil
}

// ScanOnEveryCore is like Scan, but calls visit from many goroutines at once.
func (l *Log) ScanOnEveryCore(ctx context.Context, visit func(*Record)) error {
	var group errgroup.Group
	cores := runtime.GOMAXPROCS(0)
	for n := range cores {
		part := Log{file: l.file, blocks: l.blocks[n*len(l.blocks)/cores : (n+1)*len(l.blocks)/cores]}
		group.Go(func() error { return part.Scan(ctx, visit) })
	}
	return group.Wait()
}

// Replay is like Scan, but visits only the answered records, in order of index.
func (l *Log) Replay(ctx context.Context, visit func(*Record)) error {
	runs := make(chan func() []entry, runsAhead)
	var err error
	go func() {
		defer close(runs)
		err = l.merge(ctx, runs)
	}()
	var r Record
	for run := range runs {
		for _, e := range run() {
			(&decoder{rest: e.packed}).record(&r)
			visit(&r)
		}
	}
	return err
}

type entry struct {
	index  uint64
	packed []byte
}

// runLength is the least that merge reads between sorts. So many runs may be sorted at once.
const runLength, runsAhead = 1 << 16, 6

// sortAhead starts to sort a run, and returns a function that waits for it.
func sortAhead(run []entry) func() []entry {
	sorted := sync.OnceValue(func() []entry {
		slices.SortFunc(run, func(a, b entry) int { return cmp.Compare(a.index, b.index) })
		return run
	})
	go sorted()
	return sorted
}

// merge reads the blocks in order of their lowest index. Whatever it has read
// that is below the next block's lowest can be overtaken by nothing.
func (l *Log) merge(ctx context.Context, runs chan<- func() []entry) error {
	blocks := slices.DeleteFunc(slices.Clone(l.blocks), func(e extent) bool { return e.answered == 0 })
	slices.SortFunc(blocks, func(a, b extent) int { return cmp.Compare(a.lowest, b.lowest) })
	var held []entry
	hold := func(r *Record, packed []byte) {
		if r.Fate.Answered() {
			held = append(held, entry{r.Index, packed})
		}
	}
	for len(blocks) > 0 {
		for enough := 2*len(held) + runLength; len(blocks) > 0 && len(held) < enough; blocks = blocks[1:] {
			if err := cmp.Or(context.Cause(ctx), l.read(blocks[0], hold)); err != nil {
				return err
			}
		}
		horizon := uint64(math.MaxUint64)
		if len(blocks) > 0 {
			horizon = blocks[0].lowest
		}
		run, later := held[:0], make([]entry, 0, len(held)+len(held)/4)
		for _, e := range held {
			if e.index < horizon || len(blocks) == 0 {
				run = append(run, e)
			} else {
				later = append(later, e)
			}
		}
		runs <- sortAhead(run)
		held = later
	}
	return nil
}
