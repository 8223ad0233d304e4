package archive

import (
	"context"
	"io"
	"time"
)

// Pipe runs write on another goroutine, and returns what it writes. Closing that waits for write to return.
func Pipe(write func(io.Writer) error) io.ReadCloser {
	r, w := io.Pipe()
	p := &pipe{r, make(chan struct{})}
	go func() {
		defer close(p.done)
		w.CloseWithError(write(w))
	}()
	return p
}

type pipe struct {
	*io.PipeReader
	done chan struct{}
}

func (p *pipe) Close() error {
	p.PipeReader.Close()
	<-p.done
	return nil
}

type pacedReader struct {
	ctx  context.Context
	from io.Reader
	rate int64 // bytes a second, or 0 for any
	due  time.Time
}

// pacedBytes is the most that passes at once.
const pacedBytes = 256 << 10

// Paced returns a reader that ends with ctx, and reads at most so many bytes a second, unless that is 0.
func Paced(ctx context.Context, from io.Reader, rate int64) io.Reader {
	return &pacedReader{ctx: ctx, from: from, rate: rate}
}

func (r *pacedReader) Read(p []byte) (int, error) {
	if err := sleep(r.ctx, time.Until(r.due)); err != nil {
		return 0, err
	}
	n, err := r.from.Read(p[:min(len(p), pacedBytes)])
	if r.rate > 0 {
		// It makes up for a tenth of a second, since a snapshot is written and sent in bursts.
		if earliest := time.Now().Add(-100 * time.Millisecond); r.due.Before(earliest) {
			r.due = earliest
		}
		r.due = r.due.Add(time.Duration(n) * time.Second / time.Duration(r.rate))
	}
	return n, err
}

func sleep(ctx context.Context, d time.Duration) error {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}
