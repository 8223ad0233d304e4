package node

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/consensus"
)

// History names the history that holds every command released here so far.
func (n *Node) History() string { return n.replica.History() }

// SnapshotFile returns the latest snapshot's file, however old. It needs no majority.
func (n *Node) SnapshotFile() (io.ReadCloser, error) {
	_, file, err := n.disk.OpenSnapshotFile()
	return file, err
}

// ReadLog returns a part of the log, as replica.Replica.ReadLog does. It needs no majority.
func (n *Node) ReadLog(from uint64, through consensus.Position) (part replica.LogPart, err error) {
	closed := n.ask(func() { part, err = n.replica.ReadLog(from, through) })
	if part.Unread != (replica.Unread{}) {
		part.Batches, err = n.readUnread(part.Unread)
	}
	return part, errors.Join(closed, err)
}

// ReadReleased returns the next batches for an archiver.
func (n *Node) ReadReleased(after consensus.Position) (part replica.ReleasedLog, err error) {
	closed := n.ask(func() { part = n.replica.ReadReleased(after) })
	if part.Unread != (replica.Unread{}) {
		part.Batches, err = n.readUnread(part.Unread)
	}
	return part, errors.Join(closed, err)
}

// readUnread gives up on a disk that hangs, since its replica still looks alive to the client.
func (n *Node) readUnread(u replica.Unread) ([]consensus.Batch, error) {
	var batches []consensus.Batch
	read := make(chan error, 1)
	n.events.put(func() {
		n.replica.ReadUnread(u, func(found []consensus.Batch, err error) { batches = found; read <- err })
	})
	select {
	case err := <-read:
		return batches, err
	case <-n.stopped:
		return nil, errClosed
	case <-time.After(replica.LongestRead):
		return nil, replica.ErrReadHangs
	}
}

// Rejoin prepares to give up a history that the cluster's contradicts. After restart, Close moves
// the log and the snapshot to the returned folder, so that the next start is on a blank disk.
func (n *Node) Rejoin() (folder string, restart func(), err error) {
	s := n.Status()
	if !s.Parted {
		return "", nil, fmt.Errorf("replica %s holds nothing that the cluster's history contradicts, and nothing was changed", n.name)
	}
	name := fmt.Sprintf("history-%s-%s", s.History, time.Now().UTC().Format(fileTime))
	folder = filepath.Join(n.disk.dir, name)
	return folder, n.restartAfter(func() error {
		n.log.Warn("setting its history aside, to rejoin the cluster", "kept", folder)
		return errors.Join(n.forgetVoters(), n.disk.Abandon(name))
	}), nil
}

// restartAfter returns a function that closes Restarting. Close then makes a change to the disk, once the replica has stopped using it.
func (n *Node) restartAfter(change func() error) func() {
	return func() {
		n.restart.Do(func() {
			n.changeDisk = change
			close(n.restarting)
		})
	}
}

// Restarting is closed once the node should be closed and started again.
func (n *Node) Restarting() <-chan struct{} { return n.restarting }

func (n *Node) closeDisk() (err error) {
	n.disk.closeWitness()
	select {
	case <-n.restarting:
		err = n.changeDisk()
	default:
	}
	return errors.Join(err, n.disk.Close())
}
