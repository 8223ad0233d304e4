package framed

import (
	"slices"
	"sync"
)

// keptBytes is the size of the smallest buffer.
const keptBytes = 4 << 10

// bufferSizes grow by a quarter, so a message holds little more memory than a budget counts for it. A larger message gets a buffer of its own.
var bufferSizes = func() (sizes [24]int) {
	sizes[0] = keptBytes
	for i := range sizes[1:] {
		sizes[i+1] = sizes[i] + sizes[i]/4
	}
	return sizes
}()

// buffers are shared by all connections. One of a connection's own would have left the processor's cache between two messages.
var buffers [len(bufferSizes)]sync.Pool

// A buffer serves one message at a time.
type buffer struct {
	bytes []byte
	pool  *sync.Pool // or nil
}

func takeBuffer(size int) *buffer {
	class, _ := slices.BinarySearch(bufferSizes[:], size)
	if class == len(buffers) {
		return &buffer{bytes: make([]byte, size)}
	}
	if b, ok := buffers[class].Get().(*buffer); ok {
		return b
	}
	return &buffer{make([]byte, bufferSizes[class]), &buffers[class]}
}

func (b *buffer) giveBack() {
	if b.pool != nil {
		b.pool.Put(b)
	}
}
