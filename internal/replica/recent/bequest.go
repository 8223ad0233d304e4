package recent

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
)

// A bequest carries the writes up to a snapshot to the next process, which gets the later ones by replaying its log.
// It is a run of blocks, each behind this header. An empty block after the snapshot's index ends it.
type blockHeader struct {
	After uint64
	Bytes uint32
	Sum   uint32
}

// mostBlockBytes is above any block's size. It bounds what a damaged header can ask for.
const mostBlockBytes = 64 << 20

// A Snapshot names the state that a bequest leads up to.
type Snapshot struct {
	Place
	Sum string // of its file
}

// sum binds a block to its place, to its snapshot, and to the form of a record.
func (s Snapshot) sum(after uint64, block []byte) uint32 {
	place := binary.AppendUvarint([]byte("feed 1 "+s.Sum), after)
	return crc32.Update(crc32.ChecksumIEEE(place), crc32.IEEETable, block)
}

// Holds reports whether the window has writes from before a snapshot, and all from there up to it. The lane must have stopped.
func (w *Window) Holds(s Snapshot, released Place) bool {
	return w.Oldest() < s.Index && w.reaches(s.Place, released)
}

// Bequeath writes out the writes up to a snapshot that it Holds, and forgets the later ones.
func (w *Window) Bequeath(to io.Writer, s Snapshot) error {
	w.Rewind(s.Index, 0)
	out := bufio.NewWriter(to) // which reports any error at the end
	put := func(after uint64, block []byte) {
		binary.Write(out, binary.LittleEndian, blockHeader{after, uint32(len(block)), s.sum(after, block)})
		out.Write(block)
	}
	var block []byte
	for after := w.Oldest(); after < s.Index; {
		next, _, through, err := w.copyBlock(block[:0], after)
		if err != nil {
			return err
		}
		put(after, next)
		block, after = next, through
	}
	put(s.Index, nil)
	return out.Flush()
}

// Inherit fills a new window from a bequest, before the lane starts. If it fails, the next Load empties the window.
// So does a Load of any other batch than the snapshot's.
func (w *Window) Inherit(from io.Reader, s Snapshot) error {
	in := bufio.NewReader(from)
	for first := true; ; first = false {
		var h blockHeader
		if err := binary.Read(in, binary.LittleEndian, &h); err != nil {
			return err
		}
		block := make([]byte, min(h.Bytes, mostBlockBytes))
		if _, err := io.ReadFull(in, block); err != nil {
			return err
		}
		if s.sum(h.After, block) != h.Sum {
			return errors.New("it is damaged, or leads up to another snapshot")
		}
		switch w.last.index = h.After; {
		case first:
			w.begin(h.After)
		case h.After == s.Index:
			w.Rewind(s.Index, 0) // which readies the open block for more
			w.inherited = s.Batch
			return nil
		default:
			w.seal()
		}
		w.open = block
	}
}
