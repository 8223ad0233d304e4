package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/minio/minio-go/v7"
)

func (b *bucket) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, b.explain(name, err)
	}
	return &download{ctx: ctx, body: body, bucket: b, name: name, tag: info.ETag}, nil
}

// download is the body of an object, which is asked for again from wherever it is cut.
// Its errors are the network's, and never pass for the object's end.
type download struct {
	ctx       context.Context
	body      io.ReadCloser
	bucket    *bucket
	name, tag string
	offset    int64
	cuts      int // since the last byte came
}

func (d *download) Close() error { return d.body.Close() }

func (d *download) Read(p []byte) (int, error) {
	n, err := d.body.Read(p)
	if n > 0 {
		d.offset, d.cuts = d.offset+int64(n), 0
	}
	if err == nil || err == io.EOF {
		return n, err
	}
	if d.cuts++; d.cuts < tries && d.resume() {
		return n, nil
	}
	return n, away{d.bucket.explain(d.name, err)}
}

// resume reports whether the server gives the rest of the very same object.
func (d *download) resume() bool {
	var options minio.GetObjectOptions
	if options.SetMatchETag(d.tag) != nil {
		return false
	}
	options.Set("Range", fmt.Sprintf("bytes=%d-", d.offset))
	body, info, header, err := minio.Core{Client: d.bucket.client}.GetObject(d.ctx, d.bucket.name, d.bucket.prefix+d.name, options)
	if err != nil {
		return false
	}
	if info.ETag != d.tag || !strings.HasPrefix(header.Get("Content-Range"), fmt.Sprintf("bytes %d-", d.offset)) {
		body.Close()
		return false
	}
	d.body.Close()
	d.body = body
	return true
}

// away is any failure of a server but its own refusal, or its word that an object is missing or there.
type away struct{ error }

func (a away) Unwrap() error { return a.error }

// IsAway reports whether an error is one that may pass once the store is back.
// A folder's disk, above all one on the network, can fail a read and then work again.
func IsAway(err error) bool {
	isOfDisk := errors.As(err, new(*fs.PathError)) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, fs.ErrNotExist)
	return isOfDisk || errors.As(err, new(away))
}
