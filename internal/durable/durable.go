// Package durable writes files so that they outlast a power cut.
//
// A file's bytes are safe once it has been synced, and its name once its folder has. Every method here returns only when
// both hold for what it has changed, unless it says otherwise, and a sync that fails is an error.
// A lint keeps the rest of Rulebook from making or naming files in any other way.
package durable

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
)

// Unfinished is in the name of every draft, which is a file or folder that has yet to get its real one.
const Unfinished = ".unfinished"

// FS is a file system whose open files are of type F. Only its syncs make anything durable.
type FS[F io.WriteCloser] interface {
	// Create opens a new file. Given a name that is taken, it may fail with fs.ErrExist or replace that file.
	Create(path string, mode fs.FileMode) (F, error)
	// Open and OpenFolder give something to sync.
	Open(path string) (F, error)
	OpenFolder(path string) (F, error)
	Sync(F) error
	// SyncVolume syncs all that shares a volume with a folder.
	SyncVolume(path string) error

	Mkdir(path string, mode fs.FileMode) error
	Link(from, to string) error
	Rename(from, to string) error
	RemoveAll(path string) error
	Stat(path string) (fs.FileInfo, error)
	List(path string) ([]string, error)
}

// A Disk makes durable changes to a file system. [OS] is the usual one.
type Disk[F io.WriteCloser] struct{ FS FS[F] }

// WriteFile is Replace for bytes that are at hand.
func (d Disk[F]) WriteFile(path string, data []byte, mode fs.FileMode) error {
	return d.Replace(path, mode, Bytes[F](data))
}

// Bytes returns a function that writes data to a file.
func Bytes[F io.Writer](data []byte) func(F) error {
	return func(file F) error {
		_, err := file.Write(bytes.Clone(data)) // Pebble's files may change what they are given
		return err
	}
}

// Replace lets write fill a file, which takes the place of any other only once it is whole.
func (d Disk[F]) Replace(path string, mode fs.FileMode, write func(F) error) error {
	return d.publish(path, mode, write, d.Rename)
}

// Create is like Replace, but fails with fs.ErrExist if the name is taken by the time that the file is whole.
func (d Disk[F]) Create(path string, mode fs.FileMode, write func(F) error) error {
	return d.publish(path, mode, write, func(draft, path string) error {
		err := d.renameNew(draft, path)
		if errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%s: %w, and was left as it is: choose another name", path, fs.ErrExist)
		}
		return err
	})
}

func (d Disk[F]) publish(path string, mode fs.FileMode, write func(F) error, rename func(from, to string) error) error {
	draft := path + Unfinished + "-" + rand.Text()[:10]
	if err := d.Draft(draft, mode, write); err != nil {
		return err
	}
	defer d.FS.RemoveAll(draft)
	return rename(draft, path)
}

// Draft lets write fill a new file, whose name is not durable. A failure leaves no file.
func (d Disk[F]) Draft(path string, mode fs.FileMode, write func(F) error) error {
	file, err := d.FS.Create(path, mode)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = d.FS.Sync(file)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		d.FS.RemoveAll(path)
	}
	return err
}

// Rename moves a file or folder that has been synced, over any file that is there.
func (d Disk[F]) Rename(from, to string) error {
	if err := d.FS.Rename(from, to); err != nil {
		return err
	}
	if err := d.SyncFolder(filepath.Dir(to)); err != nil || filepath.Dir(from) == filepath.Dir(to) {
		return err
	}
	return d.SyncFolder(filepath.Dir(from))
}

// renameNew moves a file that has been synced, or fails with fs.ErrExist. Of several that want one name, one succeeds.
func (d Disk[F]) renameNew(from, to string) error {
	err := d.FS.Link(from, to)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, fs.ErrPermission) {
		// The volume has no hard links, as FAT has none. An empty file holds the name for a moment instead.
		if err := d.Draft(to, 0o600, Bytes[F](nil)); err != nil {
			return err
		}
		return d.Rename(from, to)
	}
	if err != nil {
		return err
	}
	if err := d.SyncFolder(filepath.Dir(to)); err != nil {
		return err
	}
	return d.Remove(from)
}

// Link gives a second name to a file that has been synced. If that is taken, it fails with fs.ErrExist,
// but still makes the name durable, since the caller may rely on the file that was first.
func (d Disk[F]) Link(from, to string) error {
	linked := d.FS.Link(from, to)
	if err := d.SyncFolder(filepath.Dir(to)); err != nil {
		return err
	}
	return linked
}

// Remove deletes a file or a whole folder, if it is there.
func (d Disk[F]) Remove(path string) error {
	if err := d.FS.RemoveAll(path); err != nil {
		return err
	}
	return d.SyncFolder(filepath.Dir(path))
}

// MakeFolder makes a folder, and any that are missing above it, for their owner alone.
func (d Disk[F]) MakeFolder(path string) error { return d.MakeFolderIn("", path) }

// MakeFolderIn is MakeFolder, but fails if the folder root, which lies above, is missing.
func (d Disk[F]) MakeFolderIn(root, path string) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	if _, err := d.FS.Stat(path); !errors.Is(err, fs.ErrNotExist) || path == root || path == parent {
		return err
	}
	if err := d.MakeFolderIn(root, parent); err != nil {
		return err
	}
	if err := d.FS.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return d.SyncFolder(parent)
}

// SyncFolder makes the names in a folder durable.
func (d Disk[F]) SyncFolder(path string) error { return d.syncAndClose(d.FS.OpenFolder(path)) }

func (d Disk[F]) syncAndClose(file F, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(d.FS.Sync(file), file.Close())
}
