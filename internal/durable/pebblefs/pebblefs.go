// Package pebblefs lets package durable work on Pebble's file systems, which can be made to fail and to lose power.
// It stands apart so that the Go client does not depend on Pebble.
package pebblefs

import (
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/rulebook/internal/durable"
)

// Disk returns one whose files get the file system's own mode, whichever is asked for.
func Disk(on vfs.FS) durable.Disk[vfs.File] { return durable.Disk[vfs.File]{FS: adapter{on}} }

type adapter struct{ vfs.FS }

func (a adapter) Create(path string, _ fs.FileMode) (vfs.File, error) {
	return a.FS.Create(path, vfs.WriteCategoryUnspecified)
}

func (a adapter) Mkdir(path string, mode fs.FileMode) error { return a.MkdirAll(path, mode) }

func (a adapter) Open(path string) (vfs.File, error)       { return a.FS.Open(path) }
func (a adapter) OpenFolder(path string) (vfs.File, error) { return a.OpenDir(path) }
func (a adapter) Stat(path string) (fs.FileInfo, error)    { return a.FS.Stat(path) }
func (adapter) Sync(file vfs.File) error                   { return file.Sync() }
func (adapter) SyncVolume(path string) error               { return durable.OS.FS.SyncVolume(path) }
