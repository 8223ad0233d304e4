package storage

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"example.com/rulebook/internal/replica/consensus"
)

const snapshotsDir = testDir + "/snapshots"

func TestSnapshotsOfEverySizeComeBack(t *testing.T) {
	fs := vfs.NewMem()
	for i, size := range []int{0, 1, blockSize - 1, blockSize, 2*readAhead*blockSize + 1} {
		d := openTiny(t, fs)
		s, data := writeState(t, d, uint64(10-i), size)
		check(t, d.Close())
		d = openTiny(t, fs)
		mustBeLatest(t, d, s, data)

		described, file, err := d.OpenSnapshotFile()
		check(t, err)
		meta, r, err := ReadSnapshotFile(file)
		check(t, err)
		check(t, iotest.TestReader(r, data))
		if kept := files(t, fs, snapshotsDir); meta != s.Meta || described != s || len(kept) != 1 {
			t.Fatalf("read %+v and %+v from %v, want %+v", meta, described, kept, s)
		}
		check(t, errors.Join(file.Close(), d.Close()))
	}
}

func TestLargeSnapshotsThatDoNotCompressAreReplaced(t *testing.T) {
	dir := t.TempDir()
	d, err := Open(vfs.Default, dir, testID, nil)
	check(t, err)
	defer d.Close()
	data := noise(1, shredStep+blockSize)
	s, err := d.WriteSnapshot(t.Context(), consensus.SnapshotMeta{}, bytes.NewReader(data))
	check(t, err)
	mustBeLatest(t, d, s, data)
	writeState(t, d, 2, 10)
	if kept := files(t, vfs.Default, dir+"/snapshots"); len(kept) != 1 {
		t.Fatalf("kept %v", kept)
	}
}

type writerTo func(io.Writer) (int64, error)

func (f writerTo) WriteTo(w io.Writer) (int64, error) { return f(w) }

func TestAFailedSnapshotLeavesTheOldOne(t *testing.T) {
	fs := vfs.NewMem()
	d := openTiny(t, fs)
	defer d.Close()
	s, data := writeState(t, d, 1, 100)
	rot := errors.New("a record is damaged")
	ctx, cancel := context.WithCancel(t.Context())
	for _, c := range []struct {
		want  error
		state writerTo
	}{
		{rot, func(w io.Writer) (int64, error) { w.Write(make([]byte, 2*blockSize)); return 0, rot }},
		{context.Canceled, func(w io.Writer) (int64, error) { cancel(); return io.Copy(w, rand.Reader) }},
	} {
		if _, err := d.WriteSnapshot(ctx, s.Meta, c.state); !errors.Is(err, c.want) || len(files(t, fs, snapshotsDir)) != 1 {
			t.Fatalf("got %v, want %v; kept %v", err, c.want, files(t, fs, snapshotsDir))
		}
		mustBeLatest(t, d, s, data)
	}
}

func TestAThirdSnapshotWaitsForTheReaderOfTheFirst(t *testing.T) {
	fs := vfs.NewMem()
	d := openTiny(t, fs)
	defer d.Close()
	first, data := writeState(t, d, 1, 2*blockSize)
	r, err := d.ReadSnapshot(first)
	check(t, err)
	writeState(t, d, 2, 100)
	if _, err := d.ReadSnapshot(first); err != ErrNoSnapshot {
		t.Fatalf("a new reader of a replaced snapshot got %v", err)
	}
	done := make(chan error)
	go func() {
		_, err := d.WriteSnapshot(t.Context(), first.Meta, writerTo(func(io.Writer) (int64, error) {
			if kept := files(t, fs, snapshotsDir); len(kept) > 2 {
				t.Errorf("three at once: %v", kept)
			}
			return 0, nil
		}))
		done <- err
	}()
	check(t, iotest.TestReader(r, data))
	check(t, errors.Join(r.Close(), <-done))
}

func TestADiscardedSnapshotDoesNotUncoverAnOlderOne(t *testing.T) {
	fs := vfs.NewMem()
	d := openTiny(t, fs)
	first, _ := writeState(t, d, 1, 100)
	r, err := d.ReadSnapshot(first)
	check(t, err)
	second, _ := writeState(t, d, 2, 100)
	check(t, errors.Join(d.DiscardSnapshot(second), d.Close(), r.Close()))
	d = openTiny(t, fs)
	defer d.Close()
	if s, ok := d.LatestSnapshot(); ok {
		t.Fatalf("found %+v", s)
	}
}

// wire is the source's end of a transfer. It breaks after limit bytes.
type wire struct {
	net.Conn
	limit, sent int
	before      func(p []byte) // sees, and may change, each write
}

func (w *wire) Write(p []byte) (int, error) {
	if w.before != nil {
		w.before(p)
	}
	n, err := w.Conn.Write(p[:min(len(p), w.limit-w.sent)])
	if w.sent += n; n < len(p) {
		return n, io.ErrClosedPipe
	}
	return n, err
}

func transfer(t *testing.T, from, to *Disk, w *wire) (s Snapshot, fetchErr, serveErr error) {
	near, far := net.Pipe()
	w.Conn = far
	served := make(chan error)
	go func() {
		err := from.ServeSnapshot(w)
		far.Close()
		served <- err
	}()
	s, fetchErr = to.FetchSnapshot(t.Context(), near)
	near.Close()
	if errors.Is(fetchErr, ErrDamaged) {
		t.Fatalf("the fetcher blamed its own disk: %v", fetchErr)
	}
	return s, fetchErr, <-served
}

func TestAnInterruptedTransferResumesAfterACrash(t *testing.T) {
	source, fs := openTiny(t, vfs.NewMem()), vfs.NewCrashableMem()
	defer source.Close()
	want, data := writeState(t, source, 5, 6*blockSize)
	d := openTiny(t, fs)
	old, oldData := writeState(t, d, 9, 100)
	// No attempt carries even a third of the file.
	for attempt := 1; ; attempt++ {
		if _, err, _ := transfer(t, source, d, &wire{limit: int(want.Size) * 3 / 10}); err == nil {
			break
		} else if attempt == 6 {
			t.Fatalf("no progress: %v", err)
		}
		crashed := fs.CrashClone(vfs.CrashCloneCfg{})
		check(t, d.Close())
		fs, d = crashed, openTiny(t, crashed)
		mustBeLatest(t, d, old, oldData)
	}
	crashed := fs.CrashClone(vfs.CrashCloneCfg{})
	check(t, d.Close())
	d = openTiny(t, crashed)
	defer d.Close()
	mustBeLatest(t, d, want, data) // though the old one had a higher index
}

func TestATransferThatWouldBeLateIsGivenUpEarly(t *testing.T) {
	file := encoded(t, noise(1, 20*blockSize))
	for takes, want := range map[time.Duration]error{50 * time.Second: nil, 3 * time.Minute: errTooSlow} {
		synctest.Test(t, func(t *testing.T) { // with a clock of its own
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			peer := struct {
				io.Reader
				io.Writer
			}{slowReader{bytes.NewReader(file), takes / time.Duration(len(file))}, io.Discard}
			if err := receive(ctx, peer, io.Discard, chain{}, int64(len(file))); err != want {
				t.Errorf("a transfer of %v that was given a minute ended with %v", takes, err)
			}
		})
	}
}

type slowReader struct {
	io.Reader
	perByte time.Duration
}

func (r slowReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	time.Sleep(r.perByte * time.Duration(n))
	return n, err
}

func TestCrashAtEveryPointOfAFetch(t *testing.T) {
	t.Parallel()
	size := scaled(6)*blockSize/3 + 100
	source := openTiny(t, vfs.NewMem())
	defer source.Close()
	want, data := writeState(t, source, 5, size)
	c, fs := newCrasher(1)
	d := openTiny(t, fs)
	defer d.Close()
	c.expect(c.now.logs, 0, 5)
	_, fetchErr, serveErr := transfer(t, source, d, &wire{limit: math.MaxInt})
	check(t, errors.Join(fetchErr, serveErr))
	c.verify(t, size, func(d *Disk) {
		_, fetchErr, serveErr := transfer(t, source, d, &wire{limit: math.MaxInt})
		check(t, errors.Join(fetchErr, serveErr))
		mustBeLatest(t, d, want, data)
	})
}

func TestATransferOutlivesItsSnapshot(t *testing.T) {
	fs := vfs.NewMem()
	source, d := openTiny(t, vfs.NewMem()), openTiny(t, fs)
	defer source.Close()
	defer d.Close()
	writeState(t, source, 1, 3*blockSize)
	transfer(t, source, d, &wire{limit: blockSize}) // leaves a part that is of no use
	want, data := writeState(t, source, 2, 3*blockSize)
	replace := sync.OnceFunc(func() {
		if _, err := source.WriteSnapshot(t.Context(), want.Meta, bytes.NewReader(nil)); err != nil {
			t.Error(err)
		}
	})
	_, fetchErr, serveErr := transfer(t, source, d, &wire{limit: math.MaxInt, before: func([]byte) { replace() }})
	check(t, errors.Join(fetchErr, serveErr))
	mustBeLatest(t, d, want, data)
	if kept := files(t, fs, snapshotsDir); len(kept) != 1 {
		t.Fatalf("kept %v", kept)
	}
}

func TestDamageDoesNotSpread(t *testing.T) {
	fs := vfs.NewMem()
	source, d := openTiny(t, fs), openTiny(t, vfs.NewMem())
	defer source.Close()
	defer d.Close()
	s, data := writeState(t, source, 1, 3*blockSize)

	garble := func(p []byte) {
		if len(p) > 1000 {
			p[999]++
		}
	}
	if _, err, _ := transfer(t, source, d, &wire{limit: math.MaxInt, before: garble}); err == nil {
		t.Fatal("damage on the way was accepted")
	}

	near, far := net.Pipe()
	go func() { readMessage(far, new(offer)); writeMessage(far, request{Offset: 77}) }()
	mustMention(t, source.ServeSnapshot(near), "cannot resume")
	mustBeLatest(t, source, s, data)

	edit(t, fs, snapshotsDir+"/"+imageName(1), func(file []byte) []byte { file[len(file)/2]++; return file })
	if _, fetchErr, serveErr := transfer(t, source, d, &wire{limit: math.MaxInt}); fetchErr == nil || !errors.Is(serveErr, ErrDamaged) {
		t.Fatalf("fetching a damaged snapshot: %v; serving it: %v", fetchErr, serveErr)
	}
	if _, err, _ := transfer(t, source, d, &wire{limit: math.MaxInt}); !errors.Is(err, ErrNoSnapshot) {
		t.Fatalf("the damaged snapshot is still offered: %v", err)
	}
}

func TestCloseEndsATransferThatHasStalled(t *testing.T) {
	d := openTiny(t, vfs.NewMem())
	near, far := net.Pipe()
	go func() {
		far.Write([]byte{0}) // returns once the fetch is under way
		d.Close()
	}()
	if _, err := d.FetchSnapshot(t.Context(), near); !errors.Is(err, ErrClosed) {
		t.Fatalf("got %v", err)
	}
}

func TestPacerKeepsItsRateAndSavesUpLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond = 1 << 28
		p := pacer{Rate: Rate{Least: perSecond}}
		takes := func(bytes int) time.Duration {
			began := time.Now()
			for range bytes / blockSize {
				check(t, p.wait(t.Context(), blockSize, perSecond))
			}
			return time.Since(began).Round(10 * time.Microsecond)
		}
		takes(blockSize)
		time.Sleep(time.Hour)
		got := []time.Duration{takes(perSecond / 2), takes(perSecond / 2)}
		if want := []time.Duration{time.Second/2 - paceSlack, time.Second / 2}; !slices.Equal(got, want) {
			t.Fatalf("waits of %v, want %v", got, want)
		}
	})
}

func encoded(t testing.TB, data []byte) []byte {
	var file bytes.Buffer
	check(t, WriteSnapshotFile(&file, consensus.SnapshotMeta{}, bytes.NewReader(data)))
	return file.Bytes()
}

func decode(file []byte) ([]byte, error) {
	_, r, err := ReadSnapshotFile(bytes.NewReader(file))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}

func TestEveryBitAndEveryCutOfASnapshotIsNoticed(t *testing.T) {
	_, data := state(1, 600)
	file := encoded(t, data)
	harmed := [][]byte{append(slices.Clone(file), 0)}
	for bit := range 8 * len(file) {
		flipped := slices.Clone(file)
		flipped[bit/8] ^= 1 << (bit % 8)
		harmed = append(harmed, flipped, file[:bit/8])
	}
	for i, file := range harmed {
		if got, err := decode(file); !errors.Is(err, ErrDamaged) || !bytes.HasPrefix(data, got) {
			t.Fatalf("case %d: %d bytes, %v", i, len(got), err)
		}
	}
}

func TestACutSnapshotSaysWhereItEnds(t *testing.T) {
	_, data := state(1, 600)
	_, err := decode(encoded(t, data)[:300])
	mustMention(t, err, "after byte 300")
}

// The input is tried as a file, and as a block behind sound checksums.
func FuzzSnapshotReader(f *testing.F) {
	f.Add(encoded(f, []byte("a state")))
	f.Add(s2.Encode(nil, make([]byte, 1000)))
	header := []byte(`{"format": "` + snapshotFormat + `"}`)
	f.Fuzz(func(t *testing.T, input []byte) {
		if _, err := decode(input); err == nil {
			_, err := describe(bytes.NewReader(input), int64(len(input)))
			check(t, err)
		}
		var at chain
		var file []byte
		for _, payload := range [][]byte{header, input, nil} {
			file = append(file, at.seal(append(make([]byte, lengthSize), payload...))...)
		}
		if got, err := decode(file); len(got) > blockSize || err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatalf("%d bytes, %v", len(got), err)
		}
	})
}
