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
	file *os.File
	// seed ties the checksum to this start of the operating system, in case the file outlives that.
	seed uint64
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
	if err := makePrivate(filepath.Dir(path)); err != nil {
		return nil, found, err
	}
	f := &File{seed: xxh3.Hash(boot)}
	if f.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return nil, found, err
	}
	if err := syscall.Flock(int(f.file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		f.Close()
		return nil, found, fmt.Errorf("another process holds %s: %w", path, err)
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
	_, err := f.file.WriteAt(binary.BigEndian.AppendUint64(encode(w), f.sum(w)), 0)
	return err
}

// Close leaves the witness for the next start.
func (f *File) Close() error { return f.file.Close() }
