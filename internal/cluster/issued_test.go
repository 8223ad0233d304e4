//go:build unix

package cluster

import (
	"fmt"
	"sync"
	"testing"
)

func TestRevocationsThatAreNotedAtOnceAreAllKept(t *testing.T) {
	const names = 16
	folder := t.TempDir()
	var all sync.WaitGroup
	for i := range names {
		all.Go(func() {
			if err := NoteRevoked(folder, fmt.Sprint("shop", i)); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	if noted, err := NotedRevoked(folder); err != nil || len(noted) != names {
		t.Errorf("got %v, %v", noted, err)
	}
}
