package node

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"

	"example.com/rulebook/internal/durable"
)

const (
	// sightingsName holds the book's sightings of observers.
	sightingsName      = "observers.json"
	saveSightingsEvery = 5 * time.Second
)

// keepSightings carries the addresses of observers from one boot to the next.
func (n *Node) keepSightings(ctx context.Context, folder string) {
	var saved map[string]string
	path := filepath.Join(folder, sightingsName)
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.log.Warn("cannot read where observers were seen, so that must be learned again from the others", "error", err)
	}
	n.book.Observers.Hear(saved)
	for tick := time.Tick(saveSightingsEvery); ctx.Err() == nil; {
		select {
		case <-tick:
		case <-ctx.Done():
		}
		if seen := n.book.Observers.All(); !maps.Equal(seen, saved) {
			text, _ := json.Marshal(seen) // plain data cannot fail
			if err := durable.OS.WriteFile(path, text, 0o644); err != nil {
				n.log.Error("cannot save where observers were seen, so after a restart that must be learned again from the others", "error", err)
			} else {
				saved = seen
			}
		}
	}
}
