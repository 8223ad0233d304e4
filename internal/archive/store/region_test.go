package store

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// The first request meets an address that accepts and says nothing. With no region given, it asks for the bucket's.
func TestAFirstRequestThatIsNeverAnsweredIsSentAgain(t *testing.T) {
	for _, region := range []string{"", "us-east-1"} {
		var requests atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case requests.Add(1) == 1:
				<-r.Context().Done()
			case r.URL.Query().Has("location"):
				io.WriteString(w, "<LocationConstraint></LocationConstraint>")
			default:
				w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
				io.WriteString(w, "{}")
			}
		}))
		defer server.Close()
		isolate(t, server.URL)
		t.Setenv("AWS_REGION", region)
		t.Setenv("AWS_DEFAULT_REGION", "")
		s, err := openS3("s3://vault", 3*time.Second)
		must(t, err)
		object, err := s.Open(t.Context(), "archive.json")
		if err != nil {
			t.Fatalf("in region %q: %v", region, err)
		}
		object.Close()
	}
}

func TestTheRegionMayComeAsSeaweedFSGivesIt(t *testing.T) {
	for reply, opens := range map[string]bool{
		"<CreateBucketConfiguration><LocationConstraint></LocationConstraint></CreateBucketConfiguration>": true,
		"<html><body>Back soon</body></html>": false,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat)); r.URL.Query().Has("location") {
				io.WriteString(w, reply)
			} else {
				io.WriteString(w, "{}")
			}
		}))
		defer server.Close()
		isolate(t, server.URL)
		t.Setenv("AWS_REGION", "")
		t.Setenv("AWS_DEFAULT_REGION", "")
		s, err := openS3("s3://vault", time.Minute)
		must(t, err)
		if _, err := Read(t.Context(), s, "archive.json"); opens && err != nil || !opens && (err == nil || !strings.Contains(err.Error(), "AWS_REGION")) {
			t.Errorf("%s gave %v", reply, err)
		}
	}
}

func TestNoRoleIsAskedForWhereThatIsTurnedOff(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("it asked for %s", r.URL) }))
	defer server.Close()
	isolate(t, server.URL)
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	t.Setenv(metadataVariable, server.URL)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "TRUE")
	if _, err := newKeyChain().GetWithContext(nil); !errors.Is(err, errNoKeys) {
		t.Errorf("it ended with %v", err)
	}
}
