package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/cluster"
)

// votersName is a copy of the cluster file in the data folder, with the latest voters that the replica has
// heard of. It lets a replica find its peers while it is still loading its state. Losing it costs only time.
const votersName = "voters.json"

// LatestFile returns a cluster file with the changes of voters that the replica in a data folder has heard of.
func LatestFile(f cluster.File, data string) (cluster.File, error) {
	saved, err := cluster.Load(filepath.Join(data, votersName))
	switch {
	case errors.Is(err, fs.ErrNotExist) || err == nil && saved.ID != f.ID:
		return f, nil
	case err != nil:
		return f, err
	}
	return f.Following(saved.Voters()), nil
}

func openBook(cfg Config) (*cluster.Book, error) {
	f, err := LatestFile(cfg.File, cfg.Data)
	if err != nil {
		cfg.Log.Warn("cannot read the latest voters, so they must be learned again from the others", "error", err)
	}
	if cfg.removedFrom(f) {
		return nil, fmt.Errorf("replica %s was removed from the cluster, and its name is never used again. Once `rulebook voters` confirms that, its folder can be deleted. "+
			"To use this machine again, see `rulebook voters add --help`", cfg.Who().Name)
	}
	return cluster.NewBook(f), nil
}

func (c Config) removedFrom(f cluster.File) bool {
	return c.Self != 0 && (f.Voter(c.Self).Stage == voters.Removed || f.Voter(c.Self).Name != c.Who().Name)
}

// Book returns the cluster file, as it follows the changes of voters.
func (n *Node) Book() *cluster.Book { return n.book }

// Removed is closed once this voter has learned that it was removed. The node should then be closed.
func (n *Node) Removed() <-chan struct{} { return n.removed }

// shareVoters runs on the loop, after anything that may have released a command.
func (n *Node) shareVoters() {
	if f := &n.replica.File; f.Revision != n.shared {
		n.shared = f.Revision
		n.book.Follow(f.Voters())
	}
}

// followBook passes on each change of voters, whether it came from the log or from a peer.
func (n *Node) followBook(ctx context.Context, cfg Config) {
	ctx, done := context.WithCancel(ctx)
	defer done()
	n.book.Each(ctx, func(f cluster.File) {
		if f.Revision == (voters.Revision{}) {
			return
		}
		if err := f.Save(filepath.Join(cfg.Data, votersName)); err != nil {
			n.log.Error("cannot save the latest voters, so after a restart they must be learned again from the others", "error", err)
		}
		if cfg.removedFrom(f) {
			close(n.removed)
			done()
			return
		}
		n.events.put(func() { n.replica.Follow(f.Voters()) })
	})
}
