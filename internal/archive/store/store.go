// Package store keeps the files of an archive, in a folder or in an S3 bucket.
//
// An object appears whole or not at all, and is durable once it has appeared.
// None may begin with "<", which is how a server's error page is known.
package store

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"strings"
	"time"
)

// Store holds objects by name. A name's parts are separated by slashes.
// The first object must have none. Errors wrap fs.ErrNotExist and fs.ErrExist where those apply.
type Store interface {
	// Adopt makes durable the objects that something else has put there, such as a copy of the folder.
	Adopt() error
	// Create adds a small object, unless there is one of that name. Of several that try at once, one succeeds.
	Create(ctx context.Context, name string, data []byte) error
	// Upload adds an object of any size. It may replace one of the same name.
	Upload(ctx context.Context, name string, content io.Reader) error
	// Move gives an object another name. It may replace one of that name.
	Move(ctx context.Context, from, to string) error
	Open(ctx context.Context, name string) (io.ReadCloser, error)
	Has(ctx context.Context, name string) (bool, error)
	// Written returns when an object was stored, by the store's own clock.
	Written(ctx context.Context, name string) (time.Time, error)
	// List yields, in order, the names in a folder and all below it that sort after a given name.
	List(ctx context.Context, folder, after string) iter.Seq2[string, error]
	// Remove succeeds if the object is gone already.
	Remove(ctx context.Context, names ...string) error
	// String says where the store is, without any secret.
	String() string
}

// Open takes a folder's path, or s3://BUCKET/PREFIX. It does not touch the store yet.
func Open(place string) (Store, error) {
	if IsS3(place) {
		return openS3(place, stallLimit)
	}
	return openFolder(place)
}

// IsS3 reports whether a place is in a bucket.
func IsS3(place string) bool { return strings.HasPrefix(place, s3Scheme) }

// Read returns the whole of a small object.
func Read(ctx context.Context, s Store, name string) ([]byte, error) {
	object, err := s.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer object.Close()
	return io.ReadAll(object)
}

// found turns the error from looking for an object into the result of Has.
func found(err error) (bool, error) {
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
