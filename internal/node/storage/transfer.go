package storage

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A transfer has three parts. The source offers its latest snapshot. The fetcher
// answers with how much of that very file it holds already. The source sends the
// rest. Both ends check every chunk, so damage neither spreads nor is stored.
type (
	offer struct {
		Snapshot *Snapshot `json:"snapshot"` // nil: the source has none
	}
	request struct {
		Offset int64  `json:"offset"`
		Sum    uint64 `json:"sum"` // of the chunk before Offset
	}
)

const (
	// stallLimit ends a transfer whose stream has stopped, if it takes deadlines.
	stallLimit = 10 * time.Second
	// requestLimit leaves the fetcher time to make room, and to check its part.
	requestLimit = patience + time.Minute
)

var (
	validSum   = regexp.MustCompile(`^[0-9a-f]{16}$`)
	errTooSlow = fmt.Errorf("at this pace it would come too late (%w)", context.DeadlineExceeded)
)

// ServeSnapshot sends the latest snapshot to a peer's FetchSnapshot, at the disk's
// pace. If the file proves damaged, it is discarded and the error wraps ErrDamaged.
func (d *Disk) ServeSnapshot(stream io.ReadWriter) error { return d.serve(d.shelf, stream) }

func (d *Disk) serve(s *shelf, stream io.ReadWriter) error {
	defer closeAtEnd(s.ctx, stream)()
	peer := &patientStream{stream, stallLimit}
	file, err := s.borrow()
	if err != nil {
		writeMessage(peer, offer{})
		return err
	}
	defer file.Close()
	snapshot := file.image.Snapshot
	if err := writeMessage(peer, offer{&snapshot}); err != nil {
		return err
	}
	var want request
	if err := readMessage(&patientStream{stream, requestLimit}, &want); err != nil {
		return err
	}
	if want.Offset < 0 || want.Offset > snapshot.Size {
		return fmt.Errorf("the peer asked for byte %d of a snapshot of %d", want.Offset, snapshot.Size)
	}
	err = d.send(peer, file, chain{want.Offset, want.Sum})
	if errors.Is(err, ErrDamaged) {
		return d.scrub(s, file, err)
	}
	return err
}

func (d *Disk) send(peer io.Writer, file *loan, from chain) error {
	file.offset = from.offset
	perSecond := d.transferPace.of(uint64(file.image.Size))
	for chunks := (chunkReader{chain: from, r: file}); chunks.offset < file.image.Size; {
		c, err := chunks.next()
		if err != nil {
			return err
		}
		if err := d.transferPace.wait(d.shelf.ctx, len(c), perSecond); err != nil {
			return err
		}
		if _, err := peer.Write(c); err != nil {
			return err
		}
	}
	return nil
}

// scrub checks a file from its start before it is discarded: a peer that named a
// false place to resume from must not cost us a sound snapshot.
func (d *Disk) scrub(s *shelf, file *loan, suspicion error) error {
	err := d.send(io.Discard, file, chain{})
	if errors.Is(err, ErrDamaged) {
		return errors.Join(err, s.discard(file.image.Snapshot))
	}
	return cmp.Or(err, fmt.Errorf("the peer cannot resume from where it asked (%v)", suspicion))
}

// FetchSnapshot receives a peer's latest snapshot, and makes it ours: verified,
// durable, and the latest whatever we had. After a failure or a crash, the next
// call resumes if it is offered the same file. The error never wraps ErrDamaged,
// and wraps ErrNoSnapshot if the peer has none. The end of ctx closes the stream.
// If ctx has a deadline, it gives up as soon as its pace shows that it would miss that.
func (d *Disk) FetchSnapshot(ctx context.Context, stream io.ReadWriter) (Snapshot, error) {
	return d.shelf.fetchFrom(ctx, stream, 0)
}

// fetchFrom takes only the state of the given order, unless that is 0.
func (s *shelf) fetchFrom(ctx context.Context, stream io.ReadWriter, order uint64) (Snapshot, error) {
	ctx, leave, err := s.enter(ctx)
	if err != nil {
		return Snapshot{}, err
	}
	defer leave()
	defer closeAtEnd(ctx, stream)()
	snapshot, err := s.fetch(ctx, &patientStream{stream, stallLimit}, order)
	if errors.Is(err, ErrDamaged) {
		err = fmt.Errorf("the transfer broke off (%s)", strings.TrimPrefix(err.Error(), ErrDamaged.Error()+": "))
	} else if IsFull(err) {
		err = asFull(err)
	}
	if err != nil {
		return Snapshot{}, fmt.Errorf("fetch a snapshot: %w", cmp.Or(context.Cause(ctx), err))
	}
	return snapshot, nil
}

func (s *shelf) fetch(ctx context.Context, peer io.ReadWriter, order uint64) (Snapshot, error) {
	var offered offer
	if err := readMessage(peer, &offered); err != nil {
		return Snapshot{}, err
	}
	if offered.Snapshot == nil || order != 0 && offered.Snapshot.Meta.Order != order {
		return Snapshot{}, ErrNoSnapshot
	}
	snapshot := *offered.Snapshot
	if !validSum.MatchString(snapshot.Sum) {
		return Snapshot{}, fmt.Errorf("the peer offered the malformed checksum %q", snapshot.Sum)
	}
	partial := partialPrefix + snapshot.Sum
	if err := s.makeRoom(ctx, partial, false); err != nil {
		return Snapshot{}, err
	}
	file, err := s.dir.fs.OpenReadWrite(s.dir.file(partial), vfs.WriteCategoryUnspecified)
	if err != nil {
		return Snapshot{}, err
	}
	have := soundPrefix(ctx, file, snapshot.Size)
	w := newSyncingWriter(s.root, file, have.offset)
	if err = s.dir.sync(); err == nil {
		err = receive(ctx, peer, w, have, snapshot.Size)
	}
	if failure := w.close(); failure != nil {
		// After a failed sync the cache may show bytes that the disk does not hold.
		s.shred(s.dir, partial)
		return Snapshot{}, failure
	}
	if err != nil {
		return Snapshot{}, err
	}
	found, err := s.describe(partial)
	if err != nil || found != snapshot {
		s.shred(s.dir, partial)
		return Snapshot{}, cmp.Or(err, errors.New("the peer sent another file than it offered"))
	}
	return snapshot, s.publish(partial, snapshot)
}

// soundPrefix returns the end of the last sound chunk in a partial file.
func soundPrefix(ctx context.Context, file io.ReaderAt, size int64) chain {
	chunks := chunkReader{r: io.NewSectionReader(file, 0, size)}
	for ctx.Err() == nil {
		if _, err := chunks.next(); err != nil {
			break
		}
	}
	return chunks.chain
}

func receive(ctx context.Context, peer io.ReadWriter, w io.Writer, have chain, size int64) error {
	if err := writeMessage(peer, request{have.offset, have.sum}); err != nil {
		return err
	}
	began := time.Now()
	deadline, hurried := ctx.Deadline()
	for chunks := (chunkReader{chain: have, r: peer}); chunks.offset < size; {
		c, err := chunks.next()
		if err := cmp.Or(context.Cause(ctx), err); err != nil {
			return err
		}
		if _, err := w.Write(c); err != nil {
			return err
		}
		if hurried && tooSlow(float64(chunks.offset-have.offset)/float64(size-have.offset), time.Since(began), deadline.Sub(began)) {
			return errTooSlow
		}
	}
	return nil
}

// tooSlow reports whether the share of a transfer that is done trails the share of its time
// that has gone. A tenth is forgiven, since a slow start may be made up for.
func tooSlow(done float64, took, allowed time.Duration) bool {
	return took.Seconds()/allowed.Seconds() > done+0.1
}

// writeMessage sends v as a chunk on its own.
func writeMessage(w io.Writer, v any) error {
	body, err := json.Marshal(v)
	if err == nil {
		_, err = w.Write(new(chain).seal(append(make([]byte, lengthSize), body...)))
	}
	return err
}

func readMessage(r io.Reader, v any) error {
	c, err := (&chunkReader{r: r}).next()
	if errors.Is(err, ErrDamaged) {
		return errors.New("the peer hung up, or sent nonsense")
	}
	if err != nil {
		return err
	}
	return json.Unmarshal(c.payload(), v)
}

// closeAtEnd unblocks a stream when ctx ends, if it can be closed.
func closeAtEnd(ctx context.Context, stream io.ReadWriter) (stop func() bool) {
	return context.AfterFunc(ctx, func() {
		if c, ok := stream.(io.Closer); ok {
			c.Close()
		}
	})
}

// patientStream gives each read and write a deadline, if the stream takes them.
type patientStream struct {
	stream io.ReadWriter
	limit  time.Duration
}

func (s *patientStream) Read(p []byte) (int, error) {
	s.extend()
	return s.stream.Read(p)
}

// Write goes piece by piece, so that a slow link does not pass for one that has stopped.
func (s *patientStream) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, 64<<10) {
		s.extend()
		n, err := s.stream.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (s *patientStream) extend() {
	if c, ok := s.stream.(interface{ SetDeadline(time.Time) error }); ok {
		c.SetDeadline(time.Now().Add(s.limit))
	}
}
