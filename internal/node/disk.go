package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/durable"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/node/storage"
	"example.com/rulebook/internal/node/transport"
	"example.com/rulebook/internal/node/witness"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/consensus"
)

const snapshotStream, chosenStream = "snapshot", "chosen"

// machineFile names the machine on which a voter's disk was last proven, if it has a witness there.
const machineFile = "witnessed-on"

// disk is the real replica.Disk: storage, and the mesh to fetch snapshots over.
type disk struct {
	*storage.Disk
	ctx  context.Context
	dir  string
	book *cluster.Book
	mesh *transport.Mesh
	log  *slog.Logger

	witness   *witness.File      // nil if it keeps none
	witnessed *consensus.Witness // what that held at the start

	here     string // this machine, if it keeps a witness
	provenOn string // what machineFile holds

	progress atomic.Int64 // the pieces of all the snapshots that it has written
	metrics  *metrics
}

func openDisk(ctx context.Context, fs vfs.FS, cfg Config, book *cluster.Book) (*disk, error) {
	id := storage.Identity{Cluster: cfg.File.ID, Replica: cfg.Who().Name}
	d, err := storage.OpenAs(cfg.Self, fs, cfg.Data, id, cfg.Log)
	if err != nil {
		return nil, err
	}
	// The data folder itself may be a volume's root, which anyone may read, and which is not ours to change.
	for _, part := range storage.RecordFolders {
		if err := os.Chmod(filepath.Join(cfg.Data, part), 0o700); err != nil {
			cfg.Log.Warn("other users of this machine may be able to read the records", "error", err)
		}
	}
	d.WaitForFiles(ctx)
	opened := &disk{Disk: d, ctx: ctx, dir: cfg.Data, book: book, log: cfg.Log}
	if cfg.Self != 0 && cfg.File.EmptyVolumes {
		if err := d.NameVolume(); err != nil {
			return nil, errors.Join(err, d.Close())
		}
	}
	if cfg.Self != 0 {
		if opened.provenOn, err = opened.readMachine(); err != nil {
			return nil, errors.Join(err, d.Close())
		}
		opened.openWitness(witness.Path(id.Cluster, id.Replica))
	}
	return opened, nil
}

// readMachine returns where the disk was last proven. One that has never been has an empty note, so a log without any is an earlier release's.
func (d *disk) readMachine() (string, error) {
	path := filepath.Join(d.dir, machineFile)
	provenOn, err := os.ReadFile(path)
	switch {
	case !errors.Is(err, os.ErrNotExist):
		return string(provenOn), err
	case d.Disk.Saved().Last > 1:
		return status.UnnotedMachine, nil
	}
	return "", d.writeFile(path, nil)
}

func (d *disk) openWitness(path string) {
	file, found, err := witness.Open(path)
	if err != nil {
		d.log.Warn("keeping no witness in this machine's memory, so a restart of this replica will count as a power cut", "error", err)
		return
	}
	d.witness, d.witnessed, d.here = file, &found, witness.Machine()
}

func (d *disk) closeWitness() {
	if d.witness != nil {
		d.witness.Close()
	}
}

func (d *disk) KeepWitness() error {
	if d.witness == nil {
		return nil
	}
	return d.witness.Keep()
}

func (d *disk) NoteTime(t int64) {
	if d.witness != nil {
		d.witness.NoteTime(t)
	}
}

func (d *disk) NotedTime() int64 {
	if d.witness == nil {
		return 0
	}
	return d.witness.NotedTime()
}

func (d *disk) writeFile(path string, data []byte) error {
	return d.Await(func() error { return durable.OS.WriteFile(path, data, 0o600) })
}

func (d *disk) Save(writes []consensus.Write) error {
	// The disk must know of a witness before that can count.
	if d.provenOn != d.here && slices.ContainsFunc(writes, func(w consensus.Write) bool { return w.Proven }) {
		if err := d.writeFile(filepath.Join(d.dir, machineFile), []byte(d.here)); err != nil {
			return err
		}
		d.provenOn = d.here
	}
	if err := d.Disk.Save(writes); err != nil || d.witness == nil {
		return err
	}
	return d.witness.Write(*writes[len(writes)-1].Witness)
}

func (d *disk) Saved() consensus.Saved {
	saved := d.Disk.Saved()
	saved.Doubt, saved.Witness = d.Doubt(), d.witnessed
	if d.provenOn != d.here {
		saved.LeftWitness = d.provenOn
	}
	return saved
}

func (d *disk) latest() storage.Snapshot {
	s, _ := d.LatestSnapshot()
	return s
}

func (d *disk) Snapshot() consensus.SnapshotMeta     { return d.latest().Meta }
func (d *disk) ReadSnapshot() (io.ReadCloser, error) { return d.Disk.ReadSnapshot(d.latest()) }
func (d *disk) DiscardSnapshot() error               { return d.Disk.DiscardSnapshot(d.latest()) }

func (d *disk) WriteSnapshot(meta consensus.SnapshotMeta, state *machine.Snapshot) (err error) {
	yielding(func() { _, err = d.Disk.WriteSnapshot(d.ctx, meta, patient{state, &d.progress}) })
	d.metrics.noteSnapshot(err, "written", "write_failed")
	return err
}

// patient leaves a snapshot's cores to the compiler, since an upgrade waits for the
// slowest replica. It does not once it is overtaken, since waiting then costs memory.
type patient struct {
	*machine.Snapshot
	progress *atomic.Int64
}

// Overtaken sets its pace.
func (p patient) Overtaken() uint64 { return p.Doubled() }

func (p patient) Pieces() table.Pieces {
	next := p.Snapshot.Pieces()
	return func() (table.Piece, error) {
		awaitBeside(func() bool { return p.Overtaken() == 0 })
		p.progress.Add(1)
		return next()
	}
}

func (d *disk) FetchSnapshot(from cluster.Replica, within time.Duration) (err error) {
	defer func() { d.metrics.noteSnapshot(err, "fetched", "fetch_failed") }()
	ctx := d.ctx
	if within != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, within)
		defer cancel()
	}
	conn, err := d.dial(ctx, from, snapshotStream)
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = d.Disk.FetchSnapshot(ctx, conn)
	return err
}

func (d *disk) dial(ctx context.Context, to cluster.Replica, purpose string) (net.Conn, error) {
	dialling, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	conn, err := d.mesh.Dial(dialling, to, purpose)
	if err != nil {
		return nil, errors.New(err.Error()) // or a peer that does not answer would pass for a copy that is too slow
	}
	return conn, nil
}

func (d *disk) Chosen() consensus.SnapshotMeta { return d.Disk.Chosen().Meta }
func (d *disk) AdoptChosen() error             { return d.Disk.AdoptChosen(d.ctx) }
func (d *disk) DiscardChosen() error           { return d.Disk.DiscardChosen(d.ctx) }

func (d *disk) WriteChosen(meta consensus.SnapshotMeta, state *machine.Snapshot) (err error) {
	yielding(func() { err = d.Disk.WriteChosen(d.ctx, meta, patient{state, &d.progress}) })
	d.metrics.noteSnapshot(err, "written", "write_failed")
	return err
}

func (d *disk) FetchChosen(from cluster.Replica, order uint64) (err error) {
	defer func() { d.metrics.noteSnapshot(err, "fetched", "fetch_failed") }()
	conn, err := d.dial(d.ctx, from, chosenStream)
	if err != nil {
		return err
	}
	defer conn.Close()
	return d.Disk.FetchChosen(d.ctx, conn, order)
}

// serve is the other end of a peer's FetchSnapshot or FetchChosen.
func (d *disk) serve(from int, purpose string, conn net.Conn) {
	defer conn.Close()
	send := d.ServeSnapshot
	if purpose == chosenStream && from != 0 {
		send = d.ServeChosen
	} else if purpose != snapshotStream {
		return
	}
	if err := send(conn); err != nil {
		to := "the observer at " + conn.RemoteAddr().String()
		if from != 0 {
			to = d.book.File().Voter(from).Name
		}
		d.log.Warn("sending a snapshot failed", "to", to, "error", err)
	}
}

func (d *disk) SaveEvidence(e replica.Evidence) (string, error) {
	return d.saveRecord(fmt.Sprint("fork-", e.AgreedThrough), e.Time, e)
}

// droppedEndName holds the batches behind a list of dropped commands, until that list's alarm is over.
const droppedEndName = "dropped.batches"

func (d *disk) KeepDroppedEnd(end replica.DroppedEnd) error {
	path := filepath.Join(d.dir, droppedEndName)
	if len(end.Batches) == 0 {
		os.Remove(path) // if it stays, the next start only repeats the alarm
		return nil
	}
	text, _ := json.Marshal(end) // plain data cannot fail
	return d.writeFile(path, text)
}

func (d *disk) DroppedEnd() (end replica.DroppedEnd) {
	text, err := os.ReadFile(filepath.Join(d.dir, droppedEndName))
	if err == nil {
		err = json.Unmarshal(text, &end)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		d.log.Error("cannot read the commands that gave way to a new history", "file", droppedEndName, "error", err)
	}
	return end
}

func (d *disk) SaveDropped(at time.Time, commands []replica.LostCommand) (string, error) {
	return d.saveRecord("dropped", at, commands)
}

// fileTime is how a file's name tells its time.
const fileTime = "20060102T150405.000"

// saveRecord writes something for an operator to read.
func (d *disk) saveRecord(name string, at time.Time, record any) (string, error) {
	text, err := json.MarshalIndent(record, "", "  ")
	if err != nil {
		return "", err
	}
	path := filepath.Join(d.dir, fmt.Sprintf("%s-%s.json", name, at.Format(fileTime)))
	return path, d.writeFile(path, append(text, '\n'))
}
