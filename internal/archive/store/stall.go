package store

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"
)

// impatient ends any request that stands still for too long, whether in its body, before its answer, or in the midst of that.
// The library bounds only the wait for an answer's header, which S3 sends at once for a long operation.
type impatient struct {
	http.RoundTripper
	limit time.Duration
}

func (t impatient) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(r.Context())
	stalled := time.AfterFunc(t.limit, func() { cancel(fmt.Errorf("the server stood still for %v in the midst of a request", t.limit)) })
	defer stalled.Stop()
	r = r.WithContext(ctx)
	body := &sent{ReadCloser: r.Body, stalled: stalled, limit: t.limit}
	if r.Body != nil && r.Body != http.NoBody {
		r.Body = body
	}
	end := func() {
		cancel(nil)
		body.withdraw()
	}
	answer, err := t.RoundTripper.RoundTrip(r)
	if err != nil {
		end()
		return nil, err
	}
	answer.Body = received{answer.Body, stalled, t.limit, end}
	return answer, nil
}

// sent is a request's body. Each read shows that the server has taken the one before.
type sent struct {
	io.ReadCloser
	stalled *time.Timer
	limit   time.Duration

	mu        sync.Mutex
	withdrawn bool
}

func (s *sent) Read(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.withdrawn {
		return 0, http.ErrBodyReadAfterClose
	}
	s.stalled.Reset(s.limit)
	return s.ReadCloser.Read(p)
}

// withdraw ends the reads. Package http may go on reading after a request has ended, while the library rewinds that body for its next try.
func (s *sent) withdraw() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.withdrawn = true
}

// received is an answer's body. The time between two reads is the reader's own, and does not count.
type received struct {
	io.ReadCloser
	stalled *time.Timer
	limit   time.Duration
	end     func()
}

func (r received) Read(p []byte) (int, error) {
	r.stalled.Reset(r.limit)
	defer r.stalled.Stop()
	return r.ReadCloser.Read(p)
}

func (r received) Close() error {
	defer r.end()
	return r.ReadCloser.Close()
}
