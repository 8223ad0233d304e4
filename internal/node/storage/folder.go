package storage

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"example.com/rulebook/internal/durable"
	"example.com/rulebook/internal/durable/pebblefs"
)

// folder is one directory. Its methods that change it return only once the
// change is durable, unless they say otherwise.
type folder struct {
	fs   vfs.FS
	path string
}

func (f folder) file(name string) string { return f.fs.PathJoin(f.path, name) }
func (f folder) sub(name string) folder  { return folder{f.fs, f.file(name)} }
func (f folder) list() ([]string, error) { return f.fs.List(f.path) }

func (f folder) has(name string) (bool, error) {
	_, err := f.fs.Stat(f.file(name))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (f folder) disk() durable.Disk[vfs.File] { return pebblefs.Disk(f.fs) }
func (f folder) make() error                  { return f.disk().MakeFolder(f.path) }
func (f folder) sync() error                  { return f.disk().SyncFolder(f.path) }

// lock makes the folder, and keeps every other process out of it.
func (f folder) lock() (io.Closer, error) {
	if err := f.make(); err != nil {
		return nil, err
	}
	lock, err := f.fs.Lock(f.file(lockName))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s, so another replica may be using it: %w", f.path, err)
	}
	return lock, nil
}

// create opens an empty file, whose name is not yet durable.
func (f folder) create(name string) (vfs.File, error) {
	return f.fs.Create(f.file(name), vfs.WriteCategoryUnspecified)
}

// read returns the whole of a file.
func (f folder) read(name string) ([]byte, error) {
	file, err := f.fs.Open(f.file(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// writeSealed writes v as a line of JSON, and its checksum as a second line.
func (f folder) writeSealed(name string, v any) error {
	line, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return f.write(name, sealLine(line))
}

func (f folder) readSealed(name string, v any) error {
	data, err := f.read(name)
	if err != nil {
		return err
	}
	line, _, _ := bytes.Cut(data, []byte("\n"))
	if !bytes.Equal(data, sealLine(line)) || json.Unmarshal(line, v) != nil {
		return damaged("the %s file fails its checksum", name)
	}
	return nil
}

func sealLine(line []byte) []byte { return fmt.Appendf(nil, "%s\n%016x\n", line, xxh3.Hash(line)) }

// write replaces a small file atomically.
func (f folder) write(name string, data []byte) error {
	draft := "draft." + name
	if err := f.disk().Draft(f.file(draft), 0o600, durable.Bytes[vfs.File](data)); err != nil {
		return err
	}
	return f.rename(draft, name)
}

// remove is for a file that only takes room, if it is there at all. The change is not durable.
func (f folder) remove(name string) { f.fs.Remove(f.file(name)) }

func (f folder) rename(from, to string) error {
	return f.disk().Rename(f.file(from), f.file(to))
}

// moveTo moves a file or folder to another folder, over whatever was there.
func (f folder) moveTo(name string, to folder, as string) error {
	if err := to.make(); err != nil {
		return err
	}
	if err := f.fs.RemoveAll(to.file(as)); err != nil {
		return err
	}
	return f.disk().Rename(f.file(name), to.file(as))
}
