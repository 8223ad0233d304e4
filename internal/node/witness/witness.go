// Package witness keeps a voter's last save in its machine's memory, outside its data folder.
//
// A witness outlives the process, but not the machine's power, and no copy of a disk includes
// it. So a restarted replica can show that its disk is not an old copy: see rules 10 and 11 in
// package consensus. It is always safe to have no witness, or to delete that of a replica that
// is down. It is not safe to go on running beside one that can no longer be written.
//
// The same file carries the cluster's time across a restart of the process.
package witness

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/internal/replica/consensus"
)

const (
	memory = "/dev/shm"
	bootID = "/proc/sys/kernel/random/boot_id"
)

// Folder returns where this user's replicas keep their witnesses.
func Folder() string { return filepath.Join(memory, fmt.Sprint("rulebook-", os.Getuid())) }

// Path returns that of one replica's witness.
func Path(cluster, replica string) string { return filepath.Join(Folder(), cluster+"-"+replica) }

// File is an open witness.
type File struct {
	path string
	// seed ties the checksum to this start of the operating system, in case the file outlives that.
	seed uint64

	mu     sync.Mutex
	file   *os.File
	latest consensus.Witness
}

// record is the file's contents.
type record struct {
	Witness consensus.Witness
	Sum     uint64
}

// Open returns the witness at a path, and what it holds. That is void if it is new, damaged, or from before the machine started.
func Open(path string) (*File, consensus.Witness, error) {
	boot, err := os.ReadFile(bootID)
	if err != nil {
		return nil, consensus.Witness{}, err
	}
	return open(path, boot)
}

func open(path string, boot []byte) (_ *File, found consensus.Witness, err error) {
	f := &File{path: path, seed: xxh3.Hash(boot)}
	if f.file, err = openLocked(path); err != nil {
		return nil, found, err
	}
	var r record
	if binary.Read(io.NewSectionReader(f.file, 0, int64(binary.Size(r))), binary.BigEndian, &r) == nil && r.Sum == f.sum(r.Witness) {
		found = r.Witness
	}
	// Writing now claims the memory, so that a later write cannot fail for lack of it.
	if err := f.Write(found); err != nil {
		f.Close()
		return nil, consensus.Witness{}, err
	}
	return f, found, nil
}

func openLocked(path string) (*os.File, error) {
	if err := makePrivate(filepath.Dir(path)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		return nil, fmt.Errorf("another process holds %s: %w", path, err)
	}
	return file, nil
}

// Keep makes the file again if it has been deleted or replaced. After an error, the next start will not find this witness.
func (f *File) Keep() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	held, err := f.file.Stat()
	if err != nil {
		return err
	}
	if named, err := os.Stat(f.path); err == nil && os.SameFile(held, named) {
		return nil
	}
	file, err := openLocked(f.path)
	if err != nil {
		return err
	}
	if err := f.writeTo(file); err != nil {
		file.Close()
		return err
	}
	f.file.Close()
	f.file = file
	return nil
}

// makePrivate makes sure of a folder in which no other user can forge a witness.
func makePrivate(dir string) error {
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	info, err := os.Lstat(dir)
	if err != nil {
		return err
	}
	if !info.IsDir() || info.Mode().Perm()&0o022 != 0 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Getuid() {
		return fmt.Errorf("%s is not a folder that only this user can write to", dir)
	}
	return nil
}

func encode(w consensus.Witness) []byte {
	data := make([]byte, 0, 64)
	for _, n := range [...]uint64{w.Term, w.Vote, w.Last.Term, w.Last.Index, w.Commit.Term, w.Commit.Index} {
		data = binary.BigEndian.AppendUint64(data, n)
	}
	return data
}

func (f *File) sum(w consensus.Witness) uint64 { return xxh3.HashSeed(encode(w), f.seed) }

// Write replaces what the witness holds.
func (f *File) Write(w consensus.Witness) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.latest = w
	return f.writeTo(f.file)
}

func (f *File) writeTo(file *os.File) error {
	_, err := file.WriteAt(binary.BigEndian.AppendUint64(encode(f.latest), f.sum(f.latest)), 0)
	return err
}

// Close leaves the witness for the next start.
func (f *File) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.file.Close()
}
