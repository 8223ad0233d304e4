package server

import (
	"bytes"
	"compress/flate"
	"sync"
)

// deflated compresses each description once. After an upgrade every stream sends one at the same moment, and answers wait behind them.
type deflated struct {
	mu     sync.Mutex
	packed map[string][]byte
}

func (d *deflated) of(plain []byte) []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	if packed := d.packed[string(plain)]; packed != nil {
		return packed
	}
	if d.packed == nil {
		d.packed = map[string][]byte{}
	}
	packed := deflate(plain)
	d.packed[string(plain)] = packed
	return packed
}

func deflate(plain []byte) []byte {
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.DefaultCompression) // Neither this level nor a buffer can fail.
	w.Write(plain)
	w.Close()
	return packed.Bytes()
}
