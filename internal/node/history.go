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
	return part, errors.Join(closed, err)
}

// ReadReleased returns the next batches for an archiver.
func (n *Node) ReadReleased(after consensus.Position) (part replica.ReleasedLog, err error) {
	closed := n.ask(func() { part, err = n.replica.ReadReleased(after) })
	return part, errors.Join(closed, err)
}

// ReportArchive takes an archiver's word on how far it has got.
func (n *Node) ReportArchive(report replica.ArchiveReport) (part replica.ReleasedLog, err error) {
	err = n.ask(func() { part = n.replica.ReportArchive(report) })
	return part, err
}

// Rejoin prepares to give up a history that the cluster's contradicts. restart closes Rejoining. Close
// then moves the log and the snapshot to the returned folder, so that the next start is on a blank disk.
func (n *Node) Rejoin() (folder string, restart func(), err error) {
	s := n.Status()
	if !s.Parted {
		return "", nil, fmt.Errorf("replica %s holds nothing that the cluster's history contradicts, and nothing was changed", n.name)
	}
	name := fmt.Sprintf("history-%s-%s", s.History, time.Now().UTC().Format(fileTime))
	return filepath.Join(n.disk.dir, name), func() {
		n.rejoin.Do(func() {
			n.abandonAs = name
			close(n.rejoining)
		})
	}, nil
}

// Rejoining is closed once the node should be closed and started again.
func (n *Node) Rejoining() <-chan struct{} { return n.rejoining }

func (n *Node) closeDisk() error {
	n.disk.closeWitness()
	select {
	case <-n.rejoining:
		n.log.Warn("setting its history aside, to rejoin the cluster", "kept", filepath.Join(n.disk.dir, n.abandonAs))
		return n.disk.Abandon(n.abandonAs)
	default:
		return n.disk.Close()
	}
}
