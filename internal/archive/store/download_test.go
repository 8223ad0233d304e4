package store

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

// cutShort ends a reply after its first four bytes.
type cutShort struct{ http.ResponseWriter }

func (c cutShort) Write(body []byte) (int, error) {
	return c.ResponseWriter.Write(body[:min(len(body), 4)])
}

func TestABodyThatIsCutGoesOnUnlessTheObjectHasChanged(t *testing.T) {
	const first = "the first object"
	for later, want := range map[string]string{first: first, "some other object": ""} {
		var requests atomic.Int64
		s := served(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
			object := later
			if requests.Add(1) == 1 {
				object = first
			}
			w.Header().Set("ETag", `"`+object[:3]+`"`)
			http.ServeContent(cutShort{w}, r, "", time.Now(), bytes.NewReader([]byte(object)))
		})
		if got, err := Read(t.Context(), s, "log/1"); want != "" && (err != nil || string(got) != want) || want == "" && !IsAway(err) {
			t.Errorf("with %q to follow, it read %q, and ended with %v", later, got, err)
		}
	}
}
