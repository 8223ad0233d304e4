package faultfs

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

const anyKind = vfs.WriteCategoryUnspecified

func check(t interface{ Fatal(...any) }, err error) {
	if err != nil {
		t.Fatal(err)
	}
}

// The real file is what a killed process would leave behind.
func TestOnlySyncedDataReachesTheDisk(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		fs, path := New(vfs.Default), filepath.Join(dir, "file")
		f, err := fs.Create(path, anyKind)
		check(t, err)
		defer f.Close()
		var written, synced []byte
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				data, at := rapid.SliceOfN(rapid.Byte(), 1, 20).Draw(t, "data"), rapid.IntRange(0, len(written)+5).Draw(t, "at")
				_, err := f.WriteAt(data, int64(at))
				check(t, err)
				written = append(written, make([]byte, max(at+len(data)-len(written), 0))...)
				copy(written[at:], data)
			},
			"sync": func(t *rapid.T) {
				check(t, f.SyncData())
				synced = bytes.Clone(written)
			},
			"failed sync": func(t *rapid.T) {
				fs.FailSyncs(true)
				if err := f.Sync(); !errors.Is(err, syscall.EIO) {
					t.Fatal(err)
				}
				fs.FailSyncs(false)
				written = bytes.Clone(synced)
			},
			"rename": func(t *rapid.T) {
				check(t, fs.Rename(path, path+"x"))
				check(t, fs.Rename(path+"x", path))
			},
			"": func(t *rapid.T) {
				other, err := fs.Open(path)
				check(t, err)
				defer other.Close()
				var seen bytes.Buffer
				_, readErr := io.CopyBuffer(struct{ io.Writer }{&seen}, other, make([]byte, 7))
				info, statErr := fs.Stat(path)
				onDisk, diskErr := os.ReadFile(path)
				check(t, errors.Join(readErr, statErr, diskErr))
				if !bytes.Equal(seen.Bytes(), written) || info.Size() != int64(len(written)) || !bytes.Equal(onDisk, synced) {
					t.Fatalf("read %v of size %d, want %v; on disk %v, want %v", seen.Bytes(), info.Size(), written, onDisk, synced)
				}
			},
		})
	})
}

func TestALargeFileDoesNotStayInMemory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	f, err := New(vfs.Default).Create(path, anyKind)
	check(t, err)
	defer f.Close()
	_, err = f.Write(make([]byte, maxCached+1))
	check(t, err)
	if info, err := os.Stat(path); err != nil || info.Size() != maxCached+1 {
		t.Fatal(info, err)
	}
}

func TestFullAndSlow(t *testing.T) {
	fs, dir := New(vfs.Default), t.TempDir()
	f, err := fs.Create(filepath.Join(dir, "file"), anyKind)
	check(t, err)
	defer f.Close()

	fs.Full(true)
	_, writeErr := f.Write([]byte{1})
	_, createErr := fs.Create(filepath.Join(dir, "other"), anyKind)
	for _, err := range []error{writeErr, createErr, fs.MkdirAll(filepath.Join(dir, "sub"), 0o700)} {
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("a full disk returned %v", err)
		}
	}
	fs.Full(false)

	// The bubble's clock moves only when something sleeps.
	fs.SlowSyncs(time.Hour)
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		check(t, f.Sync())
		if took := time.Since(start); took != time.Hour {
			t.Fatalf("a slow sync took %v", took)
		}
	})
}
