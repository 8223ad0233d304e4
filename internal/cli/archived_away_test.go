package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.com/rulebook/client"
)

func TestAnExporterWaitsOutAnyFaultOfItsStoreButARefusal(t *testing.T) {
	for name, c := range map[string]struct {
		status int
		body   string
		waits  bool
	}{
		"an error with status 200": {http.StatusOK, "<Error><Code>InternalError</Code></Error>", true},
		"text with status 200":     {http.StatusOK, "Back soon.", true},
		"a page with status 403":   {http.StatusForbidden, "<html></html>", true},
		"no such bucket":           {http.StatusNotFound, "<Error><Code>NoSuchBucket</Code></Error>", true},
		"an aborted operation":     {http.StatusConflict, "<Error><Code>OperationAborted</Code></Error>", true},
		"a refusal":                {http.StatusForbidden, "<Error><Code>AccessDenied</Code></Error>", false},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
				w.WriteHeader(c.status)
				io.WriteString(w, c.body)
			}))
			defer server.Close()
			t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
			for _, name := range []string{"AWS_REGION", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} {
				t.Setenv(name, "any")
			}
			a := &archivedFeed{place: "s3://vault", out: new(output)}
			var err error
			for _, err = range a.parts(t.Context(), client.FeedQuery{}) {
			}
			if err == nil || a.isAway(t.Context(), err) != c.waits {
				t.Errorf("after %v, it waits: %v", err, !c.waits)
			}
		})
	}
}
