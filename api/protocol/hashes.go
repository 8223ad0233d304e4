package protocol

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// ChunkSize is the length of every chunk of a module but the last.
const ChunkSize = 64 << 10

// Hash is the SHA-256 of a module.
type Hash [32]byte

// HashOf returns the hash of a module.
func HashOf(module []byte) Hash { return sha256.Sum256(module) }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText writes the hash in hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (h *Hash) UnmarshalText(text []byte) error { return unhex(h[:], text) }

// Digest sums up the whole replicated state.
type Digest [16]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// MarshalText writes the digest in hexadecimal.
func (d Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (d *Digest) UnmarshalText(text []byte) error { return unhex(d[:], text) }

func unhex(dst, text []byte) error {
	if len(text) != 2*len(dst) {
		return fmt.Errorf("%q is not %d hexadecimal digits", text, 2*len(dst))
	}
	_, err := hex.Decode(dst, text)
	return err
}
