package storage

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/size"
)

// A divisibleState, such as a *machine.Snapshot, is read by many goroutines at once. Any other is only compressed by them.
type divisibleState interface {
	Pieces() table.Pieces
	Size() uint64
	Overtaken() uint64
}

// WriteSnapshotFile writes what ReadSnapshotFile reads, on all cores.
func WriteSnapshotFile(w io.Writer, meta consensus.SnapshotMeta, state io.WriterTo) error {
	_, err := encodeSnapshot(context.Background(), w, meta, state, new(pacer))
	return err
}

// encodeSnapshot writes a snapshot's file, one chunk to each Write, and returns its end.
func encodeSnapshot(ctx context.Context, w io.Writer, meta consensus.SnapshotMeta, state io.WriterTo, pace *pacer) (chain, error) {
	header, err := json.Marshal(snapshotHeader{snapshotFormat, meta})
	if err != nil {
		return chain{}, err
	}
	e := &encoder{ctx: ctx, w: w, pace: pace, width: widthAt(pace)}
	if release.SnapshotsHaveLexicons.At(meta.Level) {
		e.chooser = new(chooser)
	}
	defer e.abandon()
	if err := e.emit(append(make([]byte, lengthSize), header...)); err != nil {
		return chain{}, err
	}
	if err := e.startAll(state); err != nil {
		return chain{}, err
	}
	for len(e.started) > 0 {
		if _, err := e.finish(); err != nil {
			return chain{}, err
		}
	}
	err = e.emit(make([]byte, lengthSize))
	return e.chain, err
}

// widthAt returns how many pieces are made at once. Beside commands, the pace keeps most of those waiting.
func widthAt(pace *pacer) int {
	switch {
	case size.Small():
		return 1
	case pace.unlimited():
		return 2 * size.Cores() // so that no core waits for a slow piece
	}
	return max(size.Cores()/2, 2)
}

// An encoder fills and compresses each piece on a goroutine of its own, and writes them out in order.
type encoder struct {
	chain
	ctx     context.Context
	w       io.Writer
	pace    *pacer
	state   divisibleState // or nil
	width   int
	started []*packing // oldest first
	chooser *chooser   // nil if all blocks must be in s2
	lexicon *lexicon   // the last one in the file
}

// A packing is a piece on its way to becoming blocks. Only a large one becomes several.
type packing struct {
	piece          table.Piece
	done           sync.WaitGroup
	lexicon        *lexicon // or nil
	plain, scratch []byte
	blocks         [][]byte // each after room for a length
	err            error
}

func (p *packing) pack() {
	p.blocks = p.blocks[:0]
	if p.plain, p.err = p.piece.Fill(p.plain[:0]); p.err != nil {
		return
	}
	for plain := range slices.Chunk(p.plain, blockSize) {
		last := len(p.blocks)
		p.blocks = slices.Grow(p.blocks, 1)[:last+1]
		p.blocks[last] = p.compress(p.blocks[last], plain)
	}
}

// compress makes a block in a buffer's memory.
func (p *packing) compress(buffer, plain []byte) []byte {
	block := slices.Grow(buffer[:0], lengthSize+s2.MaxEncodedLen(len(plain))+sumSize)[:lengthSize]
	if p.lexicon != nil {
		if block = p.lexicon.code(block, plain, &p.scratch); len(block) <= len(plain) {
			return block
		}
	}
	payload := s2.Encode(block[lengthSize:cap(block)], plain) // fits, so it is in place
	return block[:lengthSize+len(payload)]
}

func (e *encoder) startAll(state io.WriterTo) error {
	if e.state, _ = state.(divisibleState); e.state == nil {
		w := bufio.NewWriterSize(e, blockSize)
		if _, err := state.WriteTo(w); err != nil {
			return err
		}
		return w.Flush()
	}
	for next := e.state.Pieces(); ; {
		piece, err := next()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return e.firstError(err)
		}
		if err := e.start(piece); err != nil {
			return err
		}
	}
}

// firstError prefers the error of an earlier piece, which may say more of the same damage.
func (e *encoder) firstError(later error) error {
	for _, p := range e.started {
		if p.done.Wait(); p.err != nil {
			return p.err
		}
	}
	return later
}

// Write makes pieces of a state that has none.
func (e *encoder) Write(b []byte) (int, error) {
	for block := range slices.Chunk(b, blockSize) {
		block = slices.Clone(block)
		if err := e.start(table.PieceOf(func([]byte) ([]byte, error) { return block, nil })); err != nil {
			return 0, err
		}
	}
	return len(b), nil
}

func (e *encoder) start(piece table.Piece) (err error) {
	p := new(packing)
	if len(e.started) == e.width {
		if p, err = e.finish(); err != nil {
			return err
		}
	}
	if p.piece = piece; e.chooser != nil {
		p.lexicon = e.chooser.lexicon
	}
	e.started = append(e.started, p)
	if e.width == 1 {
		p.pack() // on the caller's thread, which may have a low priority
	} else {
		p.done.Go(p.pack)
	}
	return nil
}

// finish writes out the oldest piece, and returns its memory for another.
func (e *encoder) finish() (*packing, error) {
	p := e.started[0]
	e.started = e.started[1:]
	if p.done.Wait(); p.err != nil {
		return nil, p.err
	}
	if err := p.piece.Done(); err != nil {
		return nil, err
	}
	if p.lexicon != nil && p.lexicon != e.lexicon {
		e.lexicon = p.lexicon
		if err := e.emit(p.lexicon.appendTo(make([]byte, lengthSize))); err != nil {
			return nil, err
		}
	}
	if e.chooser != nil {
		e.chooser.follow(p.plain)
	}
	for i, block := range p.blocks {
		if err := e.pace.wait(e.ctx, min(len(p.plain)-i*blockSize, blockSize), e.perSecond()); err != nil {
			return nil, err
		}
		if err := e.emit(block); err != nil {
			return nil, err
		}
	}
	return p, nil
}

func (e *encoder) perSecond() float64 {
	if e.state == nil {
		return e.pace.Least
	}
	return e.pace.of(e.state.Size()) * haste(e.state.Overtaken(), e.state.Size())
}

func (e *encoder) emit(buffer []byte) error {
	_, err := e.w.Write(e.seal(buffer))
	return err
}

// abandon waits until no goroutine reads the state.
func (e *encoder) abandon() {
	for _, p := range e.started {
		p.done.Wait()
	}
}
