package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"example.com/rulebook/internal/dial"
)

const (
	s3Scheme = "s3://"
	// An upload has at most 10,000 parts, so an object may have 160 GiB.
	partBytes = 16 << 20
	// The server says nothing while it copies a part, so each must take it much less than stallLimit.
	copyPartBytes = 256 << 20
	// stallLimit ends a request that has stopped without an error.
	stallLimit = time.Minute
	dialLimit  = 30 * time.Second
	// tries is few, since an archiver goes on trying by itself, and says so meanwhile.
	tries = 3
)

// bucket is a Store under a prefix of an S3 bucket.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

// openS3 takes the server and the credentials from where the AWS tools do.
func openS3(place string, stallLimit time.Duration) (Store, error) {
	name, prefix, _ := strings.Cut(strings.TrimPrefix(place, s3Scheme), "/")
	if name == "" {
		return nil, fmt.Errorf("%s names no bucket: write %sBUCKET/PREFIX", place, s3Scheme)
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	server, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || !isServer(server) {
		return nil, errors.New("$AWS_ENDPOINT_URL_S3, or else $AWS_ENDPOINT_URL, must name only a server, such as https://s3.example.com. The bucket goes in s3://BUCKET/PREFIX")
	}
	secure := server.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.DialContext = dial.Within(dialLimit)
	client, err := minio.New(server.Host, &minio.Options{
		Secure: secure, Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		Creds: newKeyChain(), Transport: askingTwice{wary{impatient{transport, stallLimit}}}, MaxRetries: tries,
	})
	return &bucket{client, name, prefix}, err
}

// isServer reports whether a URL has nothing that the library would drop.
func isServer(u *url.URL) bool {
	return (u.Scheme == "https" || u.Scheme == "http") && u.Host != "" && u.User == nil && strings.Trim(u.Path, "/") == "" && u.RawQuery == ""
}

func (b *bucket) String() string { return strings.TrimSuffix(s3Scheme+b.name+"/"+b.prefix, "/") }

// The library takes any 404 to a HEAD for a missing object. But a balancer says that too, while the server behind it is away.
var errBare404 = errors.New("404 Not Found, with no S3 error: perhaps a balancer has lost the server")

// refusals are the codes that say what an operator must change. Any other failure may pass.
var refusals = []string{minio.AccessDenied, minio.InvalidAccessKeyID, minio.SignatureDoesNotMatch, minio.InvalidBucketName, minio.InvalidObjectState}

// explain names the object in an error, and wraps the errors of package fs.
func (b *bucket) explain(name string, err error) error {
	switch response := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case response.Code == minio.NoSuchKey && response.XMLName.Local == "":
		err = away{errBare404}
	case response.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case response.StatusCode == http.StatusPreconditionFailed:
		err = fs.ErrExist
	case !slices.Contains(refusals, response.Code):
		err = away{err}
	}
	return fmt.Errorf("%s/%s: %w", b, name, err)
}

// explainHead is for a request whose answer has no body. A GET shows whether the object is really missing.
func (b *bucket) explainHead(ctx context.Context, name string, err error) error {
	if err = b.explain(name, err); errors.Is(err, errBare404) {
		object, missing := b.Open(ctx, name)
		if missing != nil {
			return missing
		}
		object.Close()
	}
	return err
}

// Adopt has nothing to do, since S3 shows no object before it is durable.
func (*bucket) Adopt() error { return nil }

func (b *bucket) Create(ctx context.Context, name string, data []byte) error {
	// The library drops the condition from an upload in parts.
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	for try := 1; ; try++ {
		// Amazon answers so while another's write of that name is under way. The library does not try again.
		_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
		if minio.ToErrorResponse(err).Code != "ConditionalRequestConflict" || try == tries {
			return b.explain(name, err)
		}
	}
}

func (b *bucket) Upload(ctx context.Context, name string, content io.Reader) error {
	// A bucket with Object Lock refuses a part that has no checksum.
	options := minio.PutObjectOptions{PartSize: partBytes, NumThreads: 3, ConcurrentStreamParts: true, SendContentMd5: true, DisableContentSha256: true}
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, upload{content}, -1, options)
	return b.explain(name, err)
}

// upload wraps its reader's errors, since the library takes a bare io.ErrUnexpectedEOF for the end, and stores what came before.
type upload struct{ io.Reader }

func (u upload) Read(p []byte) (int, error) {
	n, err := u.Reader.Read(p)
	if err != nil && err != io.EOF {
		err = fmt.Errorf("reading its content: %w", err)
	}
	return n, err
}

// Move has the server copy the object, in parts if it is large, since S3 cannot rename.
func (b *bucket) Move(ctx context.Context, from, to string) error {
	target := minio.CopyDestOptions{Bucket: b.name, Object: b.prefix + to, PartSize: copyPartBytes}
	_, err := b.client.ComposeObject(ctx, target, minio.CopySrcOptions{Bucket: b.name, Object: b.prefix + from})
	if err != nil {
		return b.explainHead(ctx, from, err)
	}
	return b.Remove(ctx, from)
}

func (b *bucket) Has(ctx context.Context, name string) (bool, error) {
	_, err := b.client.StatObject(ctx, b.name, b.prefix+name, minio.StatObjectOptions{})
	return found(b.explainHead(ctx, name, err))
}

func (b *bucket) Written(ctx context.Context, name string) (time.Time, error) {
	info, err := b.client.StatObject(ctx, b.name, b.prefix+name, minio.StatObjectOptions{})
	return info.LastModified, b.explainHead(ctx, name, err)
}

func (b *bucket) List(ctx context.Context, folder, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		after := after
		options := minio.ListObjectsOptions{Prefix: b.prefix + folder + "/", Recursive: true}
		if after != "" {
			options.StartAfter = b.prefix + after
		}
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			name, err := strings.TrimPrefix(object.Key, b.prefix), object.Err
			if err == nil && !strings.HasPrefix(object.Key, options.Prefix) {
				err = fmt.Errorf("the server lists %s, which is not in that folder", object.Key)
			} else if err == nil && name <= after {
				err = fmt.Errorf("the server lists %s after %s, and an archive needs one that lists in order", name, after)
			}
			if err != nil {
				yield("", b.explain(folder, err))
				return
			}
			if after = name; !isFolderMark(name) && !yield(name, nil) {
				return
			}
		}
		if ctx.Err() != nil { // the library may then end the list as if it were whole
			yield("", b.explain(folder, context.Cause(ctx)))
		}
	}
}

// isFolderMark knows the empty objects with which consoles and copying tools stand in for folders.
func isFolderMark(name string) bool { return strings.HasSuffix(name, "/") }

func (b *bucket) Remove(ctx context.Context, names ...string) (err error) {
	objects := make(chan minio.ObjectInfo, len(names))
	for _, name := range names {
		objects <- minio.ObjectInfo{Key: b.prefix + name}
	}
	close(objects)
	for failure := range b.client.RemoveObjects(ctx, b.name, objects, minio.RemoveObjectsOptions{}) {
		err = cmp.Or(err, b.explain(strings.TrimPrefix(failure.ObjectName, b.prefix), failure.Err))
	}
	return err
}
