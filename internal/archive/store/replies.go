package store

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7"
)

// mostXMLBytes is several times the largest listing: a thousand names of a kilobyte each.
const mostXMLBytes = 16 << 20

// wary turns a reply that is not what was asked for into a failed request, which the library then repeats.
//
// S3 can put an error in the body of a 200, and a proxy can answer with a page of its own, under any status.
// The library would take those for an empty listing, an object's content, a write that is stored, or a missing object.
type wary struct{ http.RoundTripper }

func (t wary) RoundTrip(r *http.Request) (*http.Response, error) {
	reply, err := t.RoundTripper.RoundTrip(r)
	isToS3 := strings.HasPrefix(r.Header.Get("Authorization"), "AWS4-") // The library fetches a role's keys through here too.
	if err != nil || !isToS3 {
		return reply, err
	}
	if err := checkReply(r, reply); err != nil {
		reply.Body.Close()
		return nil, fmt.Errorf("the reply, %s, is not what was asked for: %w", reply.Status, err)
	}
	return reply, nil
}

func checkReply(r *http.Request, reply *http.Response) error {
	switch root := rootOf(r); {
	case reply.StatusCode >= http.StatusMultipleChoices:
		return checkFailure(r, reply)
	case root != "":
		return checkDocument(r, reply, root)
	case r.Method == http.MethodDelete:
		return nil
	case r.Method == http.MethodPut && reply.Header.Get("ETag") == "":
		return errors.New("it has no ETag")
	case r.Method == http.MethodHead && reply.ContentLength < 0: // on which the library would panic
		return errors.New("it gives no size")
	}
	body := bufio.NewReader(reply.Body)
	reply.Body = struct {
		io.Reader
		io.Closer
	}{body, reply.Body}
	if r.Header.Get("Range") != "" { // which may begin with any byte, and names its place in a header
		return nil
	}
	switch first, err := body.Peek(1); {
	case string(first) == "<": // as no object of an archive does
		return errors.New("it holds a page")
	case err != io.EOF:
		return err
	}
	return nil
}

// rootOf returns the root element of the XML that answers a request, or "" if none does.
func rootOf(r *http.Request) string {
	query, copies := r.URL.Query(), r.Header.Get("X-Amz-Copy-Source") != ""
	switch {
	case query.Has("location"):
		return "LocationConstraint"
	case query.Has("list-type"):
		return "ListBucketResult"
	case query.Has("delete"):
		return "DeleteResult"
	case query.Has("uploads"):
		return "InitiateMultipartUploadResult"
	case query.Has("uploadId") && r.Method == http.MethodPost:
		return "CompleteMultipartUploadResult"
	case query.Has("uploadId") && copies:
		return "CopyPartResult"
	case copies:
		return "CopyObjectResult"
	}
	return ""
}

// checkFailure lets only the server itself say that an object is missing, or that a request is refused.
func checkFailure(r *http.Request, reply *http.Response) error {
	isRepeated := reply.StatusCode >= http.StatusInternalServerError || reply.StatusCode == http.StatusTooManyRequests
	hasNoBody := r.Method == http.MethodHead                                                 // see explainHead
	isTaken := reply.StatusCode == http.StatusPreconditionFailed                             // after which the writer looks for itself
	hidesRegion := reply.StatusCode == http.StatusForbidden && r.URL.Query().Has("location") // which the library then guesses
	if isRepeated || hasNoBody || isTaken || hidesRegion {
		return nil
	}
	return checkDocument(r, reply, "Error")
}

// document has the parts of S3's replies that are checked.
type document struct {
	XMLName       xml.Name
	Code, Message string // of an error
	// Of a listing.
	Prefix      *string
	IsTruncated *bool
	KeyCount    *int
	Contents    []struct{}
}

// checkDocument reads a body to its end, and puts it back.
func checkDocument(r *http.Request, reply *http.Response, root string) error {
	body, err := io.ReadAll(io.LimitReader(reply.Body, mostXMLBytes))
	if err != nil {
		return err
	}
	reply.Body.Close()
	reply.Body = io.NopCloser(bytes.NewReader(body))
	var d document
	switch err := xml.Unmarshal(body, &d); {
	case err != nil:
		return fmt.Errorf("it is not whole XML, so perhaps a balancer has lost the server: %v", err)
	case d.XMLName.Local != root && d.Code != "":
		return fmt.Errorf("it holds the error %s: %s", d.Code, d.Message)
	case root == "LocationConstraint" && d.XMLName.Local == "CreateBucketConfiguration": // as SeaweedFS wraps it
	case root == "LocationConstraint" && d.XMLName.Local != root:
		return fmt.Errorf("it holds <%s>, and not the bucket's region. With $AWS_REGION set, that is not asked for", d.XMLName.Local)
	case d.XMLName.Local != root:
		return fmt.Errorf("it holds <%s>, and not <%s>", d.XMLName.Local, root)
	case d.Code == minio.NoSuchBucket: // which a server also says while it starts, or while its disks are away
		return errors.New("the specified bucket does not exist")
	case root == "ListBucketResult":
		return d.checkListing(r.URL.Query().Get("prefix"))
	}
	return nil
}

func (d document) checkListing(prefix string) error {
	switch {
	case d.IsTruncated == nil:
		return errors.New("the listing does not say whether it is whole")
	case d.KeyCount != nil && *d.KeyCount > len(d.Contents):
		return fmt.Errorf("the listing has %d of its %d names", len(d.Contents), *d.KeyCount)
	case d.Prefix == nil || *d.Prefix == prefix:
		return nil
	}
	if unescaped, _ := url.QueryUnescape(*d.Prefix); unescaped != prefix {
		return fmt.Errorf("the listing is of %q", *d.Prefix)
	}
	return nil
}
