package node

import (
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"sync"

	"example.com/rulebook/internal/durable"
	"example.com/rulebook/internal/replica"
)

// owedFile carries the revocations that a voter owes to its next boot, which may be the first to lead after an override.
type owedFile struct {
	sync.Mutex // held from asking the replica until the file is written
	path       string
	count      int // on the loop: how many the last save was begun for
}

// RevokeFirst has this voter revoke some names for an operator, before it next orders anything else.
func (n *Node) RevokeFirst(by string, names []string) (err error) {
	owed := replica.Owed{}
	for _, name := range names {
		if name != by {
			owed[name] = by
		}
	}
	closed := n.ask(func() { err = n.replica.Owe(owed) })
	return errors.Join(closed, err)
}

// recallOwed comes before the loop starts.
func (n *Node) recallOwed(folder string) {
	n.owed.path = filepath.Join(folder, "revoke-first")
	var owed replica.Owed
	text, err := durable.ReadChecked(n.owed.path)
	if err == nil {
		err = json.Unmarshal(text, &owed)
	}
	if err == nil {
		n.owed.count, err = len(owed), n.replica.Owe(owed)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.log.Warn("cannot read which names an override was to revoke again; check them in `rulebook status`", "error", err)
	}
}

// followOwed runs on the loop.
func (n *Node) followOwed() {
	if len(n.replica.Owed()) == n.owed.count {
		return
	}
	n.owed.count = len(n.replica.Owed())
	n.revoked.saving.Go(func() {
		n.saveUntilDone("cannot save which names an override is to revoke again, so a restart may forget them", func() error {
			n.owed.Lock()
			defer n.owed.Unlock()
			var text []byte
			if n.ask(func() { text, _ = json.Marshal(n.replica.Owed()) }) != nil { // plain data cannot fail
				return nil // the node is closing
			}
			return durable.WriteChecked(n.owed.path, text)
		})
	})
}
