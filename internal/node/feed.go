package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/recent"
)

// feedName holds the writes up to the snapshot, from a clean stop until the next start.
// It is not synced, since losing it costs only what a crash does.
const feedName = "feed"

func (n *Node) feedFile() (path string, leadsTo recent.Snapshot) {
	s := n.disk.latest()
	return filepath.Join(n.disk.dir, feedName), recent.Snapshot{Place: recent.Place{Batch: s.Meta.Index, Index: s.Meta.Command}, Sum: s.Sum}
}

// inheritFeed must run before the loop does.
func (n *Node) inheritFeed() {
	path, snapshot := n.feedFile()
	file, err := os.Open(path)
	if err == nil {
		err = errors.Join(n.Recent().Inherit(file, snapshot), file.Close(), os.Remove(path))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.log.Warn("cannot use the feed that the last stop saved, so it begins at the snapshot", "error", err)
	}
}

// bequeathFeed must run after the lanes have stopped. A replica whose results or history are in question leaves nothing.
func (n *Node) bequeathFeed() {
	path, snapshot := n.feedFile()
	if s := n.replica.Status(); s.Forks > 0 || s.State == status.Halted || !n.replica.FeedHolds(snapshot) {
		return
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		err = errors.Join(n.Recent().Bequeath(file, snapshot), file.Close())
	}
	if err != nil {
		os.Remove(path)
		n.log.Warn("cannot save the feed, so after a restart it begins at the snapshot", "error", err)
	}
}

// feedBytes returns the size of the feed's window. Beyond eight cores it grows with the traffic that they can take, as far as the memory allows.
func feedBytes(cores int, memory int64) int {
	const usualCores, memoryShare = 8, 64
	usual := replica.DefaultSizes().Feed
	most := int(memory / 8)
	if cores == 1 {
		return min(usual/4, most)
	}
	return min(max(usual, min(usual*cores/usualCores, int(memory/memoryShare))), most)
}
