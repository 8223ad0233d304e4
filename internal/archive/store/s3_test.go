package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// isolate leaves the test no credentials and no server but those that it sets. That includes the service which gives a machine's role.
func isolate(t *testing.T, server string) {
	noRole := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(noRole.Close)
	for _, name := range append([]string{"AWS_ACCESS_KEY", "AWS_SECRET_KEY", "AWS_SESSION_TOKEN", "AWS_PROFILE"}, roleVariables...) {
		t.Setenv(name, "")
	}
	none := filepath.Join(t.TempDir(), "none")
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": server, "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "a-long-secret",
		"AWS_SHARED_CREDENTIALS_FILE": none, "AWS_CONFIG_FILE": none, metadataVariable: noRole.URL,
	} {
		t.Setenv(name, value)
	}
}

func served(t *testing.T, stallLimit time.Duration, handle http.HandlerFunc) Store {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	isolate(t, server.URL)
	s, err := openS3("s3://vault", stallLimit)
	must(t, err)
	return s
}

// takeUpload answers each step of an upload in parts, as a bucket with Object Lock does.
func takeUpload(w http.ResponseWriter, r *http.Request) {
	io.Copy(io.Discard, r.Body)
	w.Header().Set("ETag", `"tag"`)
	switch {
	case r.Method == http.MethodPut && r.Header.Get("Content-Md5") == "":
		w.WriteHeader(http.StatusBadRequest)
		io.WriteString(w, "<Error><Code>InvalidRequest</Code><Message>Object Lock needs a checksum</Message></Error>")
	case r.URL.Query().Has("uploads"):
		io.WriteString(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case r.Method == http.MethodPost:
		io.WriteString(w, "<CompleteMultipartUploadResult><Bucket>vault</Bucket></CompleteMultipartUploadResult>")
	}
}

func TestEveryUploadHasAChecksum(t *testing.T) {
	s := served(t, stallLimit, takeUpload)
	must(t, s.Create(t.Context(), "ends/1", nil))
	must(t, s.Create(t.Context(), "log/1", []byte("segment")))
	must(t, s.Upload(t.Context(), "unchecked/1", strings.NewReader("snapshot")))
}

func TestContentThatBreaksOffIsNotStored(t *testing.T) {
	content := io.MultiReader(strings.NewReader("snap"), iotest.ErrReader(io.ErrUnexpectedEOF))
	if err := served(t, stallLimit, takeUpload).Upload(t.Context(), "unchecked/1", content); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("it ended with %v", err)
	}
}

func TestARequestThatStandsStillIsGivenUp(t *testing.T) {
	upload := func(s Store) error { return s.Upload(t.Context(), "a/b", bytes.NewReader(make([]byte, partBytes))) }
	for name, c := range map[string]struct {
		method, query string
		header        bool // is sent
		do            func(Store) error
	}{
		"a part that is not read": {"PUT", "partNumber", false, upload},
		"an upload's end":         {"POST", "uploadId", true, upload},
		"a download":              {"GET", "", true, func(s Store) error { _, err := Read(t.Context(), s, "a/b"); return err }},
		"a removal":               {"POST", "delete", true, func(s Store) error { return s.Remove(t.Context(), "a/b") }},
		"a list": {"GET", "list-type", true, func(s Store) (err error) {
			for _, err = range s.List(t.Context(), "a", "") {
			}
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := served(t, 100*time.Millisecond, func(w http.ResponseWriter, r *http.Request) {
				if r.Method != c.method || !strings.Contains(r.URL.RawQuery, c.query) {
					takeUpload(w, r)
					return
				}
				if c.header {
					io.Copy(io.Discard, r.Body)
					w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
					w.(http.Flusher).Flush()
				}
				<-t.Context().Done()
			})
			if err := c.do(s); err == nil || !strings.Contains(err.Error(), "stood still") {
				t.Errorf("it ended with %v", err)
			}
		})
	}
}

func TestAWriteThatMeetsAnotherLearnsWhoWasFirst(t *testing.T) {
	var met atomic.Bool
	s := served(t, stallLimit, func(w http.ResponseWriter, _ *http.Request) {
		if met.Swap(true) {
			w.WriteHeader(http.StatusPreconditionFailed)
		} else {
			w.WriteHeader(http.StatusConflict)
			io.WriteString(w, "<Error><Code>ConditionalRequestConflict</Code></Error>")
		}
	})
	if err := s.Create(t.Context(), "log/1", nil); !errors.Is(err, fs.ErrExist) {
		t.Errorf("it ended with %v", err)
	}
}

func TestAListGoesOnOverPagesAndMustBeInOrder(t *testing.T) {
	var pages []string
	s := served(t, stallLimit, func(w http.ResponseWriter, r *http.Request) {
		page := len(r.URL.Query().Get("continuation-token"))
		fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%v</IsTruncated><NextContinuationToken>%s</NextContinuationToken>", page+1 < len(pages), strings.Repeat("x", page+1))
		for key := range strings.FieldsSeq(pages[page]) {
			fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", key)
		}
		io.WriteString(w, "</ListBucketResult>")
	})
	pages = []string{"log/ log/1", "", "log/2"}
	if got := list(t, s, "log", ""); !slices.Equal(got, []string{"log/1", "log/2"}) {
		t.Errorf("it lists %q", got)
	}
	pages = []string{"log/2", "log/1"}
	var err error
	for _, err = range s.List(t.Context(), "log", "") {
	}
	if err == nil || !strings.Contains(err.Error(), "in order") {
		t.Errorf("it ended with %v", err)
	}
}

func TestAnEndpointNamesOnlyAServer(t *testing.T) {
	for _, endpoint := range []string{"127.0.0.1:9000", "http://", "http://127.0.0.1:9000/vault", "http://key:secret@127.0.0.1"} {
		isolate(t, endpoint)
		if _, err := Open("s3://vault"); err == nil || !strings.Contains(err.Error(), "must name only a server") {
			t.Errorf("%s gave %v", endpoint, err)
		}
	}
}

func TestNoRequestGoesUnsigned(t *testing.T) {
	var signature atomic.Value
	s := served(t, stallLimit, func(w http.ResponseWriter, r *http.Request) {
		signature.Store(r.Header.Get("Authorization"))
		takeUpload(w, r)
	})
	wantError := func(text string) {
		t.Helper()
		if err := s.Create(t.Context(), "a", nil); err == nil || !strings.Contains(err.Error(), text) || signature.Load() != nil {
			t.Errorf("it ended with %v, and signed with %q", err, signature.Load())
		}
	}
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	wantError("only one of")
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	wantError("there are no credentials")

	var hasRole atomic.Bool
	metadata := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !hasRole.Load() {
			w.WriteHeader(http.StatusForbidden)
		} else if strings.HasSuffix(r.URL.Path, "/role") {
			io.WriteString(w, `{"Code": "Success", "AccessKeyId": "machine", "SecretAccessKey": "secret"}`)
		} else {
			io.WriteString(w, "role")
		}
	}))
	defer metadata.Close()
	t.Setenv(metadataVariable, metadata.URL)
	wantError("403")
	hasRole.Store(true)
	must(t, s.Create(t.Context(), "a", nil))
	if got := signature.Load().(string); !strings.Contains(got, "Credential=machine/") {
		t.Errorf("it signed with %q", got)
	}
}

// It only looks at the list, since to ask would send a request beyond this machine.
func TestAMachinesRoleNeedsNoSetting(t *testing.T) {
	isolate(t, "")
	t.Setenv(metadataVariable, "")
	all := places()
	if role, ok := all[len(all)-1].(*credentials.IAM); !ok || role.Endpoint != "" {
		t.Errorf("the last place is %#v", all[len(all)-1])
	}
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestARequestThatHasEndedTakesNoMoreOfItsBody(t *testing.T) {
	var kept io.Reader
	content := strings.NewReader("part")
	request, err := http.NewRequest("PUT", "http://bucket/a", content)
	must(t, err)
	impatient{roundTripper(func(r *http.Request) (*http.Response, error) {
		kept = r.Body
		return nil, io.ErrClosedPipe
	}), stallLimit}.RoundTrip(request)
	if _, err := kept.Read(make([]byte, 2)); err == nil || content.Len() != len("part") {
		t.Errorf("a late read got %v, and left %d bytes for the next try", err, content.Len())
	}
}
