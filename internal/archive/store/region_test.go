package store

import (
	"io"
	"net/http"
	"net/http/httptest"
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
