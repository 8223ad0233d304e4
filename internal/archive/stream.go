package archive

import (
	"cmp"
	"context"
	"io"
	"time"

	"golang.org/x/time/rate"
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
	ctx    context.Context
	from   io.Reader
	bucket *rate.Limiter
}

// pacedBytes is the most that passes at once.
const pacedBytes = 256 << 10

// Paced returns a reader that ends with ctx, and reads at most so many bytes a second, unless that is 0.
func Paced(ctx context.Context, from io.Reader, perSecond int64) io.Reader {
	limit := cmp.Or(rate.Limit(perSecond), rate.Inf)
	// It makes up for a tenth of a second, since a snapshot is written and sent in bursts.
	return &pacedReader{ctx, from, rate.NewLimiter(limit, int(cmp.Or(perSecond/10, pacedBytes)))}
}

func (r *pacedReader) Read(p []byte) (int, error) {
	if err := context.Cause(r.ctx); err != nil {
		return 0, err
	}
	n, err := r.from.Read(p[:min(len(p), pacedBytes, r.bucket.Burst())])
	return n, cmp.Or(err, sleep(r.ctx, r.bucket.ReserveN(time.Now(), n).Delay()))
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
