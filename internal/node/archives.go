package node

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"example.com/rulebook/internal/durable"
	"example.com/rulebook/internal/replica"
)

// rememberEvery is how often the archives' positions are saved. An old one does no harm, since the replica then keeps more log.
const rememberEvery = 10 * time.Second

// archiveFile carries the archives that a replica knows of to its next boot.
type archiveFile struct {
	sync.Mutex // held from asking the replica until the file is written
	path       string
	count      int
	savedAt    time.Time
	saving     sync.WaitGroup
}

// recallArchives returns those in the data folder.
func (n *Node) recallArchives(folder string) (known []replica.ArchiveReport) {
	n.archives.path = filepath.Join(folder, "archives.json")
	text, err := os.ReadFile(n.archives.path)
	if err == nil {
		err = json.Unmarshal(text, &known)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.log.Warn("cannot read which archives there are, so it keeps no log for one until its archiver reports", "error", err)
	}
	n.archives.count = len(known)
	return known
}

// ReportArchive takes an archiver's word on how far it has got.
func (n *Node) ReportArchive(report replica.ArchiveReport) (part replica.ReleasedLog, err error) {
	n.archives.Lock()
	defer n.archives.Unlock()
	var known []replica.ArchiveReport
	if err := n.ask(func() { part, known = n.replica.ReportArchive(report), n.replica.Archives() }); err != nil {
		return part, err
	}
	if len(known) != n.archives.count || len(known) > 0 && time.Since(n.archives.savedAt) >= rememberEvery {
		if err := n.archives.save(known); err != nil {
			n.log.Error("cannot save which archives there are, so a restart may forget one. The next report tries again", "error", err)
		}
	}
	return part, nil
}

// RetireArchive forgets the archive in a place for good, and reports whether there was one.
func (n *Node) RetireArchive(name string) (found bool, err error) {
	n.archives.Lock()
	defer n.archives.Unlock()
	var known []replica.ArchiveReport
	if err := n.ask(func() { found, known = n.replica.RetireArchive(name), n.replica.Archives() }); err != nil {
		return false, err
	}
	return found, n.archives.save(known)
}

// saveArchives saves those that the replica knows of, in the background. It is called on the loop.
func (n *Node) saveArchives() {
	n.archives.saving.Go(func() {
		n.saveUntilDone("cannot save which archives there are, so a restart may forget one", func() error {
			n.archives.Lock()
			defer n.archives.Unlock()
			var known []replica.ArchiveReport
			if n.ask(func() { known = n.replica.Archives() }) != nil {
				return nil // the node is closing
			}
			return n.archives.save(known)
		})
	})
}

func (f *archiveFile) save(known []replica.ArchiveReport) error {
	text, _ := json.Marshal(known) // plain data cannot fail
	if err := durable.OS.WriteFile(f.path, text, 0o600); err != nil {
		return err
	}
	f.count, f.savedAt = len(known), time.Now()
	return nil
}
