//go:build !linux

package node

import (
	"iter"

	"example.com/rulebook/internal/sandbox"
)

// shareImage leaves each instance to copy its module's image.
func shareImage(int, iter.Seq2[int, []byte]) sandbox.Mapper { return nil }
