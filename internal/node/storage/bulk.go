package storage

import (
	"errors"
	"io"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A snapshot is as large as the state and is rarely read, so it goes past the kernel's cache where it can. Caching it would
// copy every byte once more, and make the kernel find that much memory again, while commands wait.
//
// The kernel then wants the offset, the length and the memory aligned. Go aligns every allocation of this size.
const bulkUnit = 1 << 20

// orThroughCache repeats a read or a write through the cache, if the kernel has found fault with its alignment.
func orThroughCache(file vfs.File, move func() error) error {
	err := move()
	if errors.Is(err, syscall.EINVAL) {
		bypassCache(file, false)
		err = move()
	}
	return err
}

// A quick disk gets several units at once, since every sync has a cost of its own.
const (
	mostUnits = 8
	syncTime  = 4 * time.Millisecond
)

// syncingWriter syncs after every write, so that a sync of the log never finds more ahead of it than
// one unit, or what the disk takes in syncTime. It works one write behind its caller, who prepares the next meanwhile.
type syncingWriter struct {
	root             folder
	file             vfs.File
	offset           int64 // of filling
	units            int   // in the next write
	filling, writing []byte
	result           chan written // of the last write; empty while that is under way
}

type written struct {
	units int // that would have taken syncTime
	err   error
}

func newSyncingWriter(root folder, file vfs.File, offset int64) *syncingWriter {
	w := &syncingWriter{root: root, file: file, offset: offset, units: 1, result: make(chan written, 1)}
	w.result <- written{}
	return w
}

func (w *syncingWriter) Write(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		full := w.units*bulkUnit - int(w.offset%bulkUnit)
		taken := min(len(p)-n, full-len(w.filling))
		w.filling = append(slices.Grow(w.filling, full-len(w.filling)), p[n:n+taken]...)
		n += taken
		if len(w.filling) == full {
			err = w.flush()
		}
	}
	return n, err
}

func (w *syncingWriter) flush() error {
	last := <-w.result
	if last.err != nil || len(w.filling) == 0 {
		w.result <- last
		return last.err
	}
	w.filling, w.writing = w.writing[:0], w.filling
	go w.put(w.writing, w.offset)
	w.offset += int64(len(w.writing))
	w.units = min(max(last.units, 1), mostUnits)
	return nil
}

func (w *syncingWriter) put(data []byte, offset int64) {
	began := time.Now()
	bypassCache(w.file, offset%bulkUnit == 0 && len(data)%bulkUnit == 0)
	err := orThroughCache(w.file, func() error {
		if !w.root.makeRoom(int64(len(data))) {
			return errNoRoom
		}
		if _, err := w.file.WriteAt(data, offset); err != nil {
			return err
		}
		return w.file.SyncData()
	})
	dropCache(w.file)
	units := float64(len(data)) / bulkUnit * float64(syncTime) / float64(max(time.Since(began), 1))
	w.result <- written{int(units), err}
}

func (w *syncingWriter) close() error {
	_ = w.flush() // The result keeps its error.
	return errors.Join((<-w.result).err, w.file.Sync(), w.file.Close())
}

// readsAhead is how many units an aheadReader asks the disk for at once.
const readsAhead = 16

// aheadReader reads a borrowed file from its start, past the cache, and so does its own reading ahead.
type aheadReader struct {
	loan    *loan
	offset  int64       // of the next read to start
	started []*unitRead // in order
	current *unitRead
}

type unitRead struct {
	done           sync.WaitGroup
	buffer, unread []byte
	err            error // follows unread
}

func newAheadReader(l *loan) *aheadReader {
	bypassCache(l.file, true)
	return &aheadReader{loan: l, current: new(unitRead)}
}

func (r *aheadReader) Read(p []byte) (int, error) {
	for len(r.current.unread) == 0 {
		if r.current.err != nil {
			return 0, r.current.err
		}
		for spare := r.current; len(r.started) < readsAhead && r.offset < r.loan.image.Size; spare = new(unitRead) {
			r.start(spare)
		}
		if len(r.started) == 0 {
			return 0, io.EOF
		}
		r.current, r.started = r.started[0], r.started[1:]
		r.current.done.Wait()
	}
	n := copy(p, r.current.unread)
	r.current.unread = r.current.unread[n:]
	return n, nil
}

func (r *aheadReader) start(u *unitRead) {
	offset := r.offset
	r.offset += bulkUnit
	r.started = append(r.started, u)
	u.done.Go(func() {
		u.buffer = slices.Grow(u.buffer[:0], bulkUnit)[:bulkUnit]
		u.err = orThroughCache(r.loan.file, func() error {
			n, err := r.loan.ReadAt(u.buffer, offset)
			u.unread = u.buffer[:n]
			return err
		})
	})
}

func (r *aheadReader) Close() error {
	for _, u := range r.started {
		u.done.Wait()
	}
	return r.loan.Close()
}
