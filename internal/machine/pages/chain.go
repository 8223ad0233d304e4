package pages

import (
	"math/bits"
	"unsafe"
)

// Addr is the place of one byte. It is never zero, and since Size is a multiple
// of 16, appending only multiples of 8 or 16 bytes yields multiples of the same.
type Addr uint64

const offsetBits = 12

func addr(id ID, offset int) Addr { return Addr(id)<<offsetBits | Addr(offset) }

func (a Addr) split() (ID, int) { return ID(a >> offsetBits), int(a & (1<<offsetBits - 1)) }

// Chain is a run of bytes that grows at its end. Its zero value is empty.
type Chain struct {
	// Label is stamped on each page, so that an Addr leads back to it.
	Label int64
	Pages List
	room  uint32 // left in the last page
}

// Start returns the address of the first byte of a chain that is not empty.
func (c *Chain) Start() Addr { return addr(c.Pages.first, 0) }

// Append adds b, which is not empty, to the chain and returns its address.
// Readers of the bytes before it are not disturbed.
func (p *Pool) Append(c *Chain, b []byte) Addr { return p.AppendFrom(nil, c, b) }

// AppendFrom is Append with pages from a stock, which may be nil.
func (p *Pool) AppendFrom(s *Stock, c *Chain, b []byte) Addr {
	if c.room == 0 {
		p.extend(s, c)
	}
	at := addr(c.Pages.last, Size-int(c.room))
	for {
		n := copy(p.data(c.Pages.last)[Size-c.room:], b)
		c.room -= uint32(n)
		if b = b[n:]; len(b) == 0 {
			return at
		}
		p.extend(s, c)
	}
}

func (p *Pool) extend(s *Stock, c *Chain) {
	id := p.TakeFrom(s)
	p.page(id).label = c.Label
	if c.Pages.first == 0 {
		c.Pages.first = id
	} else {
		p.page(c.Pages.last).next = id
	}
	c.Pages.last, c.room = id, Size
	c.Pages.count++
}

// Label returns the label of the chain that holds a.
func (p *Pool) Label(a Addr) int64 {
	id, _ := a.split()
	return p.page(id).label
}

// Peek returns the bytes from a to the end of its page.
func (p *Pool) Peek(a Addr) []byte {
	id, offset := a.split()
	return p.data(id)[offset:]
}

// PeekIfThere is Peek at an address that may be damaged. It returns nil if that is in no page.
func (p *Pool) PeekIfThere(a Addr) []byte {
	id, offset := a.split()
	k := uint(bits.Len32(uint32(id)) - 1)
	if k >= maxChunks || offset >= Size || p.chunks[k] == nil {
		return nil
	}
	return (*[Size]byte)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(p.chunks[k])), uintptr(id^1<<k)*uintptr(pageBytes)))[offset:]
}

// Has reports whether n bytes can be read at an address, which may be damaged.
func (p *Pool) Has(a Addr, n int) bool {
	id, offset := a.split()
	for n += offset; p.exists(id) && offset < Size; id, n = p.page(id).next, n-Size {
		if n <= Size {
			return true
		}
	}
	return false
}

// Read returns the n bytes at a: in place if they lie in one page, and otherwise in *scratch.
func (p *Pool) Read(a Addr, n int, scratch *[]byte) []byte {
	if b := p.Peek(a); n <= len(b) {
		return b[:n:n]
	}
	*scratch = p.Copy((*scratch)[:0], a, n)
	return *scratch
}

// Copy appends the n bytes at a to dst.
func (p *Pool) Copy(dst []byte, a Addr, n int) []byte {
	id, offset := a.split()
	for ; offset+n > Size; id, offset = p.page(id).next, 0 {
		dst = append(dst, p.data(id)[offset:]...)
		n -= Size - offset
	}
	return append(dst, p.data(id)[offset:offset+n]...)
}

// Write overwrites the bytes at a.
func (p *Pool) Write(a Addr, b []byte) {
	for id, offset := a.split(); ; id, offset = p.page(id).next, 0 {
		if b = b[copy(p.data(id)[offset:], b):]; len(b) == 0 {
			return
		}
	}
}

// Skip returns the address n bytes after a. The chain must have a byte there.
func (p *Pool) Skip(a Addr, n int) Addr {
	id, offset := a.split()
	for offset += n; offset >= Size; offset -= Size {
		id = p.page(id).next
	}
	return addr(id, offset)
}
