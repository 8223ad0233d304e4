package mirror

import (
	"bytes"
	"context"
	"io"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/klauspost/compress/zstd"
)

// Rows wait in memory as text for COPY. That repeats a call's arguments for each of its keys, and a recount or a census
// has a row for every entry. So long text is compressed, which leaves little more than the commands or the keys themselves took.

// blockBytes is more than the text of an ordinary chunk, which therefore stays as it is.
const blockBytes = 4 << 20

// These fail only for options that are not valid.
var (
	packer = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithLowerEncoderMem(true))
		return e
	})
	unpacker = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
		return d
	})
)

// A block is some whole rows.
type block struct {
	bytes  []byte
	packed bool
}

// A draft collects rows in blocks.
type draft struct {
	blocks []block
	tail   []byte // to which the next row is appended
	size   int    // of the text in the blocks
}

// keep takes the tail with a row more.
func (d *draft) keep(tail []byte) {
	if d.tail = tail; len(tail) >= blockBytes {
		d.endBlock(packer().EncodeAll(tail, nil), true)
	}
}

func (d *draft) endBlock(b []byte, packed bool) {
	d.blocks, d.size, d.tail = append(d.blocks, block{bytes.Clone(b), packed}), d.size+len(d.tail), d.tail[:0]
}

// finish returns all the rows, and the size of their text. The draft is then empty, and can be used again.
func (d *draft) finish() (blocks []block, size int) {
	if len(d.tail) > 0 {
		d.endBlock(d.tail, false)
	}
	blocks, size = d.blocks, d.size
	*d = draft{tail: d.tail}
	return blocks, size
}

// A blockReader gives the text of some blocks in turn.
type blockReader struct {
	blocks       []block
	rest, buffer []byte
}

func (r *blockReader) Read(p []byte) (n int, err error) {
	if len(r.rest) == 0 {
		if len(r.blocks) == 0 {
			return 0, io.EOF
		}
		next := r.blocks[0]
		if r.rest, r.blocks = next.bytes, r.blocks[1:]; next.packed {
			r.buffer, err = unpacker().DecodeAll(next.bytes, r.buffer[:0])
			r.rest = r.buffer
		}
	}
	n = copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, err
}

func copyIn(ctx context.Context, session *pgx.Conn, table string, blocks []block) (err error) {
	if len(blocks) > 0 {
		_, err = session.PgConn().CopyFrom(ctx, &blockReader{blocks: blocks}, "COPY "+table+" FROM STDIN")
	}
	return err
}
