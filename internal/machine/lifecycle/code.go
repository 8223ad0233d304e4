package lifecycle

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/pages"
	"example.com/rulebook/internal/machine/table"
)

// code is a module's bytes. Every module is kept for ever, so the first snapshot
// that meets one packs it, off the command path, and later ones copy the result.
// Only the size and the sum of the plain bytes are replicated, so no digest
// depends on a compressor.
type code struct {
	size uint32
	sum  table.Sum

	packedBytes atomic.Int64 // 0 until it is packed

	mu     sync.Mutex
	plain  []byte        // nil while nobody is likely to ask
	packed *pages.Sealed // its own hash, then a Zstandard frame
}

// ErrDamaged says that memory or a snapshot has spoilt a module, a description or a chunk.
var ErrDamaged = errors.New("a module does not match its hash")

// mostUnpacked keeps a malformed snapshot from asking for any amount of memory.
const mostUnpacked = 1 << 30

// These fail only on bad options.
var (
	packer = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20), zstd.WithEncoderCRC(false))
		return e
	})
	unpacker = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(mostUnpacked))
		return d
	})
)

func pack(plain []byte) []byte {
	frame := packer().EncodeAll(plain, nil)
	var e codec.Encoder
	e.Sum(table.Hash(frame, 0))
	return append(e, frame...)
}

func intact(packed []byte) bool {
	return len(packed) > table.SumBytes && table.Hash(packed[table.SumBytes:], 0) == table.ParseSum(packed[:table.SumBytes])
}

// unpack returns nil for what is damaged.
func unpack(packed []byte) []byte {
	if !intact(packed) {
		return nil
	}
	plain, err := unpacker().DecodeAll(packed[table.SumBytes:], nil)
	if err != nil {
		return nil
	}
	return plain
}

func newCode(plain []byte) *code {
	return &code{size: uint32(len(plain)), sum: table.Hash(plain, 0), plain: plain}
}

// unpackCode reads what writePacked wrote.
func unpackCode(packed []byte) (*code, error) {
	plain := unpack(packed)
	if len(plain) == 0 {
		return nil, ErrDamaged
	}
	c := newCode(plain)
	c.plain, c.packed = nil, pages.Seal(packed)
	c.packedBytes.Store(int64(len(packed)))
	return c, nil
}

// bytes returns the module, or nil if there is none or it is damaged.
func (c *code) bytes() []byte {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.plain == nil {
		c.packed.Lend(func(packed []byte) {
			if plain := unpack(packed); table.Hash(plain, 0) == c.sum {
				c.plain = plain
			}
		})
	}
	return c.plain
}

// writePacked checks both forms against their sums, and passes on the packed
// one. It lets go of the plain one, unless that is still wanted.
func (c *code) writePacked(wanted bool, write func([]byte)) (err error) {
	c.mu.Lock() // but not while packing, since a command may need the bytes
	plain, packed := c.plain, c.packed
	c.mu.Unlock()
	if plain != nil && table.Hash(plain, 0) != c.sum {
		return ErrDamaged
	}
	if packed == nil {
		b := pack(plain)
		// This becomes the only copy, here and on the disk.
		if table.Hash(unpack(b), 0) != c.sum {
			return ErrDamaged
		}
		packed = pages.Seal(b)
		c.packedBytes.Store(int64(len(b)))
	}
	c.mu.Lock()
	if c.packed = packed; !wanted {
		c.plain = nil
	}
	c.mu.Unlock()
	packed.Lend(func(b []byte) {
		if !intact(b) {
			err = ErrDamaged
			return
		}
		write(b)
	})
	return err
}
