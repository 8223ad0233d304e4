package node

import (
	"bytes"
	"maps"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNoInstanceSeesAnothersWritesToASharedImage(t *testing.T) {
	const size, at = 1 << 20, 1 << 16
	want := make([]byte, size)
	copy(want[at:], "rules")
	mapper := shareImage(size, maps.All(map[int][]byte{at: []byte("rules")}))
	for range 2 {
		runtime.GC()
		memory, err := mapper()
		if err != nil || !bytes.Equal(memory, want) {
			t.Fatalf("a mapping is not the image: %v", err)
		}
		defer unix.Munmap(memory)
		memory[0], memory[at] = 1, 1
	}
}
