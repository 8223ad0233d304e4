package storage

import (
	"bytes"
	"slices"
	"testing"
)

func TestBlocksAreCodedAlikeWithAndWithoutVectors(t *testing.T) {
	if !hasVectors {
		t.Skip("this processor has none")
	}
	defer func() { hasVectors = true }()
	l, plain := learn(wordy(1, 1<<18)), slices.Concat(wordy(1, 1<<19), randomBytes(3000), make([]byte, 3000), wordy(2, 3001))
	with := l.code(nil, plain, new([]byte))
	hasVectors = false
	if !bytes.Equal(with, l.code(nil, plain, new([]byte))) {
		t.Error("the blocks differ")
	}
	if got, err := l.expand(nil, with); err != nil || !bytes.Equal(got, plain) {
		t.Errorf("it came back as other bytes, with %v", err)
	}
}
