package storage

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/replica/consensus"
)

// pieced is a divisibleState that may claim any size.
type pieced struct {
	io.WriterTo
	pieces          []table.Piece
	size, overtaken uint64
}

func (p *pieced) Size() uint64      { return p.size }
func (p *pieced) Overtaken() uint64 { return p.overtaken }

func (p *pieced) Pieces() table.Pieces {
	return func() (piece table.Piece, err error) {
		if len(p.pieces) == 0 {
			return piece, io.EOF
		}
		piece, p.pieces = p.pieces[0], p.pieces[1:]
		return piece, nil
	}
}

func TestPiecesAreWrittenInOrderHoweverTheyAreFilled(t *testing.T) {
	rot := errors.New("rot")
	for _, fails := range []int{-1, 0, 7, 19} {
		synctest.Test(t, func(t *testing.T) {
			var state pieced
			var want []byte
			var filling atomic.Int32
			done := 0
			for i := range 20 {
				data := bytes.Repeat([]byte{byte(i)}, []int{100, 0, 2*blockSize + 1, blockSize}[i%4])
				want = append(want, data...)
				fill := func(dst []byte) ([]byte, error) {
					filling.Add(1)
					defer filling.Add(-1)
					time.Sleep(time.Duration(i*7%5) * time.Second)
					if i == fails {
						return nil, rot
					}
					return append(dst, data...), nil
				}
				state.pieces = append(state.pieces, table.Piece{Fill: fill, Done: func() error {
					if done != i || i == fails {
						t.Errorf("piece %d is done after %d others, and %d fails", i, done, fails)
					}
					done++
					return nil
				}})
			}
			var file bytes.Buffer
			err := WriteSnapshotFile(&file, consensus.SnapshotMeta{}, &state)
			got, unreadable := decode(file.Bytes())
			switch {
			case filling.Load() > 0:
				t.Error("it has returned while it reads the state")
			case fails < 0 && (errors.Join(err, unreadable) != nil || !bytes.Equal(got, want)):
				t.Errorf("it wrote %d bytes for %d: %v, %v", len(got), len(want), err, unreadable)
			case fails >= 0 && (err != rot || !errors.Is(unreadable, ErrDamaged)):
				t.Errorf("piece %d failed; writing says %v, and reading %v", fails, err, unreadable)
			}
		})
	}
}

func TestThePaceFollowsTheMachineTheStateAndTheSweep(t *testing.T) {
	for _, c := range []struct {
		cores           int
		size, overtaken uint64
		want            float64
	}{
		{1, 2e9, 0, 60e6}, {2, 30e9, 0, 350e6}, {32, 2e9, 0, 350e6}, {16, 30e9, 0, 1000e6}, {16, 90e9, 0, 1200e6},
		{8, 6.4e9, 0.2e9, 3 * 350e6},
	} {
		synctest.Test(t, func(t *testing.T) {
			const pieces = 50
			zeros := make([]byte, blockSize)
			piece := table.PieceOf(func([]byte) ([]byte, error) { return zeros, nil })
			state := &pieced{pieces: slices.Repeat([]table.Piece{piece}, pieces), size: c.size, overtaken: c.overtaken}
			began := time.Now()
			_, err := encodeSnapshot(t.Context(), io.Discard, consensus.SnapshotMeta{}, state, &pacer{Rate: PaceFor(c.cores).Write})
			check(t, err)
			want := time.Duration(pieces * blockSize / c.want * float64(time.Second))
			if took := time.Since(began); took > want+time.Millisecond || took < want-paceSlack {
				t.Errorf("%+v: it took %v, want %v", c, took, want)
			}
		})
	}
}

// Only a real file can be written past the cache, and a copy may resume at any byte.
func TestARealFileIsWrittenFromAnyOffset(t *testing.T) {
	want := noise(1, 4*bulkUnit+77)
	for _, offset := range []int{0, 13, bulkUnit, 4*bulkUnit + 1} {
		path := filepath.Join(t.TempDir(), "file")
		check(t, os.WriteFile(path, want[:offset], 0o600))
		file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		check(t, err)
		w := newSyncingWriter(folder{vfs.NewMem(), "."}, file, int64(offset))
		for part := range slices.Chunk(want[offset:], 300_001) {
			_, err := w.Write(part)
			check(t, err)
		}
		check(t, w.close())
		if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
			t.Errorf("from %d on, it wrote %d other bytes: %v", offset, len(got), err)
		}
	}
}

// fussyFile refuses the first read and the first write at each offset, as a kernel does that wants another alignment.
type fussyFile struct {
	vfs.File
	reads, writes sync.Map
}

func (f *fussyFile) ReadAt(p []byte, offset int64) (int, error) {
	if _, again := f.reads.LoadOrStore(offset, true); !again {
		return 0, &os.PathError{Op: "read", Err: syscall.EINVAL}
	}
	return f.File.ReadAt(p, offset)
}

func (f *fussyFile) WriteAt(p []byte, offset int64) (int, error) {
	if _, again := f.writes.LoadOrStore(offset, true); !again {
		return 0, &os.PathError{Op: "write", Err: syscall.EINVAL}
	}
	return f.File.WriteAt(p, offset)
}

func TestAFileThatRefusesDirectAccessGoesThroughTheCache(t *testing.T) {
	want := noise(1, (readsAhead+2)*bulkUnit+77)
	path := filepath.Join(t.TempDir(), "file")
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	check(t, err)
	w := newSyncingWriter(folder{vfs.NewMem(), "."}, &fussyFile{File: file}, 0)
	_, err = w.Write(want)
	check(t, errors.Join(err, w.close()))

	file, err = vfs.Default.Open(path)
	check(t, err)
	r := newAheadReader(&loan{image: &image{Snapshot: Snapshot{Size: int64(len(want))}}, file: &fussyFile{File: file}, giveBack: func() {}})
	got, err := io.ReadAll(r)
	if check(t, errors.Join(err, r.Close())); !bytes.Equal(got, want) {
		t.Errorf("it read %d other bytes", len(got))
	}
}
